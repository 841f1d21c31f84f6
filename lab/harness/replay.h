// The job that replays a trace's stored coflows, for some or all hosts. Sans-IO and
// single-threaded: a driver calls Poll at the time that Poll last returned, and after any other
// method.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>
#include <tuple>

#include "harness/content.h"
#include "harness/history.h"

namespace coflow {

struct ReplayRequest {
  uint64_t id = 0;  // Nonzero; pass it to the Replay with the reply.
  HostId host = 0;
  CoflowIndex coflow = 0;
};

// The asynchronous clients of the local hosts. Methods must not call back into the Replay. As in
// the client library, an implementation repeats unfinished requests after a daemon restart, and
// raises at_risk from its own timer.
class ReplayClient {
 public:
  virtual ~ReplayClient() = default;

  virtual Time GetTime() = 0;
  virtual Result<CoflowSpec> CreateSpec(HostId host, const CoflowOptions& options) = 0;
  // The lead is local: hosts of other Replay objects need `spec`, through their HandleSpec.
  virtual void PublishSpec(CoflowIndex /*coflow*/, const CoflowSpec& /*spec*/) {}

  // Replies go to HandleUpdate.
  virtual void Open(const ReplayRequest& request, const CoflowSpec& spec,
                    std::vector<ExpectedFlow> flows) = 0;
  virtual void Watch(const ReplayRequest& request, const CoflowSpec& spec) = 0;
  // Replies go to HandleResult.
  virtual void Send(const ReplayRequest& request, const CoflowSpec& spec, FlowId flow_id,
                    HostId receiver, FlowContent content) = 0;
  virtual void Release(const ReplayRequest& request, const CoflowSpec& spec) = 0;
  // The reply goes through VerifyRead to HandleRead.
  virtual void Read(const ReplayRequest& request, const CoflowSpec& spec) = 0;
};

inline constexpr Duration kAuditDelay = std::chrono::seconds(8);

struct ReplayOptions {
  uint64_t seed = 1;
  Time origin;                    // Run time 0, on the clock of ReplayClient::GetTime.
  std::vector<bool> local_hosts;  // Indexed by HostId. Empty: all.
  // Adds a watcher on a second host, repeats failed reads, and delays a quarter of the reads and
  // of the releases by up to `max_delay`, so that acknowledged data must outlive crashes.
  bool expect_faults = false;
  Duration max_delay = std::chrono::seconds(2);
  // If positive, one receiver in eight keeps its flows for this long and reads them again, which
  // needs lost copies to be rebuilt. As long after its release, it checks that a read fails.
  Duration audit_delay{};
  JobOptions job;
  // Coflows that start before this run time are not opened. A process whose specs are lost may
  // have opened them, and a second spec would be another coflow with the same index.
  Duration first_open_time{};
};

// Fills in a kUpdate event. `Update` is StatusUpdate or GatherUpdate.
template <typename Update>
void DescribeUpdate(const Result<Update>& update, Event& event) {
  if (update) {
    event.status = update->status;
    event.value = static_cast<uint64_t>(update->miss_reason);
    if (update->at_risk) event.flags |= kAtRiskFlag;
  } else {
    event.error = update.error().code;
  }
  if (!update || IsTerminal(update->status)) event.flags |= kFinalFlag;
}

class Replay {
 public:
  // The references must outlive the replay.
  Replay(const Trace& trace, ReplayOptions options, ReplayClient& client, EventSink& sink);

  // Issues the requests that are due. Returns the next time to call it, or kNever.
  Time Poll();
  // Whether every coflow has started, and no request is scheduled or unfinished.
  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] bool HasLiveCoflows() const { return !live_coflows_.empty(); }

  // `time` is when the reply reached the job. Replies to a stopped client are ignored.
  void HandleUpdate(Time time, uint64_t request_id, const Result<StatusUpdate>& update);
  void HandleResult(Time time, uint64_t request_id, const Result<>& result);
  void HandleRead(Time time, uint64_t request_id, const Result<ReadSummary>& summary);
  // The options of a coflow that is opened at its start.
  [[nodiscard]] CoflowOptions MakeOptions(CoflowIndex coflow) const;
  // Starts the local part of a coflow whose spec was created elsewhere. `start` is the coflow's
  // start on the local clock. Repetitions are ignored.
  void HandleSpec(CoflowIndex coflow, const CoflowSpec& spec, Time start);

  // The job on `host` dies. It opens no coflow until StartClient, which repeats its unfinished
  // requests and issues those that became due. Its later replies are ignored, so a driver that
  // queues replies passes the `time` up to which it has handled them.
  void StopClient(HostId host, std::optional<Time> time = std::nullopt);
  void StartClient(HostId host);

  // To continue the run of an earlier process: pass each event of its history to RestoreEvent, then
  // each spec that it knew to HandleSpec. Finished requests are not repeated.
  void RestoreEvent(const Event& event);

 private:
  enum class Action : uint8_t { kOpen, kWatch, kSend, kRead, kRelease, kSendReadyFlows };
  struct Task {
    Action action = Action::kOpen;
    bool is_retry = false;
    uint8_t attempt = 0;
    uint8_t read_count = 0;  // The reads of this host and coflow that have finished.
    HostId host = 0;
    CoflowIndex coflow = 0;
    uint32_t flow = 0;
  };
  struct Timer {
    Time time;
    uint64_t sequence = 0;
    Task task;
    bool operator<(const Timer& other) const {
      return std::tie(other.time, other.sequence) < std::tie(time, sequence);
    }
  };
  struct LiveCoflow {
    CoflowSpec spec;
    Time start;
    uint32_t task_count = 0;
  };
  using TaskKey = std::tuple<Action, HostId, CoflowIndex, uint32_t>;

  [[nodiscard]] bool IsLocal(HostId host) const;
  [[nodiscard]] std::vector<ExpectedFlow> ListFlows(CoflowIndex coflow) const;
  [[nodiscard]] Duration DrawDelay(const Task& task) const;
  void OpenCoflow(CoflowIndex coflow);
  void ScheduleReads(CoflowIndex coflow);
  void Schedule(Time time, const Task& task);
  void SendReadyFlows(Time now, Task task);
  void IssueTask(Task task);
  // Schedules the request that follows `task`, if any.
  void FinishRequest(Time time, const Task& task);
  void FinishTask(CoflowIndex coflow);
  Event MakeEvent(Time time, EventKind kind, const Task& task) const;

  const Trace& trace_;
  ReplayOptions options_;
  ReplayClient& client_;
  EventSink& sink_;
  CoflowIndex next_coflow_ = 0;
  uint64_t next_sequence_ = 1;
  std::vector<bool> has_spec_;
  std::priority_queue<Timer> timers_;
  absl::flat_hash_map<CoflowIndex, LiveCoflow> live_coflows_;
  absl::flat_hash_map<uint64_t, Task> requests_;
  absl::flat_hash_map<HostId, std::vector<Task>> stopped_clients_;
  absl::flat_hash_map<TaskKey, bool> restored_tasks_;  // The value: whether it finished.
};

}  // namespace coflow
