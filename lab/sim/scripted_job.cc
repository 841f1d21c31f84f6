#include "sim/scripted_job.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/key.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Action = ScriptedStep::Action;

constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 4s;
constexpr Duration kStartRetryDelay = 50ms;
// Reboots and skew move a deadline by at most this much.
constexpr Duration kDeadlineTolerance = 2ms;

std::string DescribeReply(const NodeReply& reply) {
  if (const auto* error = std::get_if<Error>(&reply)) {
    return fmt::format("{}: {}", GetName(error->code), error->message);
  }
  if (const auto* update = std::get_if<StatusUpdate>(&reply)) {
    return fmt::format("{} at_risk={} finished_late={} miss_reason={}", GetName(update->status),
                       update->at_risk, update->finished_late, GetName(update->miss_reason));
  }
  if (const auto* data = std::get_if<FlowData>(&reply)) {
    return fmt::format("{}, {} flows, {} missing",
                       data->status ? GetName(*data->status) : "unknown", data->flows.size(),
                       data->missing_flows.size());
  }
  return "done";
}

bool IsSendOf(const ScriptedStep& step, FlowId flow_id) {
  return step.action == Action::kSend && step.flow_id == flow_id;
}

}  // namespace

ScriptedJob::ScriptedJob(SimulatedCluster& cluster, const Scenario& scenario, Logger log)
    : cluster_(cluster), scenario_(scenario), log_(std::move(log)) {
  for (const ScriptedCoflow& script : scenario.scripted_coflows) {
    Coflow& coflow = coflows_.emplace_back(Coflow{script});
    ++unfinished_count_;
    cluster.GetQueue().Schedule(Time(script.start), [this, &coflow] { StartCoflow(coflow); });
  }
}

void ScriptedJob::StartCoflow(Coflow& coflow) {
  const SimulatedHost& lead = cluster_.GetHost(coflow.script.lead);
  if (!lead.IsClientRunning()) {
    cluster_.GetQueue().Schedule(cluster_.GetTime() + kStartRetryDelay,
                                 [this, &coflow] { StartCoflow(coflow); });
    return;
  }
  --unfinished_count_;
  const CoflowSpec& spec = coflow.spec = lead.CreateSpec(coflow.script.options).value();
  coflow.deadline = lead.ConvertToSimulatedTime(Time(Duration(spec.rank)));
  if (log_) {
    log_(fmt::format("scripted coflow {}: key {:x}, lead {}, timeout {} us, finish_late {}",
                     spec.id - kFirstScriptedId, ComputeKey(spec), spec.lead, spec.timeout / 1us,
                     spec.finish_late));
  }
  for (const ScriptedStep& step : coflow.script.steps) AddTask(coflow, step);
}

void ScriptedJob::AddTask(Coflow& coflow, const ScriptedStep& step) {
  ++unfinished_count_;
  ScheduleTask(tasks_.emplace_back(Task{coflow, step}), cluster_.GetTime() + step.delay);
}

void ScriptedJob::ScheduleTask(Task& task, Time time) {
  task.state = TaskState::kScheduled;
  cluster_.GetQueue().Schedule(time, [this, &task] { IssueTask(task); });
}

bool ScriptedJob::RetryTask(Task& task) {
  if (++task.attempt_count == kMaxAttemptCount) return false;
  ScheduleTask(task, std::max(cluster_.GetTime(), Time(scenario_.last_heal)) + kRetryDelay);
  return true;
}

void ScriptedJob::HandleClientStop(HostId host) {
  for (Task& task : tasks_) {
    if (task.step.host == host && task.state == TaskState::kIssued) {
      task.state = TaskState::kDeferred;
    }
  }
}

void ScriptedJob::HandleClientStart(HostId host) {
  for (Task& task : tasks_) {
    if (task.step.host == host && task.state == TaskState::kDeferred) IssueTask(task);
  }
}

ClientRequest ScriptedJob::MakeRequest(const Task& task) {
  const CoflowSpec& spec = task.coflow.spec;
  const std::vector<ExpectedFlow>& flows = task.coflow.script.options.flows;
  const ScriptedStep& step = task.step;
  switch (step.action) {
    case Action::kOpen:
      return OpenRequest{spec, flows, /*watch=*/true};
    case Action::kWatch:
      return WatchRequest{spec};
    case Action::kSend:
      return MakeSendRequest(spec, step.flow_id, step.content, flows[step.flow_id].receiver);
    case Action::kCancel:
      return CancelRequest{spec};
    case Action::kGetStatus:
      return StatusRequest{spec};
    case Action::kRead:
      return ReadRequest{spec};
    case Action::kRelease:
      break;
  }
  return ReleaseRequest{spec};
}

void ScriptedJob::IssueTask(Task& task) {
  SimulatedHost& host = cluster_.GetHost(task.step.host);
  task.state = host.IsClientRunning() ? TaskState::kIssued : TaskState::kDeferred;
  if (task.state == TaskState::kDeferred) return;
  if (log_) log_(DescribeTask(task));
  if (task.step.action == Action::kSend &&
      cluster_.GetTime() <= task.coflow.deadline + kDeadlineTolerance) {
    task.coflow.sent_in_time.insert(task.step.flow_id);
  }
  host.Submit(MakeRequest(task),
              [this, &task](const NodeReply& reply) { HandleReply(task, reply); });
}

void ScriptedJob::HandleReply(Task& task, const NodeReply& reply) {
  if (log_) log_(fmt::format("{} -> {}", DescribeTask(task), DescribeReply(reply)));
  Coflow& coflow = task.coflow;
  const Action action = task.step.action;
  if (const auto* error = std::get_if<Error>(&reply)) {
    ObserveError(task, *error);
    // With finish_late the coflow waits for a flow that failed, so the job must send it again.
    const bool is_transient =
        error->code == ErrorCode::kUnavailable || error->code == ErrorCode::kResourceExhausted;
    if (action == Action::kSend && coflow.spec.finish_late && is_transient && RetryTask(task))
      return;
  } else if (const auto* update = std::get_if<StatusUpdate>(&reply)) {
    ObserveUpdate(task, *update);
    const bool is_watch = action == Action::kOpen || action == Action::kWatch;
    if (is_watch && !IsFinalUpdate(coflow.spec, *update)) return;
  } else if (action == Action::kSend) {
    coflow.is_acknowledged = true;
    if (!coflow.spec.finish_late) coflow.statuses.insert(Status::kComplete);
    ObserveAttempt(task, task.step.flow_id, task.step.content.ComputeChecksum());
  }

  if (action == Action::kRead) {
    const auto* data = std::get_if<FlowData>(&reply);
    if (data == nullptr || !CheckFlows(task, *data)) {
      const bool is_missed = data != nullptr && data->status == Status::kMissed;
      if (!is_missed && RetryTask(task)) return;
      coflow.incomplete_reads[task.step.host] = cluster_.GetTime();
    }
    AddTask(coflow, {Action::kRelease, task.step.host, coflow.script.release_delay});
  }
  task.state = TaskState::kFinished;
  --unfinished_count_;
}

void ScriptedJob::ObserveUpdate(const Task& task, const StatusUpdate& update) {
  Coflow& coflow = task.coflow;
  coflow.statuses.insert(update.status);
  const bool is_success = update.status == Status::kComplete || update.finished_late;
  coflow.is_acknowledged |= is_success;
  coflow.has_failed |= !is_success && IsFinalUpdate(coflow.spec, update);
  if (task.step.action == Action::kCancel && !IsTerminal(update.status)) {
    AddViolation("P2", task, "Cancel returned a status that is not terminal");
  }
}

void ScriptedJob::ObserveError(const Task& task, const Error& error) {
  Coflow& coflow = task.coflow;
  const auto is_other_attempt = [&](const ScriptedStep& step) {
    return IsSendOf(step, task.step.flow_id) &&
           step.content.ComputeChecksum() != task.step.content.ComputeChecksum();
  };
  if (error.code == ErrorCode::kMissed) {
    coflow.statuses.insert(Status::kMissed);
    coflow.has_failed = true;
  } else if (error.code == ErrorCode::kInternal || error.code == ErrorCode::kPermissionDenied ||
             error.code == ErrorCode::kInvalidArgument ||
             (error.code == ErrorCode::kConflict &&
              std::ranges::none_of(coflow.script.steps, is_other_attempt))) {
    AddViolation("api", task, fmt::format("unexpected error {}", DescribeReply(error)));
  }
}

void ScriptedJob::ObserveAttempt(const Task& task, FlowId flow_id, uint64_t checksum) {
  if (task.coflow.attempts.try_emplace(flow_id, checksum).first->second != checksum) {
    AddViolation("P1", task, fmt::format("two attempts of flow {} were accepted", flow_id));
  }
}

bool ScriptedJob::CheckFlows(const Task& task, const FlowData& data) {
  Coflow& coflow = task.coflow;
  std::set<FlowId> missing_flows;
  for (const ExpectedFlow& flow : coflow.script.options.flows) {
    if (flow.receiver == task.step.host) missing_flows.insert(flow.id);
  }
  if (data.status) coflow.statuses.insert(*data.status);
  coflow.is_acknowledged |= data.status == Status::kComplete;
  for (const StoredFlow& flow : data.flows) {
    std::vector<std::byte> bytes(flow.payload->GetSize());
    // The client library turns an unreadable flow into an explicit error.
    if (!flow.payload->Read(0, bytes) || ComputeChecksum(bytes) != flow.checksum) return false;
    const bool was_sent = std::ranges::any_of(coflow.script.steps, [&](const ScriptedStep& step) {
      return IsSendOf(step, flow.id) && step.content.size == bytes.size() &&
             step.content.MatchesBytes(0, bytes);
    });
    if (!was_sent || missing_flows.erase(flow.id) == 0) {
      AddViolation("P1", task, fmt::format("flow {} is wrong, duplicated or unexpected", flow.id));
    }
    coflow.delivered_attempts[flow.id] = flow.checksum;
    if (data.status == Status::kComplete) ObserveAttempt(task, flow.id, flow.checksum);
  }
  if (data.status == Status::kComplete && !missing_flows.empty()) {
    AddViolation("P1", task, fmt::format("complete without flow {}", *missing_flows.begin()));
  }
  return missing_flows.empty();
}

// The receiver lost its disk, and another host lost its memory, which may have held the only copy.
bool ScriptedJob::IsBeyondFaultModel(const Coflow& coflow, HostId receiver, Time read_time) const {
  bool has_lost_disk = false;
  bool has_lost_copy = false;
  for (const Fault& fault : scenario_.faults) {
    if (fault.start + fault.duration < coflow.script.start || Time(fault.start) > read_time) {
      continue;
    }
    has_lost_disk |= LosesDisk(fault.kind) && fault.hosts.front() == receiver;
    has_lost_copy |= KillsDaemon(fault.kind) && fault.hosts.front() != receiver;
  }
  return has_lost_disk && has_lost_copy;
}

void ScriptedJob::CheckCoflow(const Coflow& coflow) {
  auto require = [&](bool condition, const std::string& promise, std::string_view description) {
    if (condition) return;
    violations_.Add(promise, fmt::format("scripted coflow {}: {}",
                                         coflow.script.options.id - kFirstScriptedId, description));
  };
  const std::set<Status>& statuses = coflow.statuses;
  const bool is_complete = statuses.contains(Status::kComplete);
  require(!is_complete || !statuses.contains(Status::kMissed), "P2", "both complete and missed");
  require(!statuses.contains(Status::kAdmitted) || !statuses.contains(Status::kDemoted), "P2",
          "both admitted and demoted");
  require(!coflow.is_acknowledged || !coflow.has_failed, "P4", "both succeeded and failed");
  require(!is_complete || coflow.sent_in_time.size() == coflow.script.options.flows.size(), "P2",
          "complete, but a flow was not sent before the deadline");
  require(is_complete || !coflow.script.must_complete, "progress",
          "started after the last heal and did not complete");
  if (!coflow.is_acknowledged) return;
  for (const auto& [flow_id, checksum] : coflow.delivered_attempts) {
    const auto accepted = coflow.attempts.find(flow_id);
    require(
        accepted == coflow.attempts.end() || accepted->second == checksum, "P1",
        fmt::format("flow {} was delivered with an attempt that was not acknowledged", flow_id));
  }
  for (const auto& [host, time] : coflow.incomplete_reads) {
    require(IsBeyondFaultModel(coflow, host, time), "P1",
            fmt::format("acknowledged, but host {} cannot read all its flows", host));
  }
}

Violations ScriptedJob::Finish() {
  for (const Task& task : tasks_) {
    if (task.state != TaskState::kFinished) AddViolation("P4", task, "never finished");
  }
  for (const Coflow& coflow : coflows_) CheckCoflow(coflow);
  return std::move(violations_);
}

uint64_t ScriptedJob::CountComplete() const {
  return std::ranges::count_if(
      coflows_, [](const Coflow& coflow) { return coflow.statuses.contains(Status::kComplete); });
}

std::string ScriptedJob::DescribeTask(const Task& task) {
  constexpr std::array kNames{"Open", "Watch", "Send", "Cancel", "GetStatus", "Read", "Release"};
  const ScriptedStep& step = task.step;
  const CoflowOptions& options = task.coflow.script.options;
  std::string text = fmt::format("scripted coflow {}: host {} {}", options.id - kFirstScriptedId,
                                 step.host, kNames[static_cast<size_t>(step.action)]);
  if (step.action != Action::kSend) return text;
  return fmt::format("{} flow {} to host {} (phase {}, {} bytes)", text, step.flow_id,
                     options.flows[step.flow_id].receiver, step.content.phase, step.content.size);
}

void ScriptedJob::AddViolation(const std::string& promise, const Task& task,
                               std::string_view description) {
  violations_.Add(promise, fmt::format("{}: {}", DescribeTask(task), description));
}

}  // namespace coflow
