#include "core/retention/copy_mirror.h"

namespace coflow {
namespace {

constexpr size_t kMaxMirrorOfferCount = 64;
constexpr Duration kMirrorRetryDelay = 1s;

}  // namespace

CopyMirror::LostReceiver::LostReceiver(CopyMirror& mirror, HostId receiver)
    : loss_time(mirror.services_.now),
      timer(mirror.services_.timers, [&mirror, receiver] { mirror.AdvancePass(receiver); }) {}

void CopyMirror::StartPass(LostReceiver& lost) {
  lost.position.emplace();
  lost.timer.SetIfEarlier(services_.now);
}

void CopyMirror::HandleSilence(HostId host) {
  for (auto& [receiver, lost] : lost_receivers_) {
    if (!lost.monitored_partners.contains(host)) continue;
    RemovePartner(lost, host);
    StartPass(lost);
  }
  if (const auto [entry, is_new] = lost_receivers_.try_emplace(host, *this, host); is_new)
    StartPass(entry->second);
}

void CopyMirror::CheckPartner(HostId host) {
  for (auto& [receiver, lost] : lost_receivers_) {
    if (lost.monitored_partners.contains(host)) StartPass(lost);
  }
}

void CopyMirror::HandleOffer(HostId partner, HostId receiver, CoflowKey key) {
  const auto [entry, is_new] = lost_receivers_.try_emplace(receiver, *this, receiver);
  LostReceiver& lost = entry->second;
  // The coflow may have another partner, which gets this copy too if `partner` fails.
  lost.partners.emplace(key, partner);
  if (lost.monitored_partners.insert(partner).second) monitor_.AddHost(partner);
  if (is_new) StartPass(lost);
}

void CopyMirror::RemovePartner(LostReceiver& lost, HostId partner) {
  absl::erase_if(lost.offers, [&](const auto& offer) {
    const auto [host, key, flow_id] = offer;
    if (host == partner) copy_sender_.CancelCopy(host, key, flow_id);
    return host == partner;
  });
  absl::erase_if(lost.partners, [&](const auto& entry) { return entry.second == partner; });
  if (lost.monitored_partners.erase(partner) > 0) monitor_.RemoveHost(partner);
}

void CopyMirror::HandleResult(HostId partner, HostId receiver, const CopyResultFrame& frame) {
  const auto found = lost_receivers_.find(receiver);
  if (found == lost_receivers_.end()) return;
  LostReceiver& lost = found->second;
  lost.offers.erase({partner, frame.key, frame.attempt.flow_id});
  if (frame.result != CopyResult::kRefused)
    return lost.timer.SetIfEarlier(services_.now + kSliceInterval);
  RemovePartner(lost, partner);
  lost.position.emplace();
  lost.timer.Set(services_.now + kMirrorRetryDelay);
}

HostId CopyMirror::FindPartner(HostId receiver, CoflowKey key) const {
  const auto lost = lost_receivers_.find(receiver);
  if (lost == lost_receivers_.end()) return kUnknownHost;
  const auto partner = lost->second.partners.find(key);
  return partner == lost->second.partners.end() ? kUnknownHost : partner->second;
}

size_t CopyMirror::CountUnmirroredCopies() const {
  const auto is_unconfirmed = [&](HostId host) { return monitor_.IsUnconfirmed(host); };
  size_t total_count = 0;
  for (const auto& [receiver, copy_count] : copies_.GetCopyCounts()) {
    if (!is_unconfirmed(receiver)) continue;
    const auto lost = lost_receivers_.find(receiver);
    if (lost == lost_receivers_.end() || lost->second.position || !lost->second.offers.empty() ||
        std::ranges::any_of(lost->second.monitored_partners, is_unconfirmed)) {
      total_count += copy_count;
    }
  }
  return total_count;
}

void CopyMirror::AdvancePass(HostId receiver) {
  LostReceiver& lost = lost_receivers_.at(receiver);
  const Time now = services_.now;
  const Duration loss_timeout = services_.options.host_loss_timeout;
  CopyStore::Position first_position;
  if (peers_.GetLastHeardTime(receiver) > lost.loss_time ||
      (now >= lost.loss_time + loss_timeout &&
       !copies_.TakeNextIdleCopy(receiver, first_position))) {
    while (!lost.monitored_partners.empty()) RemovePartner(lost, *lost.monitored_partners.begin());
    lost_receivers_.erase(receiver);
    return;
  }
  lost.timer.Set(now + (lost.position ? kMirrorRetryDelay : loss_timeout / 2));
  // The voters are known to have a store. A host that has never had a fact does not replace its
  // witnesses, so all three may be dead.
  std::vector<HostId> candidates;
  for (const WitnessLink& link : witnesses_.GetLinks()) {
    if (link.host != receiver && link.has_voted && link.silent_tick_count < WitnessTicks::kStall &&
        !lost_receivers_.contains(link.host)) {
      candidates.push_back(link.host);
    }
  }
  // A host that is still searching for its witness set has no voters. One without a store refuses.
  if (lost.position && candidates.empty()) {
    candidates = peers_.ChooseHosts(services_.random(), kWitnessCount + kSpareCount);
    std::erase_if(candidates, [&](HostId host) { return lost_receivers_.contains(host); });
  }
  while (lost.position && !candidates.empty() && lost.offers.size() < kMaxMirrorOfferCount) {
    const std::optional<CopyRecord> copy = copies_.TakeNextIdleCopy(receiver, *lost.position);
    if (!copy) return lost.position.reset();
    const CoflowKey key = lost.position->key;
    const HostId partner =
        lost.partners.emplace(key, candidates[services_.random() % candidates.size()])
            .first->second;
    if (lost.monitored_partners.insert(partner).second) monitor_.AddHost(partner);
    lost.offers.emplace(partner, key, copy->attempt.flow_id);
    copy_sender_.StartCopy(partner, key, {copy->spec, receiver, copy->attempt},
                           copies_.FindPayload(MakeCopyId(key, receiver, copy->attempt)),
                           IfUnreachable::kRefuse);
  }
}

}  // namespace coflow
