// Runs a scenario's scripted coflows, and records each request and reply for the promise checker.
#pragma once

#include <set>

#include "sim/fault_injector.h"
#include "sim/scenario.h"

namespace coflow {

class ScriptedJob final : public SimulatedJob {
 public:
  // Appends an entry for each coflow to `checked_trace`, and sets its times when the coflow starts.
  // The references must outlive the job.
  ScriptedJob(SimulatedCluster& cluster, const Scenario& scenario, Trace& checked_trace,
              EventSink& sink);
  ScriptedJob(const ScriptedJob&) = delete;
  ScriptedJob& operator=(const ScriptedJob&) = delete;

  // Whether every coflow that is due by `time` has started and has no steps left.
  [[nodiscard]] bool IsIdle(Duration time) const;
  [[nodiscard]] std::vector<CoflowIndex> ListRequiredCoflows() const;
  // Makes each receiver read its flows again, long after they were stored or released, and release
  // those that it still holds.
  void StartAudit();

  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  struct Coflow {
    const ScriptedCoflow& script;
    CoflowIndex index = 0;
    bool has_started = false;
    bool has_moved = false;
    bool was_move_refused = false;  // With kConflict, which says that nothing was moved.
    bool has_seen_move = false;     // In the error of a request to the old receiver.
    CoflowSpec spec;
    // Once for each release that may have had an effect.
    std::multiset<FlowId> released_flows;
  };
  enum class TaskState : uint8_t { kScheduled, kDeferred, kIssued, kWaitingForChildren, kFinished };
  // Steps on one host. Each one's delay counts from the last reply to the one before.
  struct Task {
    Coflow& coflow;
    std::deque<ScriptedStep> steps;
    uint64_t id = 0;
    TaskState state = TaskState::kScheduled;
    int failure_count = 0;  // Of the current step.
    bool is_retry = false;
    bool has_read = false;
    bool has_unknown_outcome = false;  // The current step, a read, has failed with that error.
    Task* parent = nullptr;            // Its current step ends when its last child has finished.
    size_t child_count = 0;
    std::shared_ptr<JobSource> source;  // Of the current Send.

    [[nodiscard]] bool AllowsUnknownStatus() const {
      return has_unknown_outcome ||
             (coflow.script.allows_unknown_status && (failure_count > 0 || has_read));
    }
  };

  void StartCoflow(Coflow& coflow);
  void StartSteps(Coflow& coflow, bool is_after_move);
  Task& AddTask(Coflow& coflow, std::deque<ScriptedStep> steps);
  void ScheduleStep(Task& task, Time time);
  void IssueStep(Task& task);
  // Repeats the step after the last heal. Returns false if it has failed too often.
  bool RetryStep(Task& task);
  void FinishStep(Task& task);
  // Goes on after the last attempt of a read has failed.
  void NarrowFailedRead(Task& task, ErrorCode error);
  void CreateSource(Task& task);
  void HandleReply(Task& task, const NodeReply& reply);
  // Compares the flows with what was sent, and fills in `result`.
  void VerifyFlows(const Task& task, const FlowData& data, Event& result);
  [[nodiscard]] static ClientRequest MakeRequest(const Task& task);
  [[nodiscard]] static std::set<FlowId> ListFlows(const Task& task);
  [[nodiscard]] static std::set<FlowId> ListUnreleasedFlows(const Task& task);
  [[nodiscard]] Event MakeEvent(const Task& task, EventKind kind) const;

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Trace& checked_trace_;
  EventSink& sink_;
  std::deque<Coflow> coflows_;
  std::deque<Task> tasks_;
  size_t unfinished_task_count_ = 0;
};

// Calls `start` at `time`, or once the job on `host` runs again.
void ScheduleOnClient(SimulatedCluster& cluster, HostId host, Time time,
                      std::function<void()> start);

}  // namespace coflow
