// One simulated host's caller and handler of a trace's gathers. It does for them what the client
// library's threads do in a real job. Its times are simulated time.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "harness/gather_replay.h"
#include "sim/cluster.h"

namespace coflow {

class SimulatedGatherJob final : private GatherClient {
 public:
  // Registers the service and starts the caller. The host's client must be running. The references
  // must outlive the job, and the job must outlive the cluster's events.
  SimulatedGatherJob(SimulatedCluster& cluster, HostId host, const Trace& trace,
                     const ReplayOptions& options, EventSink& sink);

  // The job's process has died: its timers do nothing from now on.
  void Stop() { is_stopped_ = true; }
  [[nodiscard]] bool IsIdle() const { return is_stopped_ || caller_.IsIdle(); }
  [[nodiscard]] uint64_t GetCallCount() const { return call_count_; }

 private:
  struct Call {
    uint64_t id = 0;
    ReplyPlan plan;
  };

  Time GetTime() override { return queue_.GetTime(); }
  void RunAt(Time time, std::function<void()> callback) override;
  void Gather(GatherOptions& options, Bytes payload, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override;

  void HandleCall(const ServiceCall& call);
  void HandleCancellation(uint64_t call_id);
  void RunHandler(const Call& call);
  void RunQueuedCall();
  void FailCall(uint64_t call_id, Error error);

  EventQueue& queue_;
  SimulatedHost& host_;
  HostId host_id_;
  const Trace& trace_;
  const ReplayOptions& options_;
  GatherCaller caller_;
  bool is_stopped_ = false;
  uint64_t call_count_ = 0;

  // Of a serial handler.
  bool is_handler_running_ = false;
  std::deque<Call> queued_calls_;
  absl::flat_hash_set<uint64_t> live_call_ids_;  // The queued calls that are not cancelled.
};

}  // namespace coflow
