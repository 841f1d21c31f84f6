// Replays a trace's stored coflows and gathers on a simulated cluster.
#pragma once

#include "harness/replay.h"
#include "sim/fault_injector.h"
#include "sim/gather_job.h"

namespace coflow {

class TraceJob final : public SimulatedJob, private ReplayClient, private EventSink {
 public:
  // The references must outlive the job. Run time is simulated time.
  TraceJob(SimulatedCluster& cluster, const Trace& trace, const ReplayOptions& options,
           EventSink& sink);

  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] uint64_t CountHandlerCalls() const;
  // See SimulatedGatherJob::GetWorkTime.
  [[nodiscard]] Duration SumWorkTime() const;
  // For a run in shards, without faults: the lead's job creates a spec before the coflow's start,
  // and every job then gets it, so that senders start at the same time as in one shard.
  Result<CoflowSpec> PrepareSpec(CoflowIndex coflow);
  void HandleSpec(const CoflowSpec& spec);
  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  Time GetTime() override { return cluster_.GetTime(); }
  Result<CoflowSpec> CreateSpec(HostId host, const CoflowOptions& options) override;
  void Open(const ReplayRequest& request, const CoflowSpec& spec,
            std::vector<ExpectedFlow> flows) override;
  void Watch(const ReplayRequest& request, const CoflowSpec& spec) override;
  void Send(const ReplayRequest& request, const CoflowSpec& spec, FlowId flow_id, HostId receiver,
            FlowContent content) override;
  void Release(const ReplayRequest& request, const CoflowSpec& spec) override;
  void Read(const ReplayRequest& request, const CoflowSpec& spec) override;
  void Record(const Event& event) override;

  Result<CoflowSpec> CreateSpecAt(Time time, HostId host_id, const CoflowOptions& options);
  ReplyHandler MakeUpdateHandler(const ReplayRequest& request);
  ReplyHandler MakeResultHandler(const ReplayRequest& request);
  ReadSummary VerifyFlows(const ReplayRequest& request, FlowData data) const;
  void StartGatherJob(HostId host);
  void SchedulePoll() { poll_alarm_.SetIfEarlier(cluster_.GetTime()); }

  SimulatedCluster& cluster_;
  const Trace& trace_;
  ReplayOptions options_;
  EventSink& sink_;
  std::vector<Time> deadlines_;  // By CoflowIndex: when the lead's clock reaches the deadline.
  Replay replay_;
  Alarm poll_alarm_;
  // A stopped job stays here, because the event queue may still refer to it.
  std::multimap<HostId, SimulatedGatherJob> gather_jobs_;
};

}  // namespace coflow
