// Runs a scenario's scripted coflows, and checks the replies against the promises.
#pragma once

#include <set>

#include "harness/ledger.h"
#include "sim/fault_injector.h"
#include "sim/scenario.h"

namespace coflow {

class ScriptedJob final : public SimulatedJob {
 public:
  using Logger = std::function<void(std::string_view)>;

  // The references must outlive the job. `log`, if any, gets each request and reply.
  ScriptedJob(SimulatedCluster& cluster, const Scenario& scenario, Logger log);
  ScriptedJob(const ScriptedJob&) = delete;
  ScriptedJob& operator=(const ScriptedJob&) = delete;

  [[nodiscard]] bool IsIdle() const { return unfinished_count_ == 0; }
  [[nodiscard]] uint64_t CountComplete() const;
  // Ends the run. Call once.
  Violations Finish();

  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  struct Coflow {
    const ScriptedCoflow& script;
    CoflowSpec spec;
    Time deadline;
    std::set<Status> statuses;
    bool is_acknowledged = false;         // Some client saw success.
    bool has_failed = false;              // Some client saw a final miss.
    std::set<FlowId> sent_in_time;        // Flows with a Send before the deadline.
    std::map<FlowId, uint64_t> attempts;  // The checksum that was acknowledged or delivered.
    std::map<FlowId, uint64_t> delivered_attempts;  // Partial results included.
    std::map<HostId, Time> incomplete_reads;
  };
  enum class TaskState : uint8_t { kScheduled, kDeferred, kIssued, kFinished };
  struct Task {
    Coflow& coflow;
    ScriptedStep step;
    TaskState state = TaskState::kScheduled;
    int attempt_count = 0;
  };

  void StartCoflow(Coflow& coflow);
  void AddTask(Coflow& coflow, const ScriptedStep& step);
  void ScheduleTask(Task& task, Time time);
  // Repeats the task after the last heal. Returns false if it has no attempts left.
  bool RetryTask(Task& task);
  void IssueTask(Task& task);
  [[nodiscard]] static ClientRequest MakeRequest(const Task& task);
  void HandleReply(Task& task, const NodeReply& reply);
  void ObserveUpdate(const Task& task, const StatusUpdate& update);
  void ObserveError(const Task& task, const Error& error);
  void ObserveAttempt(const Task& task, FlowId flow_id, uint64_t checksum);
  // Returns true if the read has all of the host's flows.
  bool CheckFlows(const Task& task, const FlowData& data);
  void CheckCoflow(const Coflow& coflow);
  [[nodiscard]] bool IsBeyondFaultModel(const Coflow& coflow, HostId receiver,
                                        Time read_time) const;
  [[nodiscard]] static std::string DescribeTask(const Task& task);
  void AddViolation(const std::string& promise, const Task& task, std::string_view description);

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Logger log_;
  std::deque<Coflow> coflows_;
  std::deque<Task> tasks_;
  size_t unfinished_count_ = 0;
  Violations violations_;
};

}  // namespace coflow
