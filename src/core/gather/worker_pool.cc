#include "core/gather/worker_pool.h"

#include <cmath>

#include "base/check.h"
#include "core/directory/renewal_table.h"
#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

// Half of the least ack delay.
constexpr Duration kMaxFastRunTime = kGatherTuning.recovery.min_response_timeout;
// The HandlerTimeModel of a fast service gets one in this many samples.
constexpr uint32_t kFastSampleInterval = 16;

}  // namespace

void WorkerPool::Register(RequestHandle handle, ServeRequest request) {
  const uint32_t worker_count = request.GetWorkerCount();
  std::ranges::sort(request.options.allowed_uids);
  const Time time = std::min(GetServeTime(handle.request_id), services_.now);
  const auto position = std::ranges::find_if(registrations_, [&](const Registration& other) {
    return other.access_list.registration_time > time;
  });
  std::optional<AccessList>& newer = request.newer_access_list;
  registrations_.insert(
      position, {handle,
                 {time, std::move(request.options.allowed_uids), request.options.allow_all_users},
                 newer ? std::pair(newer->registration_time, newer->expiry)
                       : std::pair(time, std::optional<Time>()),
                 worker_count});
  worker_count_ += worker_count;
  health_.ResetStall();
  if (newer && (!awaited_list_ || newer->registration_time > awaited_list_->registration_time)) {
    newer->expiry = std::min(newer->expiry.value_or(kNever), services_.now + kRenewalTimeout);
    awaited_list_ = std::move(newer);
  }
  if (awaited_list_ &&
      registrations_.back().access_list.registration_time >= awaited_list_->registration_time) {
    awaited_list_.reset();
  }
  AnnounceAccessList();
}

void WorkerPool::AnnounceAccessList() {
  const AccessList* newest = FindAwaitedAccessList();
  if (newest == nullptr) newest = FindAccessList();
  if (newest == nullptr) return;
  const std::pair version(newest->registration_time, newest->expiry);
  for (Registration& registration : registrations_) {
    if (registration.is_retired) continue;
    if (std::exchange(registration.announced, version) != version)
      services_.environment.SendReply(registration.handle, *newest);
  }
}

bool WorkerPool::Retire(RequestHandle handle) {
  Registration& registration = *std::ranges::find(registrations_, handle, &Registration::handle);
  if (std::exchange(registration.is_retired, true)) return false;
  worker_count_ -= registration.worker_count;
  AnnounceAccessList();
  return true;
}

std::vector<Call*> WorkerPool::Unregister(RequestHandle handle) {
  std::vector<Call*> calls;
  for (const Delivery* delivery : ListDeliveries()) {
    if (delivery->registration->handle == handle && delivery->call != nullptr)
      calls.push_back(delivery->call);
  }
  absl::erase_if(deliveries_,
                 [&](const auto& entry) { return entry.second.registration->handle == handle; });
  registrations_.remove_if(
      [&](const Registration& registration) { return registration.handle == handle; });
  return calls;
}

std::vector<const WorkerPool::Delivery*> WorkerPool::ListDeliveries() const {
  std::vector<const Delivery*> deliveries;
  deliveries.reserve(deliveries_.size());
  for (const auto& [call_id, delivery] : deliveries_) deliveries.push_back(&delivery);
  std::ranges::sort(deliveries, {}, &Delivery::call_id);
  return deliveries;
}

const AccessList* WorkerPool::FindAccessList() const {
  const auto found = std::find_if(registrations_.rbegin(), registrations_.rend(),
                                  [](const Registration& entry) { return !entry.is_retired; });
  return found == registrations_.rend() ? nullptr : &found->access_list;
}

const AccessList* WorkerPool::FindAwaitedAccessList() const {
  return awaited_list_ && services_.now < awaited_list_->expiry ? &*awaited_list_ : nullptr;
}

uint32_t WorkerPool::ComputeCapacity(const Registration& registration) const {
  if (registration.is_retired) return 0;
  const Duration lookahead_time =
      std::clamp(kGatherTuning.pool.max_lookahead_time,
                 kGatherTuning.pool.min_lookahead_delay_count * mean_answer_delay_,
                 kGatherTuning.pool.max_lookahead_delay_count * mean_answer_delay_);
  return registration.worker_count +
         std::lround(
             std::min(1.0 * registration.worker_count * lookahead_time / (mean_handler_time_ + 1ns),
                      kGatherTuning.pool.max_lookahead_count));
}

bool WorkerPool::CanDeliver(size_t call_count) const {
  if (CountBusyWorkers() + call_count <= worker_count_) return true;
  size_t room = 0;
  for (const Registration& registration : registrations_)
    room +=
        std::max(ComputeCapacity(registration), registration.held_count) - registration.held_count;
  return room >= call_count;
}

uint32_t WorkerPool::CountBusyWorkers() const {
  uint32_t busy_count = 0;
  for (const Registration& registration : registrations_) {
    if (!registration.is_retired)
      busy_count += std::min(registration.held_count, registration.worker_count);
  }
  return busy_count;
}

bool WorkerPool::HasSpareWorker() const {
  return CountBusyWorkers() < kGatherTuning.pool.spare_worker_share * worker_count_;
}

std::string WorkerPool::GetCallVersion(const Call& call) const {
  if (version_ != kAnyVersion) return version_;
  if (call.tree) return call.tree->uses.GetVersion();
  return call.version == kAnyVersion ? "" : call.version;
}

void WorkerPool::Deliver(Call& call, Duration expected_time) {
  Registration& registration =
      *std::ranges::min_element(registrations_, {}, [&](const Registration& entry) {
        return entry.held_count < ComputeCapacity(entry)
                   ? static_cast<double>(entry.held_count) / entry.worker_count
                   : INFINITY;
      });
  COFLOW_CHECK(!registration.is_retired);
  ++registration.held_count;
  // Before its first answer, a service is stalled only when a call has outlasted its timeout.
  if (CountBusyWorkers() == worker_count_)
    health_.RecordSaturation(sample_count_ == 0 ? call.timeout : expected_time);
  SetState(call.state, CallState::kRunning);
  const Duration queue_time = services_.now - call.arrival_time;
  call.queue_time_us = queue_time / 1us;
  mean_queue_time_ += (queue_time - mean_queue_time_) / kGatherTuning.history.call_window;
  queue_seconds_.AddValue(queue_time / 1.0s);
  deliveries_.emplace(
      call.call_id,
      Delivery{call.call_id, &call, &registration, services_.now, expected_time, call.cost,
               call.timeout, call.spec.owner_uid,
               std::max(1.0, 1.0 * registration.held_count / registration.worker_count)});
  ++services_.metrics.calls_started;
  services_.environment.SendReply(registration.handle,
                                  ServiceCall{.call_id = call.call_id,
                                              .coflow_id = call.spec.id,
                                              .shard_index = call.key.second,
                                              .caller_uid = call.spec.owner_uid,
                                              .caller_host = call.spec.lead,
                                              .deadline = call.deadline,
                                              .payload = call.payload,
                                              .shedding_rank = call.shedding_rank,
                                              .is_hedge = call.spare_reason == SpareReason::kHedge,
                                              .shard_id = call.shard_id,
                                              .version = GetCallVersion(call)});
}

void WorkerPool::Cancel(const Call& call, Duration rival_time) {
  const auto found = deliveries_.find(call.call_id);
  Delivery& delivery = found->second;
  services_.environment.SendReply(delivery.registration->handle, CallCancelled{call.call_id});
  delivery.call = nullptr;
  if (!delivery.holds_worker) RecordRunTime(services_.now - delivery.time);
  if (!JudgeRun(call, services_.now - delivery.time, rival_time, services_.now >= call.deadline))
    delivery.rival_time = rival_time;
  if (!delivery.holds_worker) deliveries_.erase(found);
}

bool WorkerPool::JudgeRun(const Call& call, Duration run_time, Duration rival_time,
                          bool has_failed) {
  if (rival_time == Duration::zero()) {
    if (has_failed) health_.RecordFailure(run_time, call.timeout, call.is_trial);
    return has_failed;
  }
  if (!has_failed && run_time < ServiceHealth::GetOvertakenTime(rival_time)) return false;
  health_.RecordOvertakenCall(run_time, rival_time);
  return true;
}

bool WorkerPool::HasDelivered(ClientId client, uint64_t call_id) const {
  const auto found = deliveries_.find(call_id);
  return found != deliveries_.end() && found->second.registration->handle.client == client;
}

Call* WorkerPool::FindCall(uint64_t call_id) const {
  const auto found = deliveries_.find(call_id);
  return found == deliveries_.end() ? nullptr : found->second.call;
}

void WorkerPool::RecordRunTime(Duration run_time) {
  // The minimum keeps the average from becoming subnormal, which is slow.
  const double sample = run_time > kMaxFastRunTime ? 1 : 1e-9;
  slow_share_ += (sample - slow_share_) / kSlowShareWindow;
}

void WorkerPool::ReleaseWorker(Delivery& delivery, Duration handler_time, bool is_representative) {
  delivery.holds_worker = false;
  --delivery.registration->held_count;
  const bool is_healthy = health_.RecordRelease(
      delivery.time, handler_time, delivery.call == nullptr, CountBusyWorkers() == worker_count_);
  user_loads_.NoteQuery(delivery.uid, {}, handler_time / std::max(worker_count_, 1U), 0);
  handler_seconds_.AddValue(handler_time / 1.0s);
  // A failed or cancelled call may have ended early, so its time is only a lower bound.
  if (!is_healthy || (!is_representative && handler_time <= delivery.expected_time)) return;
  if (!IsFast() || ++release_count_ % kFastSampleInterval == 0)
    model_.AddSample(delivery.cost, delivery.timeout, handler_time);
  sample_count_ = std::min(sample_count_ + 1, 4 * kGatherTuning.history.call_window);
  mean_handler_time_ += (handler_time - mean_handler_time_) / sample_count_;
  // By Little's law, the call's share of a worker is its time at the client divided by `depth`.
  const Duration idle_time =
      Scale(services_.now - delivery.time, 1 / delivery.depth) - handler_time;
  mean_idle_time_ += (idle_time - mean_idle_time_) / (4 * kGatherTuning.history.call_window);
}

void WorkerPool::HandleDeferral(uint64_t call_id) {
  const auto found = deliveries_.find(call_id);
  if (!found->second.holds_worker) return;
  Delivery& delivery = found->second;
  // The client does not report the run time of such a handler, which is mostly that of the
  // exchange.
  const Duration time = Scale(services_.now - delivery.time, 1 / delivery.depth);
  mean_answer_delay_ += (time / 2 - mean_answer_delay_) / kGatherTuning.history.call_window;
  ReleaseWorker(delivery, time, delivery.call != nullptr);
  if (delivery.call == nullptr) deliveries_.erase(found);
}

Call* WorkerPool::HandleAnswer(const AnswerRequest& answer) {
  const auto found = deliveries_.find(answer.call_id);
  Delivery& delivery = found->second;
  Call* const call = delivery.call;
  const Time start_time = std::clamp(answer.start_time, delivery.time, services_.now);
  const Time end_time = std::clamp(answer.end_time, start_time, services_.now);
  const Duration run_time = end_time - start_time;
  RecordRunTime(run_time);
  if (call != nullptr) {
    call->handler_time_us = run_time / 1us;
    const Duration dispatch_time = start_time - delivery.time;
    const Duration node_delay = call->socket_delay + (services_.now - end_time);
    if (dispatch_time + node_delay >= HostDelays::kMinSumMicroseconds * 1us) {
      call->host_delays = {static_cast<uint32_t>(dispatch_time / 1us),
                           static_cast<uint32_t>(node_delay / 1us)};
    }
    if (!JudgeRun(*call, run_time, call->rival_time, !answer.result || end_time >= call->deadline))
      health_.RecordReply(run_time, call->is_trial);
  } else if (delivery.rival_time > Duration::zero() &&
             run_time >= ServiceHealth::GetOvertakenTime(delivery.rival_time)) {
    health_.RecordOvertakenCall(run_time, delivery.rival_time);
  }
  if (delivery.holds_worker) {
    mean_answer_delay_ +=
        (services_.now - end_time - mean_answer_delay_) / kGatherTuning.history.call_window;
    ReleaseWorker(delivery, run_time, call != nullptr && answer.result);
  }
  deliveries_.erase(found);
  return call;
}

void WorkerPool::ListBusyTimes(std::vector<Duration>& busy_times) const {
  // A call that was delivered ahead delays only the workers of its own registration.
  struct Workers {
    std::span<Duration> busy_times;
    size_t busy_count = 0;
    Duration lookahead_work{};
  };
  busy_times.assign(worker_count_, {});
  absl::flat_hash_map<const Registration*, Workers> workers_by_registration;
  std::span<Duration> rest(busy_times);
  for (const Registration& registration : registrations_) {
    if (registration.is_retired) continue;
    workers_by_registration[&registration].busy_times = rest.first(registration.worker_count);
    rest = rest.subspan(registration.worker_count);
  }
  for (const Delivery* entry : ListDeliveries()) {
    const Delivery& delivery = *entry;
    if (!delivery.holds_worker || delivery.registration->is_retired) continue;
    Workers& workers = workers_by_registration.at(delivery.registration);
    const Duration age = services_.now - delivery.time;
    if (workers.busy_count < workers.busy_times.size()) {
      workers.busy_times[workers.busy_count++] =
          std::max(delivery.expected_time - age, Scale(age, kGatherTuning.pool.overrun_share));
    } else {
      workers.lookahead_work += delivery.expected_time;
    }
  }
  for (const auto& [registration, workers] : workers_by_registration) {
    for (Duration& time : workers.busy_times)
      time += workers.lookahead_work / registration->worker_count;
  }
  std::ranges::sort(busy_times);
}

HandlerTimePrediction WorkerPool::Predict(const Call& call) const {
  HandlerTimePrediction prediction = model_.Predict(call.cost, call.timeout);
  const Duration idle_time = std::max(mean_idle_time_, Duration::zero());
  prediction.mean += idle_time;
  prediction.high += idle_time;
  return prediction;
}

Duration WorkerPool::EstimateRemainingTime(const Call& call) const {
  const Duration age = services_.now - call.arrival_time;
  const Duration queue_time =
      call.state == CallState::kRunning ? call.queue_time_us * 1us : age + 2 * mean_queue_time_;
  // A call that has outrun its prediction may need half of its age again.
  return std::max(queue_time + Predict(call).high - age, age / 2);
}

void WorkerPool::FillReport(ServiceReport& report) const {
  absl::flat_hash_map<const Registration*, uint32_t> stuck_counts;
  for (const auto& [call_id, delivery] : deliveries_) {
    if (delivery.holds_worker && !delivery.registration->is_retired &&
        services_.now > delivery.time + delivery.timeout + kStuckWorkerDelay)
      ++stuck_counts[delivery.registration];
  }
  for (const Registration& registration : registrations_) {
    const uint32_t running_count = std::min(registration.held_count, registration.worker_count);
    ++report.process_count;
    report.stuck_worker_count += std::min(stuck_counts[&registration], running_count);
    report.running_count += running_count;
    report.queued_count += registration.held_count - running_count;
  }
  report.worker_count += worker_count_;
  // Each pool counts in a mean by its workers.
  const double share = report.worker_count == 0 ? 1 : 1.0 * worker_count_ / report.worker_count;
  report.mean_handler_time += Scale(mean_handler_time_ - report.mean_handler_time, share);
  report.mean_queue_time += Scale(mean_queue_time_ - report.mean_queue_time, share);
  report.queue_seconds.Merge(queue_seconds_);
  report.handler_seconds.Merge(handler_seconds_);
}

}  // namespace coflow
