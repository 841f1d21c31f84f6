#include "core/gather/replica_selector.h"

#include <bit>
#include <cmath>

namespace coflow {
namespace {

// A relay that has lost a request is avoided for its target for this long.
constexpr Duration kRelayLossLifetime = 10s;

// The least turn share of a host that is late by `delay`. It only orders the outliers.
double GetLeastShare(Duration delay) { return 1.0ns / delay; }

}  // namespace

uint32_t ReplicaSelector::TakeOffset(ServiceKey service, const ReplicaList& first_shard,
                                     bool has_given_hosts) {
  // Callers that alternate between sets of shards have a counter for each, and so have the later
  // phases of a query. Counters, and leads, start at different turns.
  const uint64_t hash = service + ComputeChecksum(std::as_bytes(std::span(first_shard)));
  std::optional<uint32_t>& turn = next_turns_[(hash + has_given_hosts) % next_turns_.size()];
  if (!turn) turn = services_.options.host + used_counter_count_++;
  return (*turn)++;
}

std::optional<Outlier> ReplicaSelector::FindHostOutlier(HostId host) const {
  const std::optional<Outlier> outlier = outliers_.Find({host});
  return outlier ? outlier : prober_.FindLateness(host);
}

ReplicaSelector::Standing ReplicaSelector::GetStanding(const SelectionTerms& terms, HostId host) {
  if (prober_.IsSilent(host)) return {GetLeastShare(Duration::max())};
  Standing standing{.progress = 1, .age = Duration::max()};
  for (const std::optional<Outlier>& outlier :
       {FindHostOutlier(host), outliers_.Find({host, terms.service})}) {
    if (!outlier) continue;
    const bool answers = outlier->delay != kNoAnswer;
    if (answers && (outlier->delay < terms.queue_time || outliers_.AreMostHostsLate())) continue;
    // Gathers that can recover from a late call try the host first.
    const double ramp = std::max(2 * outlier->GetProgress() - 1, 0.0);
    const double share = std::max(std::pow(ramp, terms.has_spare_time ? 2 : 8),
                                  GetLeastShare(answers ? outlier->delay : kMaxGatherTimeout));
    standing = {std::min(standing.turn_share, share),
                std::min(standing.progress, outlier->GetProgress()),
                std::min(standing.age, outlier->age)};
  }
  return standing;
}

// A minority of a service's hosts cannot take the load of all. The fault may also have moved on, so
// the outlier with the oldest evidence returns at once, unless that evidence is still being
// confirmed.
ReplicaSelector::Standings ReplicaSelector::ListStandings(const SelectionTerms& terms,
                                                          const ReplicaList& replicas) {
  Standings standings;
  for (const HostId host : replicas) standings.push_back(GetStanding(terms, host));
  while (terms.are_most_avoided &&
         2 * std::ranges::count(standings, 1.0, &Standing::turn_share) < std::ssize(standings)) {
    Standing& oldest = *std::ranges::max_element(standings, {}, [](const Standing& standing) {
      return standing.turn_share < 1 ? standing.age : Duration::min();
    });
    if (oldest.progress <= kOutlierConfirmationShare) break;
    oldest.turn_share = 1;
  }
  return standings;
}

bool ReplicaSelector::HasBetterReplica(const SelectionTerms& terms, const ReplicaList& replicas,
                                       HostId host, ReplicaSet excluded) {
  const auto is_candidate = [&](size_t index) {
    return (excluded >> index & 1) == 0 && replicas[index] != host;
  };
  bool has_candidate = false;
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (!is_candidate(index)) continue;
    if (!IsAvoided(terms, replicas[index])) return true;
    has_candidate = true;
  }
  if (!has_candidate) return false;
  const Standings standings = ListStandings(terms, replicas);
  double own_share = 0;
  double best_share = 0;
  for (size_t index = 0; index < standings.size(); ++index) {
    if (replicas[index] == host) own_share = standings[index].turn_share;
    if (is_candidate(index)) best_share = std::max(best_share, standings[index].turn_share);
  }
  return best_share >= std::min(2 * own_share, 1.0);
}

void ReplicaSelector::ProbeSkippedHost(HostId host) {
  const std::optional<Outlier> outlier = FindHostOutlier(host);
  if (!outlier) {
    if (prober_.IsAwaited(host) || peers_.HasShutDown(host))
      prober_.ProbeHost(host, /*are_others_timely=*/false);
    return;
  }
  if (outlier->GetProgress() <= kOutlierConfirmationShare ||
      peers_.GetLastPongTime(host) >= services_.now - outlier->lifetime / 8) {
    return;
  }
  // One Ping lets a late host confirm its entry, and the others would only slow it down. So their
  // probability rises with the entry's age, until the host's turns begin to return.
  const double ramp =
      (outlier->GetProgress() - kOutlierConfirmationShare) / (0.5 - kOutlierConfirmationShare);
  const double probability =
      ramp > 1
          ? 0
          : ramp * ramp *
                std::min(1.0, 1.0 * kGatherTuning.health.max_outlier_lifetime / outlier->lifetime);
  if (outlier->delay == kNoAnswer ||
      std::generate_canonical<double, 32>(services_.random) < probability) {
    prober_.ProbeHost(host, /*are_others_timely=*/true);
  }
}

std::optional<uint8_t> ReplicaSelector::Select(const SelectionTerms& terms,
                                               const ReplicaList& replicas, uint32_t offset,
                                               ReplicaSet excluded) {
  const size_t count = replicas.size();
  if (count == 1) return excluded == 0 ? std::optional<uint8_t>(0) : std::nullopt;
  const uint8_t first_index = offset % count;
  if ((excluded >> first_index & 1) == 0 && !IsAvoided(terms, replicas[first_index]))
    return first_index;
  const Standings standings = ListStandings(terms, replicas);
  double max_share = 0;
  for (size_t index = 0; index < count; ++index) {
    if ((excluded >> index & 1) == 0) max_share = std::max(max_share, standings[index].turn_share);
  }
  // The turns that a replica loses go to the others equally.
  const size_t shift = count > 2 ? offset / count % (count - 1) : 0;
  for (size_t step = 0; step < count; ++step) {
    const uint8_t index = (offset + (step == 0 ? 0 : 1 + (step - 1 + shift) % (count - 1))) % count;
    if ((excluded >> index & 1) != 0) continue;
    const double share = standings[index].turn_share;
    if (share == max_share ||
        std::generate_canonical<double, 32>(services_.random) * max_share < share) {
      return index;
    }
    ProbeSkippedHost(replicas[index]);
  }
  return std::nullopt;
}

std::optional<uint8_t> ReplicaSelector::SelectPreferred(const SelectionTerms& terms,
                                                        const ReplicaList& replicas,
                                                        uint32_t offset, ReplicaSet preferred) {
  ReplicaList hosts;
  std::array<uint8_t, kMaxReplicaCount> indexes{};
  for (; preferred != 0; preferred &= preferred - 1) {
    indexes[hosts.size()] = std::countr_zero(preferred);
    hosts.push_back(replicas[std::countr_zero(preferred)]);
  }
  if (hosts.empty()) return std::nullopt;
  size_t position = offset % hosts.size();
  if (!IsAvoided(terms, hosts[position])) return indexes[position];
  position = Select(terms, hosts, offset, /*excluded=*/0).value_or(position);
  if (std::generate_canonical<double, 32>(services_.random) <
      GetStanding(terms, hosts[position]).turn_share) {
    return indexes[position];
  }
  ProbeSkippedHost(hosts[position]);
  return std::nullopt;
}

bool ReplicaSelector::CheckReachable(HostId host) {
  if (prober_.IsSilent(host)) {
    ProbeSkippedHost(host);
    return false;
  }
  const PublishedHost* published = services_.published_hosts.Find(host);
  return published == nullptr || !published->is_stopping;
}

Duration ReplicaSelector::GetDelay(ServiceKey service, HostId host) const {
  return outliers_.FindRecentDelay({host}).value_or(kNoAnswer) +
         outliers_.FindRecentDelay({host, service}).value_or(kNoAnswer);
}

Duration ReplicaSelector::GetRelayPenalty(HostId host, const HostFilter& targets) {
  if (prober_.IsSilent(host)) return 4 * kRelayLossLifetime;
  const std::optional<Outlier> outlier = outliers_.Find({host});
  if (const std::optional<Duration> delay =
          outlier ? outlier->delay : outliers_.FindRecentDelay({host})) {
    return kRelayLossLifetime +
           (*delay == kNoAnswer ? 2 * kRelayLossLifetime : std::min(*delay, kRelayLossLifetime));
  }
  const auto found = relay_losses_.find(host);
  // A relay in another zone would add two crossings to the requests that stay in this one.
  const Duration zone_penalty(GetZoneDistances().IsInOtherZone(host) ? 1 : 0);
  if (found == relay_losses_.end() || (found->second.targets & targets).none()) return zone_penalty;
  return std::max(found->second.expiry - services_.now, zone_penalty);
}

void ReplicaSelector::RecordRelayLoss(HostId relay, HostId target) {
  RelayLosses& losses = relay_losses_[relay];
  if (losses.expiry < services_.now) losses.targets.reset();
  losses.expiry = services_.now + kRelayLossLifetime;
  losses.targets.set(target % losses.targets.size());
}

}  // namespace coflow
