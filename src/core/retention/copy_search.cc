#include "core/retention/copy_search.h"

#include <fmt/format.h>

#include "core/retention/repair_tuning.h"

namespace coflow {

uint64_t ComputeMembershipDigest(const Membership& membership) {
  std::vector<HostId> hosts(membership.removed_hosts.begin(), membership.removed_hosts.end());
  for (size_t index = 0; index < membership.link_mbps.size(); ++index) {
    if (const auto host = static_cast<HostId>(index); membership.Contains(host))
      hosts.push_back(host);
  }
  std::ranges::sort(hosts);
  return ComputeChecksum(std::as_bytes(std::span(hosts))) | 1;
}

CopySearch::Request::Request(CopySearch& search, HostId host)
    : start_time(search.services_.now), retry(search.peers_, [&search, host] {
        search.transmitter_.Post(host, CopySearchFrame{search.search_id_});
      }) {}

CopySearch::CopySearch(NodeServices& services, Transmitter& transmitter, Peers& peers,
                       const PeerMonitor& holder_monitor, Inventory& inventory, Scrubber& scrubber)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      holder_monitor_(holder_monitor),
      inventory_(inventory),
      scrubber_(scrubber),
      timer_(services.timers, [this] { HandleTick(); }) {}

void CopySearch::HandleChange(const Holding& holding) {
  if (holding.NeedsCopies() && holding.manifest->CountAbsentFlows() > 0) {
    reported_loss_counts_.try_emplace(holding.key);
    // The change of another holding can have ended the search before this one was known.
    if (search_id_ == 0 && holding.manifest->CountFlows(FlowState::kLost) > 0) Start();
    return timer_.SetIfEarlier(services_.now + RepairTuning::kPollInterval);
  }
  if (reported_loss_counts_.erase(holding.key) == 0 || !reported_loss_counts_.empty()) return;
  search_id_ = 0;
  is_current_ = false;
  requests_.clear();
  unsearched_holders_.clear();
  timer_.Stop();
}

void CopySearch::Start() {
  // Spreads the requests, so that the responses of many hosts do not arrive together.
  constexpr Duration kIntervalPerHost = 125us;
  if (std::exchange(is_current_, true)) return;
  search_id_ = services_.random() | 1;
  requests_.clear();
  was_settled_ = false;
  const Membership& membership = *services_.options.membership;
  membership_digest_ = ComputeMembershipDigest(membership);
  for (size_t index = 0; index < membership.link_mbps.size(); ++index) {
    const auto host = static_cast<HostId>(index);
    if (host != services_.options.host && membership.Contains(host))
      AskHost(host, requests_.size() * kIntervalPerHost);
  }
}

void CopySearch::AskHost(HostId host, Duration delay) {
  was_settled_ = false;
  requests_.erase(host);
  requests_.try_emplace(host, *this, host)
      .first->second.retry.Start(host, delay, Urgency::kBackground);
  timer_.SetIfEarlier(services_.now + RepairTuning::kPollInterval);
}

void CopySearch::HandleAck(HostId peer, const CopySearchFrame& frame) {
  const auto request = requests_.find(peer);
  if (frame.search_id != search_id_ || request == requests_.end()) return;
  // A host that this one's cluster file omits can have a mirror. The request is repeated until the
  // files agree.
  if (frame.membership_digest != 0 && frame.membership_digest != membership_digest_) {
    request->second.has_other_cluster_file = true;
    return;
  }
  requests_.erase(request);
  unsearched_holders_.erase(peer);
  if (!requests_.empty()) return;
  was_settled_ = false;
  timer_.SetIfEarlier(services_.now);
}

void CopySearch::HandleIncarnation(HostId peer) {
  if (search_id_ == 0) return;
  // Before it lost its disk, a host that had not responded can have copied its flows to one that
  // had.
  const auto request = requests_.find(peer);
  if (request == requests_.end() ||
      services_.now < request->second.start_time + GetRepairDelay(services_) / 4)
    return AskHost(peer, 0s);
  Invalidate();
  Start();
}

void CopySearch::HandleMembership() {
  if (search_id_ == 0) return;
  Invalidate();
  Start();
  timer_.SetIfEarlier(services_.now);
}

bool CopySearch::IsSettled() const {
  return std::ranges::all_of(requests_, [&](const auto& entry) {
    return entry.second.has_other_cluster_file ||
           services_.now >=
               std::max(entry.second.start_time, peers_.GetLastHeardTime(entry.first)) +
                   services_.options.outcome_timeout;
  });
}

std::optional<HostId> CopySearch::FindPendingHost() const {
  if (!requests_.empty()) return requests_.begin()->first;
  const Membership& membership = *services_.options.membership;
  const auto holder = std::ranges::find_if(unsearched_holders_, [&](HostId host) {
    return host != kUnknownHost && !membership.Contains(host) && !membership.IsRemoved(host);
  });
  return holder == unsearched_holders_.end() ? std::nullopt : std::optional(*holder);
}

bool CopySearch::HasOtherClusterFile(HostId host) const {
  const auto request = requests_.find(host);
  return request != requests_.end() && request->second.has_other_cluster_file;
}

size_t CopySearch::CountSoughtFlows() const {
  size_t count = 0;
  if (requests_.empty()) return count;
  for (const auto& [key, reported_count] : reported_loss_counts_) {
    const Holding* holding = inventory_.FindHolding(key);
    if (holding == nullptr) continue;
    // A lead commits a success before any Send succeeds, and keeps it until its receivers have it.
    // Only this host's own facts are known to be complete.
    const bool is_unacknowledged = holding->spec.lead == services_.options.host &&
                                   holding->outcome.is_unknown && holding->outcome.is_lead_lost &&
                                   !inventory_.GetRecoveryMarker().IsSet();
    if (!is_unacknowledged) count += holding->manifest->CountFlows(FlowState::kLost);
  }
  return count;
}

void CopySearch::HandleTick() {
  if (!is_current_ && holder_monitor_.HasOverdueHost()) Start();
  const bool is_settled = search_id_ != 0 && IsSettled();
  const bool has_settled = is_settled && !was_settled_;
  was_settled_ = is_settled;
  size_t missing_count = 0;
  for (auto& [key, reported_count] : reported_loss_counts_) {
    const Holding* holding = inventory_.FindHolding(key);
    if (holding == nullptr) continue;
    missing_count += holding->manifest->CountFlows(FlowState::kMissing);
    size_t lost_count = holding->manifest->CountFlows(FlowState::kLost);
    if (has_settled && lost_count > 0) inventory_.NoteChange(key);
    lost_count -= scrubber_.CountUnconfirmedLosses(*holding);
    // A sender rightly drops its copy of a coflow that missed while this host was down.
    if (FindPendingHost() || lost_count <= reported_count || !holding->outcome.IsSuccess())
      continue;
    services_.metrics.flows_lost += lost_count - std::exchange(reported_count, lost_count);
    services_.environment.LogWarning(fmt::format(
        "{} flows of coflow {} are lost: no host has a copy", lost_count, holding->spec.id));
  }
  if (!requests_.empty() || (missing_count > 0 && !is_current_))
    timer_.SetIfEarlier(services_.now + RepairTuning::kPollInterval);
}

}  // namespace coflow
