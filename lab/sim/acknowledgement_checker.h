// A job that stores, reads and releases coflows, and checks each answer against the earlier ones.
// It knows nothing about the faults, so no fault exempts an answer.
#pragma once

#include <deque>

#include "harness/run_summary.h"
#include "sim/cluster.h"

namespace coflow {

class AcknowledgementChecker {
 public:
  using Logger = std::function<void(std::string_view)>;

  AcknowledgementChecker(SimulatedCluster& cluster, Violations& violations, Logger log)
      : cluster_(cluster), violations_(violations), log_(std::move(log)) {}

  // Each of these three does nothing at a host whose job is not running.
  void StoreCoflow(HostId lead, std::vector<ExpectedFlow> flows, Duration timeout,
                   uint64_t flow_bytes);
  void ReadCoflow(size_t index) { SubmitRead(coflows_[index], /*must_succeed=*/false); }
  void ReleaseCoflow(size_t index);
  // For a healthy cluster: every acknowledged coflow must be readable, or else released.
  void AuditCoflows();
  // The job gives up the coflows that `host` receives.
  void ForgetHost(HostId host);

  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }
  [[nodiscard]] bool IsComplete(size_t index) const { return coflows_[index].is_complete; }

 private:
  struct Coflow {
    size_t index = 0;
    HostId lead = 0;
    HostId receiver = 0;
    CoflowSpec spec;
    size_t flow_count = 0;
    uint64_t flow_bytes = 0;
    bool is_complete = false;
    bool is_missed = false;
    bool has_release_request = false;
    bool is_released = false;
    bool is_forgotten = false;

    [[nodiscard]] FlowContent GetContent(FlowId id) const { return {index * 16 + id, flow_bytes}; }
  };

  void Submit(Coflow& coflow, HostId host, std::string_view name, ClientRequest request,
              ReplyHandler handler = nullptr);
  void SubmitRead(Coflow& coflow, bool must_succeed);
  void RecordStatus(Coflow& coflow, Status status);
  void CheckFlows(const Coflow& coflow, const FlowData& data);
  void AddViolation(const std::string& check, const Coflow& coflow, std::string_view description);

  SimulatedCluster& cluster_;
  Violations& violations_;
  Logger log_;
  std::deque<Coflow> coflows_;
  size_t pending_audit_count_ = 0;
};

}  // namespace coflow
