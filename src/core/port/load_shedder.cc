#include "core/port/load_shedder.h"

#include "core/port/overload_tuning.h"

namespace coflow {
namespace {

constexpr size_t kMaxServiceCount = 4096;
constexpr size_t kMaxEndedQueryCount = 1024;
// A coflow that involves a twentieth of the late hosts almost always involves one of this many.
constexpr size_t kMaxLateHostCount = 64;
// A demotion is no longer recent once its weight in `demoted_share` has decayed to this.
constexpr double kForgottenDemotionCount = 0.1;

DemotionCause MakeCause(HostId host, PortSide side) {
  return {.host = host, .side = side, .bottleneck = Bottleneck::kUnplanned};
}

// A full table starts again.
template <typename Map>
typename Map::mapped_type& FindOrCreate(Map& map, const typename Map::key_type& key) {
  if (map.size() >= kMaxServiceCount && !map.contains(key)) map.clear();
  return map[key];
}

// Near their capacity, equal hosts have very unequal queues, but all of them have some. So the
// faster half of the hosts bounds the delay that an overload of the whole service can explain. A
// minority of slow hosts does not move it.
template <typename Projection>
Duration BoundCommonDelay(std::span<const HostDelay> delays, Projection get_delay) {
  std::vector<Duration> sorted(delays.size());
  std::ranges::transform(delays, sorted.begin(), get_delay);
  const auto median = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, median);
  const Duration min_delay = *std::min_element(sorted.begin(), median + 1);
  return min_delay + Scale(*median - min_delay, kOverloadTuning.tail_factor);
}

// Whether the hosts' part of a delay is well above what `controller` would keep.
bool AreHostsLate(const OverloadController& controller, Duration remote_delay, Duration timeout) {
  return remote_delay >
         controller.GetBaseline() + Scale(timeout, 2 * kOverloadTuning.target_queueing);
}

}  // namespace

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name) {
  return (ComputeChecksum(std::as_bytes(std::span(name))) + 2 * owner_uid) | 1;
}

double Query::FindHostThreshold(HostId host) const {
  const auto found = std::ranges::lower_bound(host_thresholds, host, {}, &HostThreshold::host);
  return found != host_thresholds.end() && found->host == host ? found->threshold / kRankScale
                                                               : kNoThreshold;
}

std::optional<DemotionCause> Query::CheckHost(HostId host) const {
  if (rank.value / kRankScale <= FindHostThreshold(host)) return std::nullopt;
  return MakeCause(host, PortSide::kEgress);
}

void LoadShedder::Service::RemoveHandledQueries(Time now) {
  while (!ended_queries.empty() && (ended_queries.front().end_time <= now - callback_delay ||
                                    ended_queries.size() > kMaxEndedQueryCount)) {
    sampled_running_count += (ended_queries.front().running_count - sampled_running_count) /
                             kOverloadTuning.prior_running_count;
    ended_queries.pop_front();
  }
}

void LoadShedder::Service::SetLateHosts(HostId lead, const HostDelay& lead_delay,
                                        std::span<const HostDelay> delays) {
  late_hosts.clear();
  if (lead_delay.lead_time > lead_delay.GetRemoteDelay()) late_hosts.push_back(lead);
  for (const HostDelay& delay : delays.first(std::min(delays.size(), kMaxLateHostCount)))
    late_hosts.push_back(delay.host);
}

const LoadShedder::Service* LoadShedder::FindService(ServiceId id) const {
  const auto found = led_services_.find(id);
  return found != led_services_.end() ? &found->second : nullptr;
}

LeadLoad LoadShedder::MeasureLoad(uint32_t uid, const Service& service) const {
  return {.max_rank_bound = service.max_rank.value,
          .user_share = table_.GetShares().ComputeShare(uid),
          .running_count = static_cast<double>(service.token.use_count() - 1 +
                                               std::ssize(service.ended_queries)),
          .sampled_running_count = service.sampled_running_count,
          .feedback_delay = services_.now - std::max(frame_time_, service.end_time),
          .baseline = service.controller.GetBaseline()};
}

const OverloadController* LoadShedder::FindSharedController(ServiceId id,
                                                            const Service& service) const {
  const Time now = services_.now;
  const OverloadController& own = service.controller;
  if (own.IsShedding(now) &&
      now < own.GetUpdateTime() + Scale(own.GetTimeUnit(), kOverloadTuning.max_own_sample_age)) {
    return nullptr;
  }
  const OverloadController* shared = table_.Find({id.first, id.second, HostRole::kLead});
  return shared != nullptr && shared->IsShedding(now) ? shared : nullptr;
}

const OverloadController& LoadShedder::GetLeadController(ServiceId id,
                                                         const Service& service) const {
  const OverloadController* shared = FindSharedController(id, service);
  // A lead that starts the shared controller leaves its first state there, which sheds little.
  const bool is_following = shared != nullptr && services_.now >= service.independence_expiry &&
                            (!service.controller.IsShedding(services_.now) ||
                             shared->GetUpdateTime() >= service.controller.GetUpdateTime());
  return is_following ? *shared : service.controller;
}

std::vector<HostThreshold> LoadShedder::ListHostThresholds(ServiceId id, Duration timeout,
                                                           const LeadLoad& load) const {
  std::vector<HostThreshold> thresholds;
  table_.VisitHosts({id.first, id.second, HostRole::kParticipant},
                    [&](HostId host, const OverloadController& controller) {
                      const double threshold =
                          controller.ComputeThreshold(services_.now, timeout, load);
                      if (threshold != kNoThreshold)
                        thresholds.push_back({host, static_cast<int32_t>(threshold * kRankScale)});
                    });
  return thresholds;
}

std::optional<DemotionCause> LoadShedder::CheckQuery(Query& query) {
  const ServiceId id(query.uid, query.service);
  Service& service = FindOrCreate(led_services_, id);
  service.max_rank.Add(services_.now, query.rank.upper_bound / kRankScale);
  service.callback_delay = std::clamp(query.callback_delay, Duration::zero(), query.timeout);
  service.RemoveHandledQueries(services_.now);
  query.start_time = services_.now - query.age;
  query.load = MeasureLoad(query.uid, service);
  if (service.planned_token.use_count() == 1) service.idle_time = services_.now;
  if (query.service == kStoredService) CheckStall(id, service, query);
  query.lead_threshold =
      GetLeadController(id, service).ComputeThreshold(services_.now, query.timeout, query.load);
  query.host_thresholds = ListHostThresholds(id, query.timeout, query.load);
  if (query.HasThresholds() || query.age < Scale(query.timeout, kOverloadTuning.max_counted_age))
    query.token = service.token;
  if (query.rank.value / kRankScale <= query.lead_threshold) return std::nullopt;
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
    AddLeadSample(id, service,
                  {.delay = stall_time,
                   .timeout = query.timeout,
                   .rank_bound = query.rank.upper_bound / kRankScale},
                  /*lead_time=*/{}, query.load);
  }
}

// A stored coflow has no replicas and no sample for each host, and many leads have few of them. So
// it must also pass the thresholds that the user's gathers have for a queue in the transport.
void LoadShedder::AppendStoredThresholds(const ThresholdScope& scope,
                                         const OverloadController& controller,
                                         std::vector<HostThreshold>& thresholds) const {
  const bool is_stored = scope.service == kStoredService;
  if (!is_stored && !controller.IsTransportQueue()) return;
  const Service* service = FindService({scope.uid, scope.service});
  const Service* stored = FindService({scope.uid, kStoredService});
  LeadLoad load = service != nullptr ? MeasureLoad(scope.uid, *service) : LeadLoad{};
  if (!is_stored) load.baseline = controller.GetBaseline();
  // The clients apply these to any timeout.
  const Duration stored_timeout = stored != nullptr ? stored->controller.GetTimeout() : Duration{};
  const Duration timeout =
      std::min<Duration>(std::max(controller.GetTimeUnit(), stored_timeout), kBulkTimeout);
  const double threshold = controller.ComputeThreshold(services_.now, timeout, load) -
                           (is_stored ? 0 : std::log(kOverloadTuning.stored_flow_cost));
  if (threshold == kNoThreshold) return;
  const auto append = [&](HostId host) {
    thresholds.push_back({host, static_cast<int32_t>(threshold * kRankScale)});
  };
  if (scope.role == HostRole::kParticipant) return append(scope.host);
  const HostId self = services_.options.host;
  const bool is_following =
      service == nullptr ||
      &GetLeadController({scope.uid, scope.service}, *service) != &service->controller;
  if (scope.host != (is_following ? kUnknownHost : self)) return;
  if (is_stored) return append(self);
  if (service != nullptr) std::ranges::for_each(service->late_hosts, append);
}

std::vector<HostThreshold> LoadShedder::ListStoredThresholds(uint32_t uid) const {
  std::vector<HostThreshold> thresholds;
  table_.VisitUser(uid, [&](const ThresholdScope& scope, const OverloadController& controller) {
    AppendStoredThresholds(scope, controller, thresholds);
  });
  std::ranges::sort(thresholds, {}, [](const HostThreshold& entry) {
    return std::pair(entry.host, entry.threshold);
  });
  const auto is_same_host = [](HostThreshold left, HostThreshold right) {
    return left.host == right.host;
  };
  thresholds.erase(std::unique(thresholds.begin(), thresholds.end(), is_same_host),
                   thresholds.end());
  return thresholds;
}

// A standing queue delays all queries that pass it, so a fast one shows that this lead's do not.
// An expired one was not fast, however short its timeout.
void LoadShedder::AddRemoteSample(ServiceId id, Service& service, const DelaySample& sample,
                                  const LeadLoad& load) {
  const Time now = services_.now;
  const OverloadController* followed = FindSharedController(id, service);
  if ((followed != nullptr ? *followed : service.controller).IsQueued(sample.delay)) {
    service.independence_expiry = Time::min();
  } else if (!sample.has_expired &&
             (followed == nullptr || followed->HasQueue() || now < service.independence_expiry)) {
    service.independence_expiry = now + kOverloadTuning.fast_sample_lifetime;
  }
  const ThresholdScope scope{id.first, id.second, HostRole::kLead};
  const OverloadController* shared =
      followed != nullptr ? followed : table_.FindRemoteEvidence(scope);
  if (shared == nullptr) return;
  OverloadController updated = *shared;
  if (followed != nullptr) {
    updated.AddSample(now, sample, load);
  } else {
    updated.ConfirmEvidence(now, sample, load);
  }
  table_.Publish(scope, updated);
}

void LoadShedder::AddLeadSample(ServiceId id, Service& service, const DelaySample& sample,
                                Duration lead_time, const LeadLoad& load) {
  const Time now = services_.now;
  // Other leads share no queue with this one's socket, port or caller.
  DelaySample remote = sample;
  remote.delay -= lead_time;
  AddRemoteSample(id, service, remote, load);
  OverloadController& own = service.controller;
  const bool was_shedding = own.IsShedding(now);
  own.AddSample(now, sample, load);
  if (was_shedding || own.IsShedding(now))
    table_.Publish({id.first, id.second, HostRole::kLead, services_.options.host}, own);
  // To a lead, a queue before its own socket looks like one at all of its hosts. So it shares only
  // the evidence, and the samples of other leads start the threshold or refute it.
  const ThresholdScope shared_scope{id.first, id.second, HostRole::kLead};
  if (!was_shedding && (own.IsShedding(now) || (sample.has_expired && own.HasLongQueue())) &&
      (lead_time <= remote.delay || AreHostsLate(own, remote.delay, own.GetTimeout())) &&
      !table_.IsCirculating(shared_scope)) {
    table_.Publish(shared_scope, own.CopyEvidence());
  }
}

LoadShedder::Service* LoadShedder::EndQuery(const Query& query) {
  const auto found = led_services_.find(ServiceId(query.uid, query.service));
  if (query.age >= query.timeout || found == led_services_.end() ||
      !services_.options.is_shedding_enabled) {
    return nullptr;
  }
  Service& service = found->second;
  service.ended_queries.push_back({services_.now, query.load.running_count});
  service.RemoveHandledQueries(services_.now);
  service.demoted_share /= 1 + (services_.now - std::exchange(service.end_time, services_.now)) /
                                   (query.timeout * kOverloadTuning.demoted_time_window);
  return &service;
}

void LoadShedder::RecordDelays(const Query& query, const std::optional<HostDelay>& lead_delay,
                               std::span<const HostDelay> delays) {
  Service* service = EndQuery(query);
  if (service == nullptr) return;
  service->demoted_share -= service->demoted_share / kOverloadTuning.count_window;
  // A plan serves the queries that it keeps without a queue, however many it demotes.
  const bool is_exception = service->IsMostlyDemoted() && !service->HasOneDemotingHost() &&
                            !service->controller.IsShedding(services_.now);
  AddSamples(query, *service, is_exception ? std::nullopt : lead_delay, delays);
}

// No single other host decides the lead's sample, unless the service has no second one. So a gather
// that calls only one is compared with the last that called another.
void LoadShedder::RecordGatherDelays(const Query& query, std::span<const HostDelay> delays) {
  const auto found = led_services_.find(ServiceId(query.uid, query.service));
  if (found == led_services_.end()) return;
  Service& service = found->second;
  auto& [last, previous] = service.slowest_delays;
  const HostDelay& slowest = *std::ranges::max_element(delays, {}, &HostDelay::delay);
  std::optional<HostDelay> second;
  for (const HostDelay& delay : delays) {
    const bool is_other_host = delay.host != slowest.host || delay.host == services_.options.host;
    if (&delay != &slowest && is_other_host && (!second || delay.delay > second->delay))
      second = delay;
  }
  if (last && last->host != slowest.host) previous = last;
  if (second || slowest.host == services_.options.host) previous = second.value_or(slowest);
  last = slowest;
  HostDelay lead_delay = previous && previous->delay < slowest.delay ? *previous : slowest;
  if (const Duration bound = BoundCommonDelay(delays, &HostDelay::delay);
      bound < lead_delay.delay) {
    const auto expired_count = std::ranges::count(delays, true, &HostDelay::has_expired);
    lead_delay = {.delay = bound,
                  .has_expired = 2 * expired_count > std::ssize(delays),
                  .handler_time = std::min(lead_delay.handler_time, bound)};
  }
  lead_delay.transport_delay = BoundCommonDelay(delays, [](const HostDelay& delay) {
    return delay.transport_delay.value_or(Duration::zero());
  });
  const Duration remote_bound = BoundCommonDelay(delays, &HostDelay::GetRemoteDelay);
  lead_delay.lead_time = std::max(lead_delay.delay - remote_bound, Duration::zero());
  if (query.lead_threshold != kNoThreshold || service.controller.IsQueued(lead_delay.delay))
    service.SetLateHosts(services_.options.host, lead_delay, delays);
  RecordDelays(query, lead_delay, delays);
}

void LoadShedder::RecordCall(const CallSample& call) {
  if (!services_.options.is_shedding_enabled) return;
  const Time now = services_.now;
  const ThresholdScope scope{call.uid, call.service, HostRole::kParticipant,
                             services_.options.host};
  const OverloadController* known = table_.Find(scope);
  CallLoadMonitor& monitor = FindOrCreate(served_services_, ServiceId(call.uid, call.service));
  if (const auto updated =
          monitor.AddCall(now, call, cpu_.GetLoadedTime(),
                          known != nullptr && known->IsShedding(now) ? known : nullptr)) {
    table_.Publish(scope, *updated);
  }
  // An expired call has no reply that could carry the threshold.
  if (call.time.has_expired) table_.SendUpdate(call.lead);
}

void LoadShedder::RecordDemotedMiss(const Query& query, HostId demoting_host,
                                    std::span<const HostDelay> delays) {
  Service* service = EndQuery(query);
  if (service == nullptr) return;
  const HostId self = services_.options.host;
  const double window = kOverloadTuning.count_window;
  const HostId last_host = std::exchange(service->demoting_host, demoting_host);
  if (demoting_host != self && service->demoted_share < kForgottenDemotionCount / window) {
    service->same_host_demotion_count = static_cast<uint64_t>(window);  // No other is recent.
  } else if (demoting_host != self && demoting_host == last_host) {
    ++service->same_host_demotion_count;
  } else {
    service->same_host_demotion_count = 0;
  }
  service->demoted_share += (1 - service->demoted_share) / window;
  const Duration remote_delay =
      delays.empty()
          ? Duration::zero()
          : std::min(query.timeout, BoundCommonDelay(delays, &HostDelay::GetRemoteDelay));
  // A plan that chooses few victims does better than shedding, unless the hosts are late too. And
  // once there is a threshold, it is cheaper to shed a query than to start it and then to demote
  // it.
  if (!service->IsMostlyDemoted() &&
      !AreHostsLate(service->controller, remote_delay, query.timeout) &&
      query.lead_threshold == kNoThreshold &&
      query.FindHostThreshold(demoting_host) == kNoThreshold) {
    return;
  }
  HostDelay delay{.host = demoting_host, .delay = query.timeout, .has_expired = true};
  if (query.service != kStoredService && demoting_host == self)
    delay.lead_time = query.timeout - remote_delay;
  if (!delays.empty()) {
    delay.transport_delay = query.timeout;
    service->SetLateHosts(self, delay, delays);
  }
  // No single other host decides the lead's sample.
  AddSamples(query, *service, service->HasOneDemotingHost() ? std::nullopt : std::optional(delay),
             std::span(&delay, 1));
}

void LoadShedder::AddSamples(const Query& query, Service& service,
                             const std::optional<HostDelay>& lead_delay,
                             std::span<const HostDelay> delays) {
  const ServiceId id(query.uid, query.service);
  LeadLoad load = MeasureLoad(query.uid, service);
  load.feedback_delay = query.load.feedback_delay;
  // The count at its start did not include `query` either.
  load.running_count -= (query.token ? 1 : 0) + (service.ended_queries.empty() ? 0 : 1);
  DelaySample sample{.timeout = query.timeout,
                     .rank_bound = query.rank.upper_bound / kRankScale,
                     .threshold = query.lead_threshold,
                     .total_time = services_.now - query.start_time};
  if (lead_delay) {
    sample.delay = lead_delay->delay;
    sample.has_expired = lead_delay->has_expired;
    sample.handler_time = lead_delay->handler_time;
    sample.transport_delay = lead_delay->transport_delay;
    AddLeadSample(id, service, sample, lead_delay->lead_time, load);
  }
  AddHostSamples(query, service, sample, load, delays);
  if (!delays.empty()) table_.SendUpdate(std::ranges::min(delays, {}, &HostDelay::delay).host);
}

// If every host of the query is late, as are this lead's other queries, the cause may be the lead,
// so no host answers for it. Each query makes at most one more host a suspect.
void LoadShedder::AddHostSamples(const Query& query, const Service& service, DelaySample sample,
                                 const LeadLoad& load, std::span<const HostDelay> delays) {
  Duration max_delay = Scale(query.timeout, kOverloadTuning.start_queueing);
  if (service.controller.HasQueue() && std::ranges::all_of(delays, [&](const HostDelay& delay) {
        return delay.delay > max_delay;
      })) {
    return;
  }
  const auto get_scope = [&](const HostDelay& delay) {
    return ThresholdScope{query.uid, query.service, HostRole::kParticipant, delay.host};
  };
  const auto add_sample = [&](OverloadController controller, const HostDelay& delay) {
    sample.delay = delay.GetRemoteDelay();
    sample.has_expired = delay.has_expired;
    sample.handler_time = delay.handler_time;
    sample.transport_delay = delay.transport_delay;
    sample.threshold = query.FindHostThreshold(delay.host);
    controller.AddSample(services_.now, sample, load);
    table_.Publish(get_scope(delay), controller);
  };
  const HostDelay* suspect = nullptr;
  for (const HostDelay& delay : delays) {
    if (const OverloadController* known = table_.Find(get_scope(delay))) {
      if (!table_.HasSpareCapacity(get_scope(delay), query.start_time)) add_sample(*known, delay);
    } else if (delay.delay > max_delay && delay.host != services_.options.host) {
      suspect = &delay;
      max_delay = delay.delay;
    }
  }
  if (suspect != nullptr)
    add_sample(OverloadController::CopyBaseline(service.controller, services_.now), *suspect);
}

}  // namespace coflow
