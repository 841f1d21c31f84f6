#include "sim/scripted_job.h"

#include <algorithm>

#include "sim/recovery_operator.h"
#include "wire/key.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Action = ScriptedStep::Action;

constexpr int kMaxFailureCount = 3;
constexpr Duration kRetryDelay = 4s;
constexpr Duration kStartRetryDelay = 50ms;

struct ActionEvents {
  EventKind request;
  EventKind reply;
};

ActionEvents GetEventKinds(const ScriptedStep& step) {
  using enum EventKind;
  constexpr std::array<ActionEvents, 8> kKinds{{{kOpen, kUpdate},
                                                {kWatch, kUpdate},
                                                {kSend, kSendResult},
                                                {kCancel, kCancelResult},
                                                {kGetStatus, kStatusResult},
                                                {kRead, kReadResult},
                                                {kRelease, kReleaseResult},
                                                {kMove, kMoveResult}}};
  return kKinds.at(static_cast<size_t>(step.is_to_old_receiver ? Action::kMove : step.action));
}

bool IsSendOf(const ScriptedStep& step, FlowId flow_id) {
  return step.action == Action::kSend && step.flow_id == flow_id && !step.is_to_old_receiver;
}

// The sender of a flow is that of its first attempt.
void AppendToTrace(const ScriptedCoflow& script, Trace& trace) {
  std::vector<TraceFlow> flows;
  std::set<HostId> receivers;
  for (const ExpectedFlow& flow : script.options.flows) {
    const auto send = std::ranges::find_if(
        script.steps, [&](const ScriptedStep& step) { return IsSendOf(step, flow.id); });
    flows.push_back({.sender = send == script.steps.end() ? flow.receiver : send->host,
                     .receiver = flow.receiver});
    receivers.insert(flow.receiver);
  }
  trace.AddCoflow(script.start, script.options.timeout, script.options.weight, flows);
  trace.coflows.back().is_recomputable = script.options.recomputable;
  trace.coflows.back().lead = script.lead;
  trace.coflows.back().receiver_count = receivers.size();
}

// What a receiver does after its first read. It reads again after each release.
std::deque<ScriptedStep> ListReceiverSteps(const ScriptedCoflow& script, const ScriptedStep& read) {
  std::deque<ScriptedStep> steps{read};
  if (read.is_to_old_receiver) {
    steps.emplace_back(read).action = Action::kRelease;
    return steps;
  }
  const std::optional<FlowId> flow_id = script.first_released_flow;
  if (flow_id && script.options.flows[*flow_id].receiver == read.host) {
    steps.push_back({Action::kRelease, read.host, 0s, flow_id});
    steps.push_back({Action::kRead, read.host, script.release_delay});
  }
  if (!script.is_retained) {
    steps.push_back({Action::kRelease, read.host, script.release_delay});
    steps.push_back({Action::kRead, read.host, script.reread_delay});
  }
  return steps;
}

// Whether a job repeats the request after `error`.
bool NeedsRetry(Action action, const CoflowSpec& spec, std::optional<ErrorCode> error) {
  if (action == Action::kSend && error == ErrorCode::kDataLoss) return spec.finish_late;
  if (error != ErrorCode::kUnavailable && error != ErrorCode::kResourceExhausted &&
      error != ErrorCode::kOutcomeUnknown) {
    return false;
  }
  // With finish_late the coflow waits until it is opened and its flows are sent, or it is
  // cancelled.
  if (action == Action::kOpen) return spec.finish_late && error == ErrorCode::kOutcomeUnknown;
  return action == Action::kRead || action == Action::kRelease || action == Action::kMove ||
         (spec.finish_late && (action == Action::kSend || action == Action::kCancel));
}

}  // namespace

void ScheduleOnClient(SimulatedCluster& cluster, HostId host, Time time,
                      std::function<void()> start) {
  cluster.GetQueue().Schedule(time, [&cluster, host, start = std::move(start)] {
    if (cluster.GetHost(host).IsClientRunning()) return start();
    ScheduleOnClient(cluster, host, cluster.GetTime() + kStartRetryDelay, start);
  });
}

ScriptedJob::ScriptedJob(SimulatedCluster& cluster, const Scenario& scenario, Trace& checked_trace,
                         EventSink& sink)
    : cluster_(cluster), scenario_(scenario), checked_trace_(checked_trace), sink_(sink) {
  for (const ScriptedCoflow& script : scenario.scripted_coflows) {
    const auto index = static_cast<CoflowIndex>(checked_trace.coflows.size());
    Coflow& coflow = coflows_.emplace_back(Coflow{script, index});
    AppendToTrace(script, checked_trace);
    ScheduleOnClient(cluster, script.lead, Time(script.start),
                     [this, &coflow] { StartCoflow(coflow); });
  }
}

bool ScriptedJob::IsIdle(Duration time) const {
  return unfinished_task_count_ == 0 && std::ranges::all_of(coflows_, [&](const Coflow& coflow) {
           return coflow.has_started || coflow.script.start > time;
         });
}

std::vector<CoflowIndex> ScriptedJob::ListRequiredCoflows() const {
  std::vector<CoflowIndex> indices;
  for (const Coflow& coflow : coflows_) {
    if (coflow.has_started && coflow.script.must_complete) indices.push_back(coflow.index);
  }
  return indices;
}

void ScriptedJob::StartCoflow(Coflow& coflow) {
  const SimulatedHost& lead = cluster_.GetHost(coflow.script.lead);
  CoflowOptions options = coflow.script.options;
  options.id = coflow.index;
  coflow.spec = lead.CreateSpec(options).value();
  coflow.has_started = true;
  TraceCoflow& entry = checked_trace_.coflows[coflow.index];
  entry.start = cluster_.GetTime().time_since_epoch();
  entry.timeout =
      lead.ConvertToSimulatedTime(Time(Duration(coflow.spec.rank))) - cluster_.GetTime();
  sink_.Record({.time = entry.start,
                .kind = EventKind::kKey,
                .host = entry.lead,
                .coflow = coflow.index,
                .detail = ComputeKey(coflow.spec)});
  StartSteps(coflow, /*is_after_move=*/false);
}

void ScriptedJob::StartSteps(Coflow& coflow, bool is_after_move) {
  for (const ScriptedStep& step : coflow.script.steps) {
    if (step.is_after_move != is_after_move || (step.needs_move && !coflow.has_moved)) continue;
    AddTask(coflow, step.action == Action::kRead ? ListReceiverSteps(coflow.script, step)
                                                 : std::deque{step});
  }
}

void ScriptedJob::StartAudit() {
  for (Coflow& coflow : coflows_) {
    for (const ScriptedStep& step : coflow.script.steps) {
      if (!coflow.has_started || step.action != Action::kRead || step.is_to_old_receiver) continue;
      std::deque<ScriptedStep> steps{{Action::kGetStatus, step.host}, {Action::kRead, step.host}};
      if (coflow.script.is_retained) steps.push_back({Action::kRelease, step.host});
      AddTask(coflow, std::move(steps)).has_read = true;
    }
  }
}

ScriptedJob::Task& ScriptedJob::AddTask(Coflow& coflow, std::deque<ScriptedStep> steps) {
  ++unfinished_task_count_;
  Task& task = tasks_.emplace_back(Task{coflow, std::move(steps), tasks_.size()});
  ScheduleStep(task, cluster_.GetTime() + task.steps.front().delay);
  return task;
}

void ScriptedJob::ScheduleStep(Task& task, Time time) {
  task.state = TaskState::kScheduled;
  cluster_.GetQueue().Schedule(time, [this, &task] { IssueStep(task); });
}

bool ScriptedJob::RetryStep(Task& task) {
  if (++task.failure_count == kMaxFailureCount) {
    // A job that gives up a flow ends the coflow, which would otherwise wait for it.
    const ScriptedStep& step = task.steps.front();
    if (step.action == Action::kSend) task.steps.push_back({Action::kCancel, step.host});
    return false;
  }
  ScheduleStep(task, std::max(cluster_.GetTime(), Time(scenario_.last_heal)) + kRetryDelay);
  return true;
}

void ScriptedJob::FinishStep(Task& task) {
  task.has_read |= task.steps.front().action == Action::kRead;
  if (task.steps.front().action == Action::kMove) StartSteps(task.coflow, /*is_after_move=*/true);
  task.steps.pop_front();
  task.failure_count = 0;
  task.is_retry = false;
  task.has_unknown_outcome = false;
  if (!task.steps.empty()) return ScheduleStep(task, cluster_.GetTime() + task.steps.front().delay);
  task.state = TaskState::kFinished;
  --unfinished_task_count_;
  if (task.parent != nullptr && --task.parent->child_count == 0) FinishStep(*task.parent);
}

void ScriptedJob::HandleClientStop(HostId host) {
  for (Task& task : tasks_) {
    if (task.state == TaskState::kIssued && task.steps.front().host == host) {
      task.state = TaskState::kDeferred;
    }
  }
}

void ScriptedJob::HandleClientStart(HostId host) {
  for (Task& task : tasks_) {
    if (task.state == TaskState::kDeferred && task.steps.front().host == host) IssueStep(task);
  }
}

ClientRequest ScriptedJob::MakeRequest(const Task& task) {
  const CoflowSpec& spec = task.coflow.spec;
  const ScriptedCoflow& script = task.coflow.script;
  std::vector<ExpectedFlow> flows = script.options.flows;
  const ScriptedStep& step = task.steps.front();
  for (ExpectedFlow& flow : flows) {
    if (flow.receiver == script.new_receiver &&
        (step.action == Action::kOpen || step.is_to_old_receiver))
      flow.receiver = script.old_receiver;
  }
  std::vector<FlowId> flow_ids;
  if (step.flow_id) flow_ids.push_back(*step.flow_id);
  switch (step.action) {
    case Action::kOpen:
      return OpenRequest{spec, flows, /*watch=*/true};
    case Action::kWatch:
      return WatchRequest{spec};
    case Action::kSend:
      return SendRequest{spec, flow_ids.at(0), flows[flow_ids[0]].receiver,
                         step.content.ComputeChecksum(), task.source};
    case Action::kCancel:
      return CancelRequest{spec};
    case Action::kGetStatus:
      return StatusRequest{spec};
    case Action::kRead:
      return ReadRequest{spec, flow_ids, task.AllowsUnknownStatus()};
    case Action::kMove:
      return MoveRequest{spec, script.old_receiver, script.new_receiver};
    case Action::kRelease:
      break;
  }
  return ReleaseRequest{spec, flow_ids};
}

std::set<FlowId> ScriptedJob::ListFlows(const Task& task) {
  const ScriptedStep& step = task.steps.front();
  std::set<FlowId> flow_ids;
  for (const ExpectedFlow& flow : task.coflow.script.options.flows) {
    if (flow.receiver == step.host && step.flow_id.value_or(flow.id) == flow.id)
      flow_ids.insert(flow.id);
  }
  return flow_ids;
}

std::set<FlowId> ScriptedJob::ListUnreleasedFlows(const Task& task) {
  std::set<FlowId> flow_ids = ListFlows(task);
  std::erase_if(flow_ids, [&](FlowId id) { return task.coflow.released_flows.contains(id); });
  return flow_ids;
}

Event ScriptedJob::MakeEvent(const Task& task, EventKind kind) const {
  const ScriptedStep& step = task.steps.front();
  Event event{.time = cluster_.GetTime().time_since_epoch(),
              .kind = kind,
              .host = step.host,
              .coflow = task.coflow.index};
  if (step.action == Action::kSend) {
    event.value = step.flow_id.value_or(0);
    event.detail = step.content.ComputeChecksum();
  } else if (step.action == Action::kOpen || step.action == Action::kWatch) {
    event.detail = task.id;
  } else if (step.flow_id) {
    event.detail = *step.flow_id;
    event.flags = kOneFlowFlag;
  }
  return event;
}

void ScriptedJob::IssueStep(Task& task) {
  const ScriptedStep& step = task.steps.front();
  SimulatedHost& host = cluster_.GetHost(step.host);
  task.state = host.IsClientRunning() ? TaskState::kIssued : TaskState::kDeferred;
  if (task.state == TaskState::kDeferred) return;
  Event event = MakeEvent(task, GetEventKinds(step).request);
  event.SetFlagIf(kRetryFlag, std::exchange(task.is_retry, true));
  if (step.action == Action::kOpen) {
    event.value = checked_trace_.coflows[event.coflow].GetDeadline().count();
  }
  if (step.action == Action::kRelease) task.coflow.released_flows.merge(ListFlows(task));
  if (step.action == Action::kSend) CreateSource(task);
  sink_.Record(event);
  host.Submit(MakeRequest(task),
              [this, &task](const NodeReply& reply) { HandleReply(task, reply); });
}

void ScriptedJob::CreateSource(Task& task) {
  const ScriptedStep& step = task.steps.front();
  task.source = std::make_shared<JobSource>(step.content, step.is_file);
  if (!step.change_delay || task.failure_count > 0) return;
  cluster_.GetQueue().Schedule(
      cluster_.GetTime() + *step.change_delay,
      [source = task.source, change = step.source_change] { source->Change(change); });
}

void ScriptedJob::HandleReply(Task& task, const NodeReply& reply) {
  const ScriptedStep step = task.steps.front();
  const CoflowSpec& spec = task.coflow.spec;
  Event event = MakeEvent(task, GetEventKinds(step).reply);
  bool is_last_reply = true;
  if (const auto* update = std::get_if<StatusUpdate>(&reply)) {
    event.status = update->status;
    event.value = static_cast<uint64_t>(update->miss_reason);
    event.SetFlagIf(kAtRiskFlag, update->at_risk);
    event.SetFlagIf(kFinishedLateFlag, update->finished_late);
    event.SetFlagIf(kCanFinishLateFlag, spec.finish_late && !IsFinalUpdate(spec, *update));
    is_last_reply = event.kind != EventKind::kUpdate || IsFinalUpdate(spec, *update);
  } else {
    event.SetFlagIf(kCanFinishLateFlag, spec.finish_late);
    if (const auto* error = std::get_if<Error>(&reply)) event.error = error->code;
    const auto* data = std::get_if<FlowData>(&reply);
    if (!step.is_to_old_receiver) {
      if (data != nullptr) VerifyFlows(task, *data, event);
    } else if (step.action != Action::kRelease && !event.error) {
      event.SetFlagIf(kWrongResultFlag, data == nullptr || data->status == Status::kComplete);
    }
  }
  if (task.source) std::exchange(task.source, nullptr)->Change(step.source_change);
  task.coflow.has_moved |= step.action == Action::kMove && !event.error;
  if (const auto* error = std::get_if<Error>(&reply);
      error && event.kind == EventKind::kMoveResult) {
    if (step.action == Action::kMove) {
      task.coflow.was_move_refused |= error->code == ErrorCode::kConflict;
    } else {
      task.coflow.has_seen_move |= error->message.find("were moved") != std::string::npos;
    }
    event.SetFlagIf(kWrongResultFlag, task.coflow.was_move_refused && task.coflow.has_seen_move);
  }

  if (step.action == Action::kRelease && event.error && event.error != ErrorCode::kUnavailable) {
    for (const FlowId id : ListFlows(task)) task.coflow.released_flows.extract(id);
  }
  event.SetFlagIf(kAnyStatusFlag, step.action == Action::kRead && task.AllowsUnknownStatus());

  // A read of nothing but released flows is expected to fail.
  const bool expects_error = step.action == Action::kRead && ListUnreleasedFlows(task).empty();
  if (!expects_error && NeedsRetry(step.action, spec, event.error)) {
    // The request must work after the remedy, so the job waits for that.
    const auto* error = std::get_if<Error>(&reply);
    if (error != nullptr && NamesRemedy(*error)) task.failure_count = 0;
    is_last_reply = !RetryStep(task);
  }
  event.SetFlagIf(kFinalFlag,
                  (is_last_reply && (!expects_error || event.error == ErrorCode::kDataLoss)) ||
                      (event.kind == EventKind::kUpdate && event.error));
  sink_.Record(event);
  if (!is_last_reply) return;
  if (step.action != Action::kRead || !event.error) return FinishStep(task);
  NarrowFailedRead(task, *event.error);
}

void ScriptedJob::NarrowFailedRead(Task& task, ErrorCode error) {
  const ScriptedStep& step = task.steps.front();
  // Quarantined flows are readable only with allow_unknown_status.
  if (error == ErrorCode::kOutcomeUnknown && !task.AllowsUnknownStatus()) {
    task.has_unknown_outcome = true;
    task.failure_count = kMaxFailureCount - 1;
    return ScheduleStep(task, cluster_.GetTime());
  }
  if (step.flow_id || ListUnreleasedFlows(task).empty()) return FinishStep(task);
  // Only reads of single flows show which ones are lost.
  task.state = TaskState::kWaitingForChildren;
  for (const FlowId flow_id : ListUnreleasedFlows(task)) {
    Task& child = AddTask(task.coflow, {{Action::kRead, step.host, 0s, flow_id}});
    child.has_read = true;
    child.has_unknown_outcome = task.has_unknown_outcome;
    child.failure_count = kMaxFailureCount - 1;
    child.parent = &task;
    ++task.child_count;
  }
}

void ScriptedJob::VerifyFlows(const Task& task, const FlowData& data, Event& result) {
  const ScriptedCoflow& script = task.coflow.script;
  const ScriptedStep& read = task.steps.front();
  std::map<FlowId, uint64_t> checksums;
  for (const StoredFlow& flow : data.flows) {
    std::vector<std::byte> bytes(flow.payload->GetSize());
    // The client library turns an unreadable flow into this error.
    if (!flow.payload->Read(0, bytes)) {
      result.error = ErrorCode::kDataLoss;
      return;
    }
    const bool was_sent = std::ranges::any_of(script.steps, [&](const ScriptedStep& step) {
      return IsSendOf(step, flow.id) && step.content.size == bytes.size() &&
             step.content.MatchesBytes(0, bytes);
    });
    result.SetFlagIf(kWrongBytesFlag, !was_sent || ComputeChecksum(bytes) != flow.checksum ||
                                          script.options.flows[flow.id].receiver != read.host ||
                                          read.flow_id.value_or(flow.id) != flow.id);
    result.SetFlagIf(kDuplicateFlag, was_sent && !checksums.emplace(flow.id, flow.checksum).second);
  }
  result.status = data.status;
  result.value = checksums.size();
  result.SetFlagIf(kRereadFlag, task.has_read);
  std::set<FlowId> absent_flows = ListUnreleasedFlows(task);
  for (const auto& [flow_id, checksum] : checksums) {
    absent_flows.erase(flow_id);
    sink_.Record({.time = result.time,
                  .kind = EventKind::kDelivery,
                  .host = result.host,
                  .coflow = result.coflow,
                  .value = flow_id,
                  .status = data.status,
                  .detail = checksum});
  }
  result.SetFlagIf(kAllFlowsFlag, absent_flows.empty());
}

}  // namespace coflow
