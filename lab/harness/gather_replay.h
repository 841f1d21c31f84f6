// The jobs that replay a trace's gathers: on each host, a caller and the handler of a shard. They
// are sans-IO, so the simulator, real clients and the gRPC peer all run the same jobs.
//
// A gather's id is its CoflowIndex, and shard i answers with flow i. A handler looks the size of
// its reply up in the trace, so no size reaches the system before that reply is ready.
#pragma once

#include <atomic>

#include "harness/replay.h"

namespace coflow {

inline constexpr const char* kReplayService = "replay";
// The service of the calls that run a nested gather. They occupy no worker.
inline constexpr const char* kNestingService = "replay-nesting";

// The calls that a host runs at a time; absent if only the calls' own times limit it.
std::optional<uint32_t> GetWorkerCount(const Trace& trace, const JobOptions& job);
// The multiplier of work_us on `host`.
double GetSlowdown(const HandlerOptions& handler, uint64_t seed, HostId host);

// What a handler does with one request.
struct ReplyPlan {
  FlowContent content;
  Duration handler_time{};  // The call occupies a worker for this long...
  Duration ready_time{};    // ...and the reply follows after the flow's ready_us.
  std::optional<CoflowIndex>
      nested_gather;  // If present, the reply follows its completion instead.
};

// Compares every byte of `request`, and fails with kDataLoss if the caller never sent it to `host`.
// The handler passes that error on, so that the caller records the violation. Thread-safe.
Result<ReplyPlan> PlanReply(const Trace& trace, const ReplayOptions& options, HostId host,
                            CoflowId id, uint32_t shard_index, Bytes request);

// The client of one host. Callbacks never overlap, except for an update that is not final.
class GatherClient {
 public:
  using ResultCallback = std::function<void(uint32_t shard_index, const Result<Bytes>& result)>;

  virtual ~GatherClient() = default;
  virtual Time GetTime() = 0;
  virtual void RunAt(Time time, std::function<void()> callback) = 0;
  // As Client::GatherAsync, with `request` as the shared request. Its bytes stay valid forever.
  virtual void Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
                      Callback<GatherUpdate> on_update) = 0;
};

// Starts the gathers that one host leads, each at its time in the trace, compares every byte of
// their replies, and records what it saw.
class GatherCaller {
 public:
  // The references must outlive the caller, and the caller must outlive the client's callbacks.
  GatherCaller(const Trace& trace, const ReplayOptions& options, HostId host, GatherClient& client,
               EventSink& sink)
      : trace_(trace), options_(options), host_(host), client_(client), sink_(sink) {}

  // Run time 0 is at `origin`. Gathers that start before the run time `first_start` are skipped:
  // they belonged to a job that has died. Call it once, from any thread.
  void Start(Time origin, Duration first_start = {});
  // Runs one of Trace::nested_gathers and compares every byte, but records nothing. `on_end` gets
  // kDataLoss after wrong bytes, and kMissed if the gather is missed.
  void StartNestedGather(CoflowIndex coflow, Duration timeout, Callback<> on_end);
  // Whether every gather has ended. Thread-safe.
  [[nodiscard]] bool IsIdle() const { return unfinished_count_ == 0; }

 private:
  struct Progress;

  void ScheduleGather(CoflowIndex first_candidate);
  void StartGather(CoflowIndex coflow);
  // Fills gather_options_, except for its timeout.
  std::shared_ptr<Progress> PrepareGather(CoflowIndex coflow);
  void SubmitGather(const std::shared_ptr<Progress>& progress, Callback<GatherUpdate> on_update);
  void VerifyResult(Progress& progress, uint32_t shard_index, const Result<Bytes>& result) const;
  void RecordPreemption(const Progress& progress, Duration update_time);
  void RecordUpdate(Progress& progress, const Result<GatherUpdate>& update);

  const Trace& trace_;
  const ReplayOptions& options_;
  HostId host_;
  GatherClient& client_;
  EventSink& sink_;
  Time origin_;
  GatherOptions gather_options_;  // Reused, which saves an allocation for each shard.
  uint32_t started_count_ = 0;
  std::atomic<uint32_t> unfinished_count_ = 0;  // Running gathers, and the scheduled one.
};

}  // namespace coflow
