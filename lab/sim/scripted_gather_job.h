// Makes and serves a scenario's gathers, and records what callers and handlers get for the promise
// checker.
#pragma once

#include "sim/fault_injector.h"
#include "sim/scenario.h"

namespace coflow {

class ScriptedGatherJob final : public SimulatedJob {
 public:
  // Appends an entry for each gather to `checked_trace`, and sets its times when the gather starts.
  // The references must outlive the job.
  ScriptedGatherJob(SimulatedCluster& cluster, const Scenario& scenario, Trace& checked_trace,
                    EventSink& sink);
  ScriptedGatherJob(const ScriptedGatherJob&) = delete;
  ScriptedGatherJob& operator=(const ScriptedGatherJob&) = delete;

  // Whether every gather has ended, and every handler has answered.
  [[nodiscard]] bool IsIdle() const { return unfinished_count_ == 0 && calls_.empty(); }
  [[nodiscard]] std::vector<CoflowIndex> ListRequiredCoflows() const;

  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  // One call of a shard's handler.
  struct HandlerRun {
    HostId host = 0;
    BootId boot_id = 0;
    // Until then, the same node must not run the handler again, unless a limit has made it evict
    // replies in the meantime.
    Time repetition_time;
    uint64_t eviction_count = 0;
    std::optional<FlowContent> reply;
  };
  enum class ShardState : uint8_t { kAbsent, kReplied, kFailed };
  struct Shard {
    ShardState state = ShardState::kAbsent;
    std::deque<HandlerRun> runs;
  };
  struct Gather {
    const ScriptedGather& script;
    std::vector<Shard> shards;
    Event result;  // The kGatherResult so far.
    bool is_running = false;
    bool is_cancelled = false;
  };
  using CallKey = std::pair<HostId, uint64_t>;
  // As the client library does, it starts the delivered calls in order, as workers become free.
  struct Registration {
    ScriptedRegistration script;
    uint32_t free_worker_count = 0;
    std::deque<CallKey> queued_calls;
    bool has_job = true;
  };
  struct Call {
    Registration& registration;
    Gather& gather;
    uint32_t shard_index = 0;
    HandlerRun& run;
    std::optional<Time> start_time;  // On the host's clock. Absent while the call is queued.
  };

  void StartGather(Gather& gather);
  void HandleGatherReply(Gather& gather, const NodeReply& reply);
  static void VerifyShardResult(Gather& gather, const ShardResult& result);
  [[nodiscard]] static bool MatchesReplies(const Gather& gather, const GatherUpdate& update);
  void EndGather(Gather& gather);
  void Register(std::string_view service, const ScriptedRegistration& script);
  void HandleCall(Registration& registration, const ServiceCall& call);
  void CancelCalls(Registration& registration, uint64_t call_id);
  void StartQueuedCalls(Registration& registration);
  void AnswerCall(CallKey key, bool is_cancelled);
  [[nodiscard]] Event MakeEvent(const Gather& gather, EventKind kind, HostId host) const;

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Trace& checked_trace_;
  EventSink& sink_;
  CoflowIndex first_index_;
  std::deque<Gather> gathers_;
  std::deque<Registration> registrations_;
  std::map<CallKey, Call> calls_;  // Those without an answer.
  size_t unfinished_count_;
};

}  // namespace coflow
