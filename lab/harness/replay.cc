#include "harness/replay.h"

#include <algorithm>

#include "base/units.h"
#include "harness/random.h"
#include "wire/key.h"

namespace coflow {
namespace {

constexpr uint8_t kMaxReadAttemptCount = 3;
constexpr Duration kReadRetryInterval = std::chrono::seconds(1);

}  // namespace

Replay::Replay(const Trace& trace, ReplayOptions options, ReplayClient& client, EventSink& sink)
    : trace_(trace),
      options_(std::move(options)),
      client_(client),
      sink_(sink),
      has_spec_(trace.coflows.size()) {}

Time Replay::Poll() {
  while (true) {
    while (next_coflow_ < trace_.coflows.size() && (trace_.coflows[next_coflow_].is_gather ||
                                                    !IsLocal(trace_.coflows[next_coflow_].lead))) {
      ++next_coflow_;
    }
    const Time next_start = next_coflow_ < trace_.coflows.size()
                                ? options_.origin + trace_.coflows[next_coflow_].start
                                : kNever;
    const Time next_timer = timers_.empty() ? kNever : timers_.top().time;
    const Time now = client_.GetTime();
    if (next_start <= now) {
      OpenCoflow(next_coflow_++);
    } else if (next_timer <= now) {
      const Task task = timers_.top().task;
      timers_.pop();
      if (task.action == Action::kSendReadyFlows) {
        SendReadyFlows(now, task);
      } else {
        IssueTask(task);
      }
    } else {
      return std::min(next_start, next_timer);
    }
  }
}

bool Replay::IsIdle() const {
  return next_coflow_ == trace_.coflows.size() && live_coflows_.empty();
}

bool Replay::IsLocal(HostId host) const {
  return options_.local_hosts.empty() || options_.local_hosts[host];
}

std::vector<ExpectedFlow> Replay::ListFlows(CoflowIndex coflow) const {
  std::vector<ExpectedFlow> flows;
  flows.reserve(trace_.coflows[coflow].flow_count);
  for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
    flows.push_back({.id = flows.size(), .receiver = flow.receiver, .sender = flow.sender});
  }
  return flows;
}

Duration Replay::DrawDelay(const Task& task) const {
  const uint64_t hash = HashValues(options_.seed, task.coflow,
                                   uint64_t{task.host} << 8 | static_cast<uint64_t>(task.action));
  if (task.action == Action::kRelease &&
      ConvertHashToShare(hash) < options_.job.late_release_share) {
    return ToDuration(options_.job.late_release_s);
  }
  if (!options_.expect_faults || options_.max_delay <= Duration::zero()) return {};
  return hash % 4 == 0 ? Duration((hash >> 2) % options_.max_delay.count()) : Duration{};
}

CoflowOptions Replay::MakeOptions(CoflowIndex coflow) const {
  return {.id = coflow,
          .timeout = trace_.coflows[coflow].timeout,
          .weight = trace_.coflows[coflow].weight,
          .flows = ListFlows(coflow),
          .recomputable = trace_.coflows[coflow].is_recomputable};
}

// A coflow that is never opened counts as offered and not on time.
void Replay::OpenCoflow(CoflowIndex coflow) {
  const TraceCoflow& entry = trace_.coflows[coflow];
  if (has_spec_[coflow] || stopped_clients_.contains(entry.lead)) return;
  if (entry.start < options_.first_open_time) return;
  CoflowOptions options = MakeOptions(coflow);
  options.timeout = options_.origin + entry.GetDeadline() - client_.GetTime();
  if (options.timeout <= Duration::zero()) return;
  const auto spec = client_.CreateSpec(entry.lead, options);
  if (!spec) return;
  client_.PublishSpec(coflow, *spec);
  HandleSpec(coflow, *spec, options_.origin + entry.start);
}

void Replay::HandleSpec(CoflowIndex coflow, const CoflowSpec& spec, Time start) {
  if (has_spec_[coflow]) return;
  has_spec_[coflow] = true;
  live_coflows_[coflow] = {.spec = spec, .start = start, .task_count = 1};
  const HostId lead = trace_.coflows[coflow].lead;
  sink_.Record({.time = start - options_.origin,
                .kind = EventKind::kKey,
                .host = lead,
                .coflow = coflow,
                .detail = ComputeKey(spec)});
  if (IsLocal(lead)) Schedule(start, {.action = Action::kOpen, .host = lead, .coflow = coflow});
  if (options_.expect_faults) {
    const auto flows = trace_.GetFlows(coflow);
    const TraceFlow& flow = flows[HashValues(options_.seed, coflow) % flows.size()];
    const HostId watcher = flow.receiver != lead ? flow.receiver : flow.sender;
    if (watcher != lead && IsLocal(watcher)) {
      Schedule(start, {.action = Action::kWatch, .host = watcher, .coflow = coflow});
    }
  }
  Schedule(start, {.action = Action::kSendReadyFlows, .coflow = coflow});
  ScheduleReads(coflow);
  FinishTask(coflow);
}

// The lead reads after its last update; the other receivers wait for the outcome in Read.
void Replay::ScheduleReads(CoflowIndex coflow) {
  const TraceCoflow& entry = trace_.coflows[coflow];
  std::vector<HostId> receivers;
  for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
    if (flow.receiver != entry.lead && IsLocal(flow.receiver)) receivers.push_back(flow.receiver);
  }
  std::ranges::sort(receivers);
  receivers.erase(std::unique(receivers.begin(), receivers.end()), receivers.end());
  const Time start = live_coflows_.at(coflow).start;
  for (const HostId receiver : receivers) {
    const Task task{.action = Action::kRead, .host = receiver, .coflow = coflow};
    const Duration delay = DrawDelay(task);
    Schedule(
        delay > Duration::zero() ? start + std::min(entry.timeout, kBulkTimeout) + delay : start,
        task);
  }
}

void Replay::Schedule(Time time, const Task& task) {
  ++live_coflows_.at(task.coflow).task_count;
  timers_.push({time, next_sequence_++, task});
}

void Replay::SendReadyFlows(Time now, Task task) {
  const auto flows = trace_.GetFlows(task.coflow);
  const Time start = live_coflows_.at(task.coflow).start;
  for (; task.flow < flows.size(); ++task.flow) {
    const TraceFlow& flow = flows[task.flow];
    if (!IsLocal(flow.sender)) continue;
    if (const Time ready = start + std::chrono::microseconds(flow.ready_us); ready > now) {
      Schedule(ready, task);
      break;
    }
    ++live_coflows_.at(task.coflow).task_count;
    IssueTask(
        {.action = Action::kSend, .host = flow.sender, .coflow = task.coflow, .flow = task.flow});
  }
  FinishTask(task.coflow);
}

void Replay::IssueTask(Task task) {
  if (const auto stopped = stopped_clients_.find(task.host); stopped != stopped_clients_.end()) {
    stopped->second.push_back(task);
    return;
  }
  if (auto restored = restored_tasks_.extract({task.action, task.host, task.coflow, task.flow})) {
    if (restored.mapped()) return FinishRequest(client_.GetTime(), task);
    task.is_retry = true;
  }
  // A killed process loses its last events, so its history can lack a request that it made.
  task.is_retry |= trace_.coflows[task.coflow].start < options_.first_open_time;
  const CoflowSpec spec = live_coflows_.at(task.coflow).spec;
  const ReplayRequest request{.id = next_sequence_++, .host = task.host, .coflow = task.coflow};
  requests_.emplace(request.id, task);
  Event event = MakeEvent(client_.GetTime(), EventKind::kOpen, task);
  switch (task.action) {
    case Action::kOpen:
      event.value = std::max(Time(Duration(spec.rank)) - options_.origin, Duration{}).count();
      client_.Open(request, spec, ListFlows(task.coflow));
      break;
    case Action::kWatch:
      event.kind = EventKind::kWatch;
      client_.Watch(request, spec);
      break;
    case Action::kSend: {
      const TraceFlow& flow = trace_.GetFlows(task.coflow)[task.flow];
      event.kind = EventKind::kSend;
      client_.Send(request, spec, task.flow, flow.receiver,
                   FlowContent::Select(options_.seed, task.coflow, task.flow, flow.bytes));
      break;
    }
    case Action::kRead:
      event.kind = EventKind::kRead;
      client_.Read(request, spec);
      break;
    default:
      event.kind = EventKind::kRelease;
      client_.Release(request, spec);
  }
  if (task.is_retry) event.flags |= kRetryFlag;
  sink_.Record(event);
}

void Replay::FinishRequest(Time time, const Task& task) {
  const auto flows = trace_.GetFlows(task.coflow);
  const bool reads_next = task.action == Action::kOpen &&
                          std::ranges::find(flows, task.host, &TraceFlow::receiver) != flows.end();
  const bool is_audited = options_.audit_delay > Duration::zero() &&
                          HashValues(~options_.seed, task.coflow, task.host) % 8 == 0;
  Task next{.action = Action::kRead,
            .read_count = task.read_count,
            .host = task.host,
            .coflow = task.coflow};
  if (task.action == Action::kRead) ++next.read_count;
  if (reads_next) {
    Schedule(time + DrawDelay(next), next);
  } else if (is_audited && (next.read_count == 1 || task.action == Action::kRelease)) {
    Schedule(time + options_.audit_delay, next);
  } else if (task.action == Action::kRead && next.read_count <= 2) {
    next.action = Action::kRelease;
    Schedule(time + DrawDelay(next), next);
  }
  FinishTask(task.coflow);
}

void Replay::FinishTask(CoflowIndex coflow) {
  const auto entry = live_coflows_.find(coflow);
  if (--entry->second.task_count == 0) live_coflows_.erase(entry);
}

Event Replay::MakeEvent(Time time, EventKind kind, const Task& task) const {
  return {.time = time - options_.origin,
          .kind = kind,
          .host = task.host,
          .coflow = task.coflow,
          .value = task.flow};
}

void Replay::HandleUpdate(Time time, uint64_t request_id, const Result<StatusUpdate>& update) {
  const auto request = requests_.find(request_id);
  if (request == requests_.end()) return;
  const Task task = request->second;
  Event event = MakeEvent(time, EventKind::kUpdate, task);
  DescribeUpdate(update, event);
  if ((event.flags & kFinalFlag) != 0) {
    requests_.erase(request);
    FinishRequest(time, task);
  }
  sink_.Record(event);
}

void Replay::HandleResult(Time time, uint64_t request_id, const Result<>& result) {
  const auto request = requests_.extract(request_id);
  if (!request) return;
  const Task& task = request.mapped();
  Event event = MakeEvent(
      time, task.action == Action::kSend ? EventKind::kSendResult : EventKind::kReleaseResult,
      task);
  if (!result) event.error = result.error().code;
  sink_.Record(event);
  FinishRequest(time, task);
}

void Replay::HandleRead(Time time, uint64_t request_id, const Result<ReadSummary>& summary) {
  const auto request = requests_.extract(request_id);
  if (!request) return;
  Task task = request.mapped();
  Event event = MakeEvent(time, EventKind::kReadResult, task);
  if (summary) {
    event.status = summary->status;
    event.value = summary->verified_count;
    event.flags = (summary->has_all_flows ? kAllFlowsFlag : 0) |
                  (summary->has_wrong_bytes ? kWrongBytesFlag : 0) |
                  (summary->has_duplicate ? kDuplicateFlag : 0);
  } else {
    event.error = summary.error().code;
  }
  event.SetFlagIf(kRereadFlag, task.read_count > 0);
  // The status or the copies may be on hosts that are still unreachable.
  const bool is_inconclusive =
      event.error && event.error != ErrorCode::kDataLoss && event.error != ErrorCode::kNotFound;
  if (is_inconclusive && options_.expect_faults && ++task.attempt < kMaxReadAttemptCount) {
    Schedule(time + kReadRetryInterval, task);
    FinishTask(task.coflow);
  } else {
    event.flags |= kFinalFlag;
    FinishRequest(time, task);
  }
  sink_.Record(event);
}

void Replay::StopClient(HostId host, std::optional<Time> time) {
  std::vector<uint64_t> request_ids;
  for (const auto& [id, task] : requests_) {
    if (task.host == host) request_ids.push_back(id);
  }
  std::ranges::sort(request_ids);
  std::vector<Task>& tasks = stopped_clients_[host];
  for (const uint64_t id : request_ids) tasks.push_back(requests_.extract(id).mapped());
  sink_.Record(MakeEvent(time.value_or(client_.GetTime()), EventKind::kClientStop, {.host = host}));
}

void Replay::StartClient(HostId host) {
  const auto stopped = stopped_clients_.extract(host);
  if (!stopped) return;
  for (Task task : stopped.mapped()) {
    task.is_retry = true;
    IssueTask(task);
  }
}

void Replay::RestoreEvent(const Event& event) {
  const auto restore = [&](Action action, uint64_t flow, bool is_finished) {
    restored_tasks_[{action, event.host, event.coflow, static_cast<uint32_t>(flow)}] = is_finished;
  };
  const bool is_final = (event.flags & kFinalFlag) != 0;
  switch (event.kind) {
    case EventKind::kOpen:
    case EventKind::kWatch:
    case EventKind::kUpdate:
      return restore(
          event.host == trace_.coflows[event.coflow].lead ? Action::kOpen : Action::kWatch, 0,
          is_final);
    case EventKind::kSend:
    case EventKind::kSendResult:
      return restore(Action::kSend, event.value, event.kind == EventKind::kSendResult);
    case EventKind::kReadResult:
      return restore(Action::kRead, 0, is_final);
    case EventKind::kReleaseResult:
      return restore(Action::kRelease, 0, true);
    default:
      return;
  }
}

}  // namespace coflow
