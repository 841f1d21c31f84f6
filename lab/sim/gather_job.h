// One simulated host's caller and handler of a trace's gathers. It does for them what the client
// library's threads do in a real job. Its times are simulated time.
#pragma once

#include "harness/gather_replay.h"
#include "sim/worker_pool.h"

namespace coflow {

class SimulatedGatherJob final : private GatherClient {
 public:
  // Registers the service and starts the caller. The host's client must be running. The references
  // must outlive the job, and the job must outlive the cluster's events.
  SimulatedGatherJob(SimulatedCluster& cluster, HostId host, const Trace& trace,
                     const ReplayOptions& options, EventSink& sink);

  // The job's process has died: its timers do nothing from now on.
  void Stop();
  [[nodiscard]] bool IsIdle() const { return is_stopped_ || caller_.IsIdle(); }
  [[nodiscard]] uint64_t GetCallCount() const { return workers_.GetStartedCount(); }
  // The time for which the started calls would occupy the workers of a host that is not slow.
  [[nodiscard]] Duration GetWorkTime() const;

 private:
  Time GetTime() override { return queue_.GetTime(); }
  void RunAt(Time time, std::function<void()> callback) override;
  void Gather(GatherOptions& options, Bytes payload, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override;

  // Calls HandleCall and HandleCancellation.
  void Serve(ServeRequest request);
  void HandleCall(const ServiceCall& call);
  void HandleCancellation(uint64_t call_id);
  void RunNestedGather(const ServiceCall& call, const ReplyPlan& plan);

  EventQueue& queue_;
  SimulatedHost& host_;
  HostId host_id_;
  const Trace& trace_;
  const ReplayOptions& options_;
  GatherCaller caller_;
  bool is_stopped_ = false;
  SimulatedWorkerPool workers_;
  uint64_t last_gather_id_ = 0;               // The request id of the latest gather.
  const ServiceCall* parent_call_ = nullptr;  // For the next call of Gather.
  absl::btree_map<uint64_t, uint64_t>
      nested_gathers_;  // Their request ids, by the parent's call id.
};

}  // namespace coflow
