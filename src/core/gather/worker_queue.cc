#include "core/gather/worker_queue.h"

#include <numeric>

#include "base/spec.h"
#include "core/gather/cost_estimate.h"
#include "core/gather/gather_tuning.h"
#include "core/port/port_planner.h"

namespace coflow {
namespace {

constexpr Duration kNoTimeLeft = -1ns;  // Even a job without work is rejected.

}  // namespace

void WorkerQueue::AddReplyDelay(Duration delay) {
  if (delay > Duration::zero())
    reply_delay_ += (delay - reply_delay_) / kGatherTuning.history.call_window;
}

WorkerQueue::Tier WorkerQueue::GetTier(const Call& call) {
  if (HasDemotedPriority(call.status) || call.spare_reason != SpareReason::kNone)
    return Tier::kSpare;
  return call.cost.source == CostSource::kUnknown &&
                 IsSampleCall(call.key.first, call.key.second, call.spec.flow_count)
             ? Tier::kSample
             : Tier::kDeadline;
}

void WorkerQueue::Add(Call& call) {
  newest_call_id_ = call.call_id;
  if (!entries_.empty() || GetTier(call) == Tier::kSpare) return Insert(call);
  arrivals_.push_back(&call);
}

void WorkerQueue::IndexArrivals() {
  for (Call* call : arrivals_) IndexCall(*call);
  arrivals_.clear();
}

void WorkerQueue::Insert(Call& call) {
  Remove(call);
  IndexCall(call);
}

void WorkerQueue::IndexCall(Call& call) {
  const HandlerTimePrediction time = pool_.Predict(call);
  Position position{GetTier(call), call.deadline.time_since_epoch().count(), call.call_id};
  if (position.tier == Tier::kSpare)
    position.order = time.mean.count() * call.tree_call_count / call.spec.weight;
  // The limits count from the start of the gather, so that a moved call gets no smaller margin.
  const Time start_time = call.deadline - call.timeout;
  const Duration spare_time = std::max(call.timeout - time.mean, Duration());
  const Time end =
      call.deadline -
      std::min(reply_delay_, Scale(spare_time, kGatherTuning.plan.max_reply_delay_share));
  // The lead demotes a gather that is still pending when the guard begins.
  const Time latest_start =
      std::max(end - std::max(time.high, GetMinRiskGuard(call.timeout)),
               start_time + Scale(end - start_time - time.mean, kGatherTuning.plan.min_wait_share));
  entries_.emplace(position,
                   Entry{&call, time, latest_start, 1.0 * call.spec.weight / call.tree_call_count});
  positions_.emplace(call.call_id, position);
  newest_call_id_ = std::max(newest_call_id_, call.call_id);
  is_plan_due_ |= position.tier != Tier::kSpare;
}

void WorkerQueue::Remove(const Call& call) {
  IndexArrivals();
  if (const auto node = positions_.extract(call.call_id)) entries_.erase(node.mapped());
}

std::vector<Call*> WorkerQueue::TakeCalls() {
  IndexArrivals();
  std::vector<Call*> calls;
  for (const auto& [position, entry] : std::exchange(entries_, {})) calls.push_back(entry.call);
  positions_.clear();
  return calls;
}

void WorkerQueue::Poll(WorkerEvents& events) {
  if (!arrivals_.empty()) pool_.CanDeliver(arrivals_.size()) ? DeliverArrivals() : IndexArrivals();
  if (!entries_.empty()) DeliverCalls(events.rejections);
  if (!overrun_checks_.empty()) ReportOverruns(events);
  newest_polled_call_id_ = newest_call_id_;
  if (entries_.empty() || entries_.begin()->first.tier == Tier::kSpare) {
    is_plan_due_ = false;
    plan_timer_.Stop();
  } else if (is_plan_due_ && services_.now < next_plan_time_) {
    plan_timer_.SetIfEarlier(next_plan_time_);
  } else if (std::exchange(is_plan_due_, false)) {
    Plan(events.rejections);
  }
}

void WorkerQueue::Reject(Call& call, std::vector<CoflowId> competitors,
                         std::vector<CallRejection>& rejections) {
  call.spare_reason = SpareReason::kRejected;
  ++services_.metrics.calls_rejected;
  rejections.push_back({&call, std::move(competitors)});
}

void WorkerQueue::DeliverCall(Call& call, Duration expected_time, CallList& reported_calls) {
  pool_.Deliver(call, expected_time);
  if (call.is_short && entries_.empty()) return;
  const Tier tier = GetTier(call);
  const uint32_t shard_count = call.spec.flow_count;
  if (tier == Tier::kSample ||
      (tier == Tier::kDeadline && call.cost.source == CostSource::kUnknown && shard_count > 1 &&
       shard_count < kGatherTuning.cost.min_sampled_shard_count)) {
    reported_calls.push_back(&call);
  }
}

void WorkerQueue::DeliverArrivals() {
  if (arrivals_.size() > 1) {
    std::ranges::sort(arrivals_, {}, [](const Call* call) {
      return std::tuple(GetTier(*call), call->deadline, call->call_id);
    });
  }
  CallList reported_calls;
  for (Call* call : arrivals_) {
    DeliverCall(*call, pool_.IsFast() ? pool_.GetMeanHandlerTime() : pool_.Predict(*call).mean,
                reported_calls);
  }
  arrivals_.clear();
  if (!reported_calls.empty()) ScheduleOverrunChecks(reported_calls);
}

void WorkerQueue::DeliverCalls(std::vector<CallRejection>& rejections) {
  CallList reported_calls;
  while (!entries_.empty() && pool_.CanDeliver()) {
    const auto [position, entry] = *entries_.begin();
    if (position.tier == Tier::kSpare && !pool_.HasSpareWorker()) break;
    Call& call = *entry.call;
    Remove(call);
    // A first call that finds a free worker always starts, so a wrong prediction corrects itself.
    const Duration time_left = call.deadline - services_.now;
    if (call.spare_reason == SpareReason::kHedge && !call.is_trial
            ? entry.time.mean < time_left
            : call.call_id > newest_polled_call_id_ || entry.time.low < time_left) {
      DeliverCall(call, entry.time.mean, reported_calls);
      continue;
    }
    call.service = nullptr;
    if (position.tier != Tier::kSpare) Reject(call, {}, rejections);
  }
  ScheduleOverrunChecks(reported_calls);
}

void WorkerQueue::ScheduleOverrunChecks(const CallList& calls) {
  // No plan needs a cost while workers are idle.
  if (entries_.empty() && pool_.HasSpareWorker()) return;
  for (const Call* call : calls) {
    const Duration usual_time =
        Scale(pool_.GetMeanHandlerTime(), kGatherTuning.cost.overrun_factor);
    overrun_checks_.emplace(services_.now + std::max(usual_time, call->timeout / 100),
                            call->call_id, services_.now);
  }
}

void WorkerQueue::ReportOverruns(WorkerEvents& events) {
  const Time now = services_.now;
  while (!overrun_checks_.empty() && std::get<0>(*overrun_checks_.begin()) <= now) {
    const auto [due_time, call_id, start_time] =
        overrun_checks_.extract(overrun_checks_.begin()).value();
    const Call* call = pool_.FindCall(call_id);
    if (call == nullptr || call->status != Status::kPending) continue;
    events.overruns.emplace_back(call, now - start_time);
    overrun_checks_.emplace(now + std::max<Duration>(now - start_time, 1us), call_id, start_time);
  }
  if (!overrun_checks_.empty()) overrun_timer_.SetIfEarlier(std::get<0>(*overrun_checks_.begin()));
}

// The workers are planned as one resource that is `worker_count` times as fast. A call fits if the
// workers can do the work ahead of it before its latest start.
void WorkerQueue::Plan(std::vector<CallRejection>& rejections) {
  const Time now = services_.now;
  const auto worker_count = static_cast<int64_t>(pool_.GetWorkerCount());
  pool_.ListBusyTimes(busy_times_);
  busy_time_sums_.assign(busy_times_.size() + 1, {});
  std::partial_sum(busy_times_.begin(), busy_times_.end(), busy_time_sums_.begin() + 1);
  const auto compute_free_time = [&](Duration horizon) {
    const auto free_count = std::ranges::lower_bound(busy_times_, horizon) - busy_times_.begin();
    return (free_count * horizon - busy_time_sums_[free_count]) / worker_count;
  };
  user_loads_.Decay();
  jobs_.clear();
  planned_calls_.clear();
  for (const auto& [position, entry] : entries_) {
    if (position.tier == Tier::kSpare || jobs_.size() == kGatherTuning.plan.max_planned_call_count)
      break;
    const Call& call = *entry.call;
    const Duration work = entry.time.mean / worker_count;
    // The first call in the queue is kept past its latest start, while it can probably finish.
    const bool is_blocked = now + busy_times_.front() + entry.time.mean > call.deadline;
    jobs_.push_back(
        {.work = work,
         .time_left = is_blocked ? kNoTimeLeft : compute_free_time(entry.latest_start - now) + work,
         .weight = entry.value,
         .is_evictable = call.status == Status::kPending,
         .user = &user_loads_.GetUser(call.spec.owner_uid)});
    planned_calls_.push_back(entry.call);
  }
  RunMooreHodgson(jobs_);

  Duration finish{};
  Duration min_slack = Duration::max();
  std::optional<std::pair<uint32_t, std::vector<CoflowId>>> competitors;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    const DeadlineJob& job = jobs_[index];
    Call& call = *planned_calls_[index];
    if (!job.is_rejected) {
      finish += job.work;
      min_slack = std::min(min_slack, job.time_left - finish);
      continue;
    }
    const uint32_t uid = call.spec.owner_uid;
    if (!competitors || competitors->first != uid) competitors.emplace(uid, ListCompetitors(uid));
    Reject(call, competitors->second, rejections);
    Insert(call);
  }
  next_plan_time_ =
      now + kGatherTuning.plan.plan_interval_per_call * (jobs_.size() + busy_times_.size());
  // Even if the workers make no progress, the calls fit until then.
  plan_timer_.Set(now + std::clamp<Duration>(min_slack, kMinPlanExpiry, 1s));
}

std::vector<CoflowId> WorkerQueue::ListCompetitors(uint32_t uid) const {
  std::vector<std::pair<Duration, CoflowId>> kept;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    const CoflowSpec& spec = planned_calls_[index]->spec;
    if (!jobs_[index].is_rejected && spec.owner_uid == uid) {
      kept.emplace_back(jobs_[index].work * spec.flow_count, spec.id);
    }
  }
  std::ranges::sort(kept, std::greater());
  std::vector<CoflowId> competitors;
  for (const auto& [work, id] : kept) {
    if (competitors.size() < 3 && std::ranges::count(competitors, id) == 0) {
      competitors.push_back(id);
    }
  }
  return competitors;
}

}  // namespace coflow
