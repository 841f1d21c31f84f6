#include "core/port/load_shedder.h"

namespace coflow {
namespace {

constexpr size_t kMaxLedServiceCount = 4096;
// Shedding prevents the expiries that renew this time, so it must span several of a lead's queries.
constexpr Duration kFollowTime = 3s;
// The peaks of a Service fall to 1/e in this time.
constexpr std::chrono::duration<double> kPeakDecayTime = 3s;
// Smaller counts are too noisy to give the share of the offered queries that can be on time.
constexpr double kMinPeakOnTimeCount = 8;
// Without such a peak, this many offered queries still show a surge, down to that share.
constexpr double kMinSurgeCount = 16;
constexpr double kMinSurgeShare = 0.15;
// Stored coflows are stalled if the running ones need this many timeouts at the best recent rate,
// and none has ended for that share of a timeout.
constexpr double kStalledBacklog = 3;
constexpr double kStalledTimeoutShare = 0.15;
// After this many expiries of demoted queries in a row, every demoted miss is one.
constexpr uint64_t kCollapseExpiryCount = 3;
// So many running queries are no sign of a backlog, however low the rate is.
constexpr double kUncountedQueryCount = 1;
// Its senders send their first datagrams unasked, so a demoted stored coflow costs much of what a
// complete one does.
constexpr uint32_t kStoredDemotionsPerExpiry = 3;

DemotionCause MakeCause(HostId host, PortSide side) {
  return {.host = host, .side = side, .bottleneck = Bottleneck::kUnplanned};
}

double ComputeDelayShare(const Query& query, const HostDelay& delay) {
  return delay.has_expired ? 1 : std::clamp(1.0 * delay.delay / query.timeout, 0.0, 1.0);
}

bool IsSlower(const HostDelay& left, const HostDelay& right) {
  return std::tie(left.has_expired, left.delay) > std::tie(right.has_expired, right.delay);
}

}  // namespace

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name) {
  return (ComputeChecksum(std::as_bytes(std::span(name))) + 2 * owner_uid) | 1;
}

Query DescribeStoredQuery(const CoflowSpec& spec) {
  return {.uid = spec.owner_uid,
          .rank = ComputeSheddingRank(spec),
          .timeout = spec.timeout,
          .demotions_per_expiry = kStoredDemotionsPerExpiry};
}

LoadShedder::Service& LoadShedder::GetService(const Query& query) {
  const std::pair key(query.uid, query.service);
  if (led_services_.size() >= kMaxLedServiceCount && !led_services_.contains(key)) {
    led_services_.clear();
  }
  Service& service = led_services_[key];
  const double rank_bound = query.rank.upper_bound / kRankScale;
  const Time previous_time = std::exchange(service.query_time, services_.now);
  if (previous_time == Time::min()) {
    service.max_rank_bound = rank_bound;
    return service;
  }
  const Duration elapsed = services_.now - previous_time;
  service.max_rank_bound = std::max(rank_bound, service.max_rank_bound - elapsed / kPeakDecayTime);
  const double decay =
      1 / (1 + 1.0 * elapsed / std::max(query.timeout, service.controller.GetTimeout()));
  service.peak_on_time_count =
      std::max(service.peak_on_time_count, service.on_time_count) / (1 + elapsed / kPeakDecayTime);
  service.offered_count *= decay;
  service.on_time_count *= decay;
  return service;
}

void LoadShedder::FollowOtherLeads(const Query& query, Service& service) const {
  const Time now = services_.now;
  if (service.sample_time >= service.follow_expiry) return;
  const OverloadController* newest = table_.Find(GetAnyLeadScope(GetLeadScope(query)));
  if (newest != nullptr && newest->IsShedding(now) &&
      now > service.sample_time + newest->GetTimeout() / 2 &&
      (!service.controller.IsShedding(now) ||
       newest->GetUpdateTime() > service.controller.GetUpdateTime())) {
    service.controller.SetState(newest->GetState(), newest->GetUpdateTime());
  }
}

std::optional<DemotionCause> LoadShedder::CheckQuery(Query& query) {
  Service& service = GetService(query);
  // The queries that have collected during a pause of this host are no surge.
  service.offered_count += std::clamp(1 - 1.0 * query.age / query.timeout, 0.0, 1.0);
  FollowOtherLeads(query, service);
  // A surge makes each of a disk's batches several times as long as the last, so the next sample of
  // a stored coflow would come after most of the backlog has formed.
  const auto running_count = static_cast<double>(service.token.use_count() - 1);
  if (query.service == kStoredService && services_.options.is_shedding_enabled &&
      service.on_time_count > 0 &&
      running_count > std::max(kMinSurgeCount, kStalledBacklog * service.peak_on_time_count) &&
      services_.now > service.sample_time + Scale(query.timeout, kStalledTimeoutShare)) {
    AddLeadSample(query, service, {.delay = query.timeout});
  }
  query.backlog_penalty = ComputeBacklogPenalty(query.uid, service);
  if (query.age < query.timeout) query.token = service.token;
  if (query.rank.value / kRankScale + query.backlog_penalty <=
      service.controller.GetThreshold(services_.now)) {
    return std::nullopt;
  }
  return MakeCause(services_.options.host, PortSide::kIngress);
}

double LoadShedder::ComputeBacklogPenalty(uint32_t uid, const Service& service) const {
  if (!HasThresholds()) return 0;
  // By Little's law, this is the share of the timeout that the running queries take.
  const auto running_count = static_cast<double>(service.token.use_count() - 1);
  // Without a usable peak, only the queries of a surge count.
  const double backlog = service.peak_on_time_count >= kMinPeakOnTimeCount
                             ? (running_count - kUncountedQueryCount) / service.peak_on_time_count
                             : (running_count - kMinSurgeCount) / kMinPeakOnTimeCount;
  return service.controller.ComputeBacklogPenalty(backlog, table_.GetShares().ComputeShare(uid));
}

bool LoadShedder::ExceedsThreshold(const ThresholdScope& scope, double rank) const {
  const OverloadController* controller = table_.Find(scope);
  return controller != nullptr && rank > controller->GetThreshold(services_.now);
}

std::optional<DemotionCause> LoadShedder::CheckHost(const Query& query, HostId host) const {
  if (!ExceedsThreshold({query.uid, query.service, HostRole::kParticipant, host},
                        query.rank.value / kRankScale + query.backlog_penalty)) {
    return std::nullopt;
  }
  return MakeCause(host, PortSide::kEgress);
}

std::vector<HostThreshold> LoadShedder::ListStoredThresholds(uint32_t uid) const {
  const auto service = led_services_.find(std::pair(uid, kStoredService));
  if (!HasThresholds() || service == led_services_.end()) return {};
  const double penalty = ComputeBacklogPenalty(uid, service->second);
  absl::btree_map<HostId, int32_t> thresholds;
  const auto add_threshold = [&](HostId host, const OverloadController& controller) {
    if (!controller.IsShedding(services_.now)) return;
    const auto threshold =
        static_cast<int32_t>((controller.GetThreshold(services_.now) - penalty) * kRankScale);
    int32_t& lowest = thresholds.try_emplace(host, threshold).first->second;
    lowest = std::min(lowest, threshold);
  };
  add_threshold(services_.options.host, service->second.controller);
  table_.VisitHosts({uid, kStoredService, HostRole::kParticipant}, add_threshold);
  std::vector<HostThreshold> list;
  list.reserve(thresholds.size());
  for (const auto& [host, threshold] : thresholds) list.push_back({host, threshold});
  return list;
}

void LoadShedder::AddSample(OverloadController& controller, const Query& query,
                            const Service& service, const HostDelay& delay) {
  SampleContext context{.max_rank_bound = service.max_rank_bound,
                        .user_share = table_.GetShares().ComputeShare(query.uid)};
  if (service.peak_on_time_count >= kMinPeakOnTimeCount) {
    context.supported_share = service.peak_on_time_count / std::max(service.offered_count, 1.0);
  } else if (service.offered_count >= kMinSurgeCount) {
    context.supported_share = std::max(kMinPeakOnTimeCount / service.offered_count, kMinSurgeShare);
  }
  controller.AddSample(services_.now,
                       {.delay = ComputeDelayShare(query, delay),
                        .has_expired = delay.has_expired,
                        .timeout = query.timeout,
                        .rank_bound = query.rank.upper_bound / kRankScale},
                       context);
}

void LoadShedder::AddLeadSample(const Query& query, Service& service, const HostDelay& delay) {
  const Time now = services_.now;
  OverloadController& controller = service.controller;
  // On noisy machines most queries are delayed, so only an expiry shows that the overload of
  // another lead is this one's too.
  if (delay.has_expired) service.follow_expiry = now + kFollowTime;
  FollowOtherLeads(query, service);
  service.sample_time = now;
  const bool was_shedding = controller.IsShedding(now);
  AddSample(controller, query, service, delay);
  if (!was_shedding && !controller.IsShedding(now)) return;
  const ThresholdScope scope = GetLeadScope(query);
  // A lead with many queries may be the only bottleneck, so other leads must not follow it.
  const bool has_many_queries = service.peak_on_time_count >= kMinPeakOnTimeCount;
  table_.Publish(has_many_queries ? scope : GetAnyLeadScope(scope), controller);
}

void LoadShedder::AddHostSample(const Query& query, const Service& service, const HostDelay& delay,
                                bool may_create) {
  const ThresholdScope scope{query.uid, query.service, HostRole::kParticipant, delay.host};
  const OverloadController* known = table_.Find(scope);
  if (known == nullptr && !(may_create && delay.has_expired)) return;
  OverloadController controller =
      known != nullptr ? *known
                       : OverloadController::CopyBaseline(service.controller, services_.now);
  AddSample(controller, query, service, delay);
  table_.Publish(scope, controller);
}

void LoadShedder::RecordDelays(const Query& query, std::span<const HostDelay> delays) {
  if (delays.empty() || query.age >= query.timeout || !services_.options.is_shedding_enabled)
    return;
  Service& service = GetService(query);
  const HostDelay slowest = *std::ranges::min_element(delays, IsSlower);
  if (!slowest.has_expired) {
    service.demotion_count = 0;
    ++service.on_time_count;
  }
  // The lead's own sample is that of the second slowest host, which no single host can raise.
  std::optional<HostDelay> second;
  for (const HostDelay& delay : delays) {
    if (delay.host != slowest.host && (!second || IsSlower(delay, *second))) second = delay;
  }
  if (!second) {
    const HostDelay previous = std::exchange(service.last_single_host, slowest);
    const bool is_shared = previous.has_expired && previous.host != slowest.host;
    second = {.delay = slowest.delay, .has_expired = slowest.has_expired && is_shared};
  }
  AddLeadSample(query, service, slowest.host == services_.options.host ? slowest : *second);

  // A lead with few stored coflows cannot start shedding by itself, but their hosts can.
  const bool needs_host = query.service == kStoredService &&
                          service.offered_count < kMinPeakOnTimeCount &&
                          !service.controller.IsShedding(services_.now);
  const bool may_create =
      (!second->has_expired || needs_host) && slowest.host != services_.options.host;
  AddHostSample(query, service, slowest, may_create);
  if (!HasThresholds()) return;
  for (const HostDelay& delay : delays) {
    if (delay.host != slowest.host) AddHostSample(query, service, delay, /*may_create=*/false);
  }
}

void LoadShedder::RecordDemotedMiss(const Query& query, HostId demoting_host) {
  if (!services_.options.is_shedding_enabled) return;
  Service& service = GetService(query);
  const uint64_t count = ++service.demotion_count;
  if (count % query.demotions_per_expiry != 0 &&
      count < kCollapseExpiryCount * query.demotions_per_expiry)
    return;
  const HostDelay delay{demoting_host, query.timeout, /*has_expired=*/true};
  RecordDelays(query, std::span(&delay, 1));
}

}  // namespace coflow
