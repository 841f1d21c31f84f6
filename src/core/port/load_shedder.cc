#include "core/port/load_shedder.h"

#include "core/port/overload_tuning.h"

namespace coflow {
namespace {

constexpr size_t kMaxLedServiceCount = 4096;

DemotionCause MakeCause(HostId host, PortSide side) {
  return {.host = host, .side = side, .bottleneck = Bottleneck::kUnplanned};
}

}  // namespace

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name) {
  return (ComputeChecksum(std::as_bytes(std::span(name))) + 2 * owner_uid) | 1;
}

LeadLoad LoadShedder::MeasureLoad(uint32_t uid, const Service& service) const {
  return {.max_rank_bound = service.max_rank_bound,
          .user_share = table_.GetShares().ComputeShare(uid),
          .running_count = static_cast<double>(service.token.use_count() - 1),
          .sampled_running_count = service.sampled_running_count,
          .feedback_delay = services_.now - std::max(frame_time_, service.end_time)};
}

const OverloadController* LoadShedder::FindSharedController(ServiceId id,
                                                            const Service& service) const {
  const Time now = services_.now;
  const OverloadController& own = service.controller;
  if (own.IsShedding(now) &&
      now < own.GetUpdateTime() + Scale(own.GetTimeout(), kOverloadTuning.max_own_sample_age)) {
    return nullptr;
  }
  const OverloadController* shared = table_.Find({id.first, id.second, HostRole::kLead});
  return shared != nullptr && shared->IsShedding(now) ? shared : nullptr;
}

double LoadShedder::ComputeLeadThreshold(ServiceId id, const Service& service,
                                         const LeadLoad& load) const {
  const OverloadController* shared = FindSharedController(id, service);
  // A lead that starts the shared controller leaves its first state there, which sheds little.
  const bool is_following = shared != nullptr && service.is_following &&
                            (!service.controller.IsShedding(services_.now) ||
                             shared->GetUpdateTime() >= service.controller.GetUpdateTime());
  return (is_following ? *shared : service.controller).ComputeThreshold(services_.now, load);
}

std::optional<DemotionCause> LoadShedder::CheckQuery(Query& query) {
  const ServiceId id(query.uid, query.service);
  if (led_services_.size() >= kMaxLedServiceCount && !led_services_.contains(id)) {
    led_services_.clear();
  }
  Service& service = led_services_[id];
  const Duration elapsed = services_.now - std::exchange(service.query_time, services_.now);
  service.max_rank_bound =
      std::max(query.rank.upper_bound / kRankScale,
               service.max_rank_bound - std::abs(1.0 * elapsed / kOverloadTuning.rank_decay_time));
  query.load = MeasureLoad(query.uid, service);
  if (service.planned_token.use_count() == 1) service.idle_time = services_.now;
  if (query.service == kStoredService) CheckStall(id, service, query);
  if (query.age < Scale(query.timeout, kOverloadTuning.max_counted_age))
    query.token = service.token;
  if (query.rank.value / kRankScale <= ComputeLeadThreshold(id, service, query.load)) {
    return std::nullopt;
  }
  return MakeCause(services_.options.host, PortSide::kIngress);
}

void LoadShedder::RecordPlanned(Query& query) {
  const auto found = led_services_.find(ServiceId(query.uid, query.service));
  if (query.token && found != led_services_.end())
    query.planned_token = found->second.planned_token;
}

// A surge makes each of a disk's batches several times as long as the last, so the next sample of a
// stored coflow would come after most of the backlog has formed.
void LoadShedder::CheckStall(ServiceId id, Service& service, const Query& query) {
  const Duration stall_time =
      std::min(services_.now - std::max(service.end_time, service.idle_time), query.timeout) -
      query.age;
  if (services_.options.is_shedding_enabled &&
      query.load.ComputeGrowth() > kOverloadTuning.stall_growth &&
      stall_time > service.controller.GetStandingDelay()) {
    AddLeadSample(id, service, {stall_time, query.timeout, query.rank.upper_bound / kRankScale},
                  query.load);
  }
}

std::optional<DemotionCause> LoadShedder::CheckHost(const Query& query, HostId host) const {
  const OverloadController* controller =
      table_.Find({query.uid, query.service, HostRole::kParticipant, host});
  if (controller == nullptr ||
      query.rank.value / kRankScale <= controller->ComputeThreshold(services_.now, query.load)) {
    return std::nullopt;
  }
  return MakeCause(host, PortSide::kEgress);
}

std::vector<HostThreshold> LoadShedder::ListStoredThresholds(uint32_t uid) const {
  const ServiceId id(uid, kStoredService);
  const auto service = led_services_.find(id);
  if (!HasThresholds() || service == led_services_.end()) return {};
  const LeadLoad load = MeasureLoad(uid, service->second);
  absl::btree_map<HostId, int32_t> thresholds;
  const auto add_threshold = [&](HostId host, double value) {
    if (std::isinf(value)) return;
    const auto threshold = static_cast<int32_t>(value * kRankScale);
    int32_t& lowest = thresholds.try_emplace(host, threshold).first->second;
    lowest = std::min(lowest, threshold);
  };
  add_threshold(services_.options.host, ComputeLeadThreshold(id, service->second, load));
  table_.VisitHosts({uid, kStoredService, HostRole::kParticipant},
                    [&](HostId host, const OverloadController& controller) {
                      add_threshold(host, controller.ComputeThreshold(services_.now, load));
                    });
  std::vector<HostThreshold> list;
  list.reserve(thresholds.size());
  for (const auto& [host, threshold] : thresholds) list.push_back({host, threshold});
  return list;
}

void LoadShedder::AddLeadSample(ServiceId id, Service& service, const DelaySample& sample,
                                const LeadLoad& load) {
  const Time now = services_.now;
  const ThresholdScope shared_scope{id.first, id.second, HostRole::kLead};
  OverloadController& own = service.controller;
  const OverloadController* followed = FindSharedController(id, service);
  // A standing queue delays all queries that pass it, so a fast one shows that this lead's do not.
  if (followed == nullptr || followed->HasQueue() || followed->IsQueued(sample.delay)) {
    service.is_following = (followed != nullptr ? *followed : own).IsQueued(sample.delay);
  }
  if (followed != nullptr) {
    OverloadController updated = *followed;
    updated.AddSample(now, sample, load);
    table_.Publish(shared_scope, updated);
  }
  const bool was_shedding = own.IsShedding(now);
  own.AddSample(now, sample, load);
  if (!was_shedding && !own.IsShedding(now)) return;
  table_.Publish({id.first, id.second, HostRole::kLead, services_.options.host}, own);
  // Only a new threshold is shared, because a slow lead's own would soon be too low for the others.
  const OverloadController* shared = table_.Find(shared_scope);
  if (!was_shedding && (shared == nullptr || !shared->IsShedding(now))) {
    table_.Publish(shared_scope, own);
  }
}

LoadShedder::Service* LoadShedder::EndQuery(const Query& query) {
  const auto found = led_services_.find(ServiceId(query.uid, query.service));
  if (query.age >= query.timeout || found == led_services_.end() ||
      !services_.options.is_shedding_enabled) {
    return nullptr;
  }
  Service& service = found->second;
  service.demoted_share /= 1 + (services_.now - std::exchange(service.end_time, services_.now)) /
                                   (query.timeout * kOverloadTuning.demoted_time_window);
  return &service;
}

void LoadShedder::RecordDelays(const Query& query, std::optional<Duration> lead_delay,
                               std::span<const HostDelay> delays) {
  Service* service = EndQuery(query);
  if (service == nullptr) return;
  service->demoted_share -= service->demoted_share / kOverloadTuning.demoted_count_window;
  AddSamples(query, *service, lead_delay, delays);
}

// No single other host decides the lead's sample, unless the service has no second one. So a gather
// that calls only one is compared with the last that called another.
void LoadShedder::RecordGatherDelays(const Query& query, std::span<const HostDelay> delays) {
  const auto found = led_services_.find(ServiceId(query.uid, query.service));
  if (found == led_services_.end()) return;
  auto& [last, previous] = found->second.host_delays;
  const HostDelay& slowest = *std::ranges::max_element(delays, {}, &HostDelay::delay);
  std::optional<HostDelay> second;
  for (const HostDelay& delay : delays) {
    const bool is_other_host = delay.host != slowest.host || delay.host == services_.options.host;
    if (&delay != &slowest && is_other_host && (!second || delay.delay > second->delay))
      second = delay;
  }
  if (last.host != slowest.host) previous = last;
  if (second || slowest.host == services_.options.host) previous = second.value_or(slowest);
  last = slowest;
  RecordDelays(query, std::min(last.delay, previous.delay), delays);
}

void LoadShedder::RecordDemotedMiss(const Query& query, HostId demoting_host) {
  Service* service = EndQuery(query);
  if (service == nullptr) return;
  service->demoted_share += (1 - service->demoted_share) / kOverloadTuning.demoted_count_window;
  const bool is_same_host = std::exchange(service->demoting_host, demoting_host) == demoting_host &&
                            demoting_host != services_.options.host;
  service->same_host_demotion_count = is_same_host ? service->same_host_demotion_count + 1 : 0;
  if (service->demoted_share <= kOverloadTuning.max_demoted_share) return;
  const HostDelay delay{demoting_host, kExpiredDelay};
  AddSamples(query, *service,
             service->HasOneDemotingHost() ? std::nullopt : std::optional(kExpiredDelay),
             std::span(&delay, 1));
}

void LoadShedder::AddSamples(const Query& query, Service& service,
                             std::optional<Duration> lead_delay,
                             std::span<const HostDelay> delays) {
  const ServiceId id(query.uid, query.service);
  service.sampled_running_count += (query.load.running_count - service.sampled_running_count) /
                                   kOverloadTuning.running_count_window;
  LeadLoad load = MeasureLoad(query.uid, service);
  load.feedback_delay = query.load.feedback_delay;
  load.running_count -=
      query.token ? 1 : 0;  // The count at its start did not include `query` either.
  DelaySample sample{.timeout = query.timeout, .rank_bound = query.rank.upper_bound / kRankScale};
  if (!delays.empty())
    sample.handler_time = std::ranges::max(delays, {}, &HostDelay::handler_time).handler_time;
  if (lead_delay) {
    // Many demotions count as a delay, so the threshold settles where the plans demote fewer.
    const double limit = kOverloadTuning.max_demoted_share;
    const double demoted_share = service.HasOneDemotingHost() ? 0 : service.demoted_share;
    sample.delay = std::max(
        *lead_delay, Scale(service.controller.GetTimeout(), (demoted_share - limit) / (1 - limit)));
    AddLeadSample(id, service, sample, load);
  }

  // Without a second host to compare, a busy lead's own queue would make each host look late.
  const auto slowest = std::ranges::max_element(delays, {}, &HostDelay::delay);
  if (delays.size() == 1 && service.controller.HasQueue() &&
      std::max(load.running_count, load.sampled_running_count) >=
          kOverloadTuning.busy_running_count) {
    return;
  }
  for (const HostDelay& delay : delays) {
    const ThresholdScope scope{query.uid, query.service, HostRole::kParticipant, delay.host};
    const OverloadController* known = table_.Find(scope);
    const bool is_suspect = &delay == &*slowest && delay.host != services_.options.host &&
                            delay.delay > Scale(query.timeout, kOverloadTuning.start_queueing);
    if (known == nullptr && !is_suspect) continue;
    OverloadController controller =
        known != nullptr ? *known
                         : OverloadController::CopyBaseline(service.controller, services_.now);
    sample.delay = delay.delay;
    controller.AddSample(services_.now, sample, load);
    table_.Publish(scope, controller);
  }
}

}  // namespace coflow
