// A job that stores, reads and releases coflows, and checks each answer against the earlier ones.
// No fault exempts a wrong answer, and only the contents of the disks can justify an error.
#pragma once

#include <deque>

#include "sim/disk_history.h"

namespace coflow {

class AcknowledgementChecker {
 public:
  using Logger = std::function<void(std::string_view)>;

  struct Coflow {
    size_t index = 0;
    HostId lead = 0;
    HostId receiver = 0;
    CoflowSpec spec;
    size_t flow_count = 0;
    uint64_t flow_bytes = 0;
    Time start_time;
    Time last_send_time;                    // kNever until the straggler is sent.
    std::optional<ExpectedFlow> straggler;  // Counts in flow_count if it goes to `receiver`.
    std::set<FlowId> delivered_flows;       // Those that a Read has returned with a status.
    bool is_complete = false;
    bool is_missed = false;
    size_t release_count = 0;          // Of those that may have had an effect.
    std::optional<Time> release_time;  // Of the last success.
    bool is_forgotten = false;

    [[nodiscard]] FlowContent GetContent(FlowId id) const { return {index * 16 + id, flow_bytes}; }
  };

  AcknowledgementChecker(SimulatedCluster& cluster, DiskHistory& disks, Violations& violations,
                         Logger log)
      : cluster_(cluster), disks_(disks), violations_(violations), log_(std::move(log)) {}

  // Each of these five does nothing at a host whose job is not running. `flows` have one receiver.
  // A `straggler` has the next id and any receiver, and waits for SendStraggler.
  void StoreCoflow(HostId lead, std::vector<ExpectedFlow> flows, Duration timeout,
                   uint64_t flow_bytes, std::optional<ExpectedFlow> straggler = std::nullopt);
  void SendStraggler(size_t index);
  void ReadFlow(size_t index, FlowId id);
  void ReadCoflow(size_t index) { SubmitRead(coflows_[index], {}); }
  void ReleaseCoflow(size_t index);
  // Every acknowledged coflow whose receiver runs must be readable, or else released.
  // The coflows of `uncertain_leads` may need allow_unknown_status.
  void AuditCoflows(const std::set<HostId>& uncertain_leads = {});
  // From now on, several disks may fail at once.
  void AllowDestroyedFlows() { may_destroy_flows_ = true; }
  // The job gives up the coflows that `host` receives.
  void ForgetHost(HostId host);
  // `handler` is called for each coflow when a job first sees its success.
  void SetSuccessHandler(std::function<void(const Coflow&)> handler) {
    handle_success_ = std::move(handler);
  }

  [[nodiscard]] const std::deque<Coflow>& GetCoflows() const { return coflows_; }
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }
  [[nodiscard]] size_t GetExpectedErrorCount() const { return expected_error_count_; }
  [[nodiscard]] bool IsComplete(size_t index) const { return coflows_[index].is_complete; }

 private:
  struct ReadOptions {
    bool is_audit = false;
    bool allows_unknown_status = false;
    bool may_lack_status = false;
  };
  struct FailedCoflowRead {
    const Coflow& coflow;
    Time time;
    Error error;
    bool allows_unknown_status = false;
    std::set<HostId> removed_hosts;  // In the receiver's cluster file at that time.
  };

  void Submit(Coflow& coflow, HostId host, std::string_view name, ClientRequest request,
              ReplyHandler handler = nullptr);
  void SubmitSend(Coflow& coflow, const ExpectedFlow& flow);
  void SubmitRead(Coflow& coflow, ReadOptions options);
  // `before` is the coflow as it was at the request.
  void CheckReadReply(Coflow& coflow, const Coflow& before, ReadOptions options,
                      const NodeReply& reply);
  void CheckFailedRead(const FailedCoflowRead& read);
  void RecordStatus(Coflow& coflow, Status status);
  void CheckFlows(const Coflow& coflow, const FlowData& data);
  void CheckMissingFlows(Coflow& coflow, const FlowData& data);
  void AddViolation(const std::string& check, const Coflow& coflow, std::string_view description);

  SimulatedCluster& cluster_;
  DiskHistory& disks_;
  Violations& violations_;
  Logger log_;
  std::function<void(const Coflow&)> handle_success_;
  std::deque<Coflow> coflows_;
  std::vector<FailedCoflowRead> failed_reads_;  // Since the last audit.
  size_t pending_audit_count_ = 0;
  size_t expected_error_count_ = 0;
  bool may_destroy_flows_ = false;
};

}  // namespace coflow
