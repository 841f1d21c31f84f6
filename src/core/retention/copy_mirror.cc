#include "core/retention/copy_mirror.h"

#include "core/hash_order.h"
#include "core/retention/repair_tuning.h"

namespace coflow {

CopyMirror::LostReceiver::LostReceiver(CopyMirror& mirror, HostId receiver)
    : pass(mirror.copies_, mirror.copy_sender_, receiver),
      timer(mirror.services_.timers, [&mirror, receiver] { mirror.AdvancePass(receiver); }) {}

void CopyMirror::StartPass(LostReceiver& lost, Duration delay) {
  lost.pass.Restart();
  lost.is_handed_over = true;
  lost.has_single_rack_copy = false;
  lost.timer.Set(services_.now + delay);
}

void CopyMirror::HandleSilence(HostId host) {
  for (auto& [receiver, lost] : lost_receivers_) {
    if (!lost.monitored_partners.contains(host)) continue;
    RemovePartner(lost, host);
    StartPass(lost);
  }
  CheckReceiver(host);
}

void CopyMirror::CheckReceiver(HostId receiver) {
  if (!NeedsMirror(receiver)) return;
  if (const auto [entry, is_new] = lost_receivers_.try_emplace(receiver, *this, receiver); is_new)
    StartPass(entry->second);
}

void CopyMirror::RepeatPass(HostId receiver) {
  if (const auto lost = lost_receivers_.find(receiver); lost != lost_receivers_.end())
    StartPass(lost->second);
}

void CopyMirror::CheckPartner(HostId host) {
  for (auto& [receiver, lost] : lost_receivers_) {
    if (lost.monitored_partners.contains(host)) StartPass(lost);
  }
}

void CopyMirror::SetDraining(bool is_draining) {
  if (std::exchange(is_draining_, is_draining) == is_draining) return;
  for (auto& [receiver, lost] : lost_receivers_) StartPass(lost);
}

// The labels may have changed.
void CopyMirror::HandleMembership() {
  const NodeOptions& options = services_.options;
  for (auto& [receiver, lost] : lost_receivers_) {
    if (std::ranges::any_of(lost.monitored_partners, [&](HostId partner) {
          return options.membership->domains.ShareRack(options.host, partner);
        })) {
      StartPass(lost);
    }
  }
}

void CopyMirror::ConfirmReceivers() {
  monitor_.ConfirmHosts();
  // A receiver is monitored only once a copy is idle.
  for (const auto& [receiver, copy_count] : copies_.GetCopyCounts())
    peers_.RequestConfirmation(receiver);
}

void CopyMirror::MonitorPartner(LostReceiver& lost, HostId partner) {
  if (lost.monitored_partners.insert(partner).second) monitor_.AddHost(partner);
}

void CopyMirror::RemovePartner(LostReceiver& lost, HostId partner) {
  lost.pass.CancelOffers(partner);
  lost.refusing_hosts.insert(partner);
  if (lost.monitored_partners.erase(partner) > 0) monitor_.RemoveHost(partner);
}

void CopyMirror::HandleResult(HostId partner, HostId receiver, const CopyResultFrame& frame) {
  const auto found = lost_receivers_.find(receiver);
  if (found == lost_receivers_.end()) return;
  LostReceiver& lost = found->second;
  lost.pass.FinishOffer(partner, frame);
  if (frame.result == CopyResult::kStored)
    return lost.timer.SetIfEarlier(services_.now + kSliceInterval);
  RemovePartner(lost, partner);
  StartPass(lost, kSliceInterval);
}

bool CopyMirror::IsMirrored(const LostReceiver& lost) const {
  return lost.pass.IsFinished() && !lost.pass.IsOutdated() && !lost.pass.HasSuspects() &&
         std::ranges::none_of(lost.monitored_partners,
                              [&](HostId host) { return monitor_.IsUnconfirmed(host); });
}

bool CopyMirror::IsHandedOver(HostId receiver) const {
  const auto lost = lost_receivers_.find(receiver);
  return is_draining_ && lost != lost_receivers_.end() && IsMirrored(lost->second) &&
         lost->second.is_handed_over;
}

size_t CopyMirror::CountUnmirroredCopies() const {
  size_t total_count = 0;
  for (const auto& [receiver, copy_count] : copies_.GetCopyCounts()) {
    if (!monitor_.IsOverdue(receiver) && peers_.IsConfirmed(receiver) && !NeedsMirror(receiver))
      continue;
    if (services_.options.membership->IsRemoved(receiver) && witnesses_.IsOnlyStoringHost())
      continue;
    const auto lost = lost_receivers_.find(receiver);
    if (lost == lost_receivers_.end() || !IsMirrored(lost->second)) total_count += copy_count;
  }
  return total_count;
}

size_t CopyMirror::CountSingleRackCopies() const {
  size_t total_count = 0;
  for (const auto& [receiver, copy_count] : copies_.GetCopyCounts()) {
    const auto lost = lost_receivers_.find(receiver);
    if (lost != lost_receivers_.end() && lost->second.has_single_rack_copy)
      total_count += copy_count;
  }
  return total_count;
}

size_t CopyMirror::CountRequiredCopies(
    absl::FunctionRef<bool(HostId)> has_left_without_flows) const {
  size_t total_count = 0;
  for (const auto& [receiver, copy_count] : copies_.GetCopyCounts()) {
    // The facts of a removed receiver are erased whether or not it had flows. The removal ends the
    // copies' generation, which outlasts its entry in removed_host_ids.
    const bool is_obsolete = !services_.options.membership->IsRemoved(receiver) &&
                             has_left_without_flows(receiver) &&
                             copies_.IsFirstSetInCurrentGeneration(receiver);
    if (!is_obsolete && !IsHandedOver(receiver)) total_count += copy_count;
  }
  return total_count;
}

size_t CopyMirror::CountHandoverPartners(HostId receiver) const {
  const Membership& membership = *services_.options.membership;
  if (!membership.IsRemoved(receiver)) return 2;
  size_t host_count = 0;
  HashOrder(membership, services_.options.host).VisitHosts(1, [&](HostId /*host*/) {
    return ++host_count < 2;
  });
  return host_count == 1 ? 1 : 2;
}

bool CopyMirror::IsExcluded(HostId receiver, HostId partner) const {
  return partner == receiver || monitor_.IsSilent(partner) ||
         !services_.options.membership->Contains(partner) ||
         lost_receivers_.at(receiver).refusing_hosts.contains(partner);
}

bool CopyMirror::IsCandidate(HostId receiver, const WitnessLink& link) const {
  return link.has_voted && link.silent_tick_count < WitnessTicks::kStall &&
         !IsExcluded(receiver, link.host);
}

std::vector<HostId> CopyMirror::ListCandidates(HostId receiver) const {
  // The voters are known to have a store. A host that has never had a fact does not replace its
  // witnesses, so all three may be dead.
  std::vector<HostId> candidates;
  for (const WitnessLink& link : witnesses_.GetLinks()) {
    if (IsCandidate(receiver, link)) candidates.push_back(link.host);
  }
  if (candidates.size() >= (is_draining_ ? 2 : 1)) return candidates;
  // A host that is still searching for its witness set has no voters. One without a store refuses.
  for (const HostId host : peers_.ChooseHosts(services_.random(), kWitnessCount + kSpareCount)) {
    if (!IsExcluded(receiver, host) && std::ranges::count(candidates, host) == 0)
      candidates.push_back(host);
  }
  return candidates;
}

CopyPartners CopyMirror::ChoosePartners(const CopyId& id, std::span<const HostId> candidates,
                                        size_t min_count, bool is_handover) {
  const NodeOptions& options = services_.options;
  const size_t first_index = services_.random() % candidates.size();
  CopyPartners partners;
  for (const bool needs_new_rack : {true, false}) {
    if (partners.size() >= min_count) break;
    const auto add_partner = [&](HostId host) {
      const auto conflicts = [&](HostId other) {
        return needs_new_rack ? options.membership->domains.ShareRack(host, other) : host == other;
      };
      if (partners.size() < 2 && !IsExcluded(id.receiver, host) &&
          std::ranges::none_of(partners, conflicts) && (is_handover || !conflicts(options.host))) {
        partners.push_back(host);
      }
    };
    std::ranges::for_each(copies_.GetPartners(id), add_partner);
    for (size_t count = 0; count < candidates.size() && partners.size() < min_count; ++count)
      add_partner(candidates[(first_index + count) % candidates.size()]);
  }
  return partners;
}

void CopyMirror::AdvancePass(HostId receiver) {
  LostReceiver& lost = lost_receivers_.at(receiver);
  if (!NeedsMirror(receiver)) {
    while (!lost.monitored_partners.empty()) RemovePartner(lost, *lost.monitored_partners.begin());
    lost_receivers_.erase(receiver);
    return;
  }
  if (lost.pass.IsFinished() && lost.pass.IsOutdated()) StartPass(lost);
  const std::vector<HostId> candidates = ListCandidates(receiver);
  if (candidates.empty() && !lost.pass.IsFinished()) {
    lost.has_alternative = false;
    lost.refusing_hosts.clear();
    return StartPass(lost, RepairTuning::kPassBackoff);
  }
  const bool is_handover = is_draining_ && lost.has_alternative;
  const size_t partner_count = is_handover ? CountHandoverPartners(receiver) : 1;
  for (size_t count = 0; auto copy = lost.pass.TakeNextCopy(); ++count) {
    // Its receiver does not know it, so a partner would get another orphan at every outage.
    if (!is_draining_ && copies_.IsOrphaned(copy->key, receiver) &&
        !services_.options.membership->IsRemoved(receiver)) {
      if (count >= kSliceSize) return lost.timer.Set(services_.now + kSliceInterval);
      continue;
    }
    const CopyId id = MakeCopyId(copy->key, receiver, copy->offer.attempt);
    const CopyPartners partners = ChoosePartners(id, candidates, partner_count, is_handover);
    lost.has_single_rack_copy |= std::ranges::all_of(partners, [&](HostId partner) {
      return services_.options.membership->domains.ShareRack(services_.options.host, partner);
    });
    copy->offer.has_alternative = lost.has_alternative;
    copy->offer.is_handover = is_handover;
    copy->offer.receiver_state = copies_.ExportReceiverState(copy->key, receiver);
    // The former partner still has its copy, in case the new one refuses.
    CopyPartners known_partners = partners;
    for (const HostId partner : copies_.GetPartners(id)) {
      if (known_partners.size() < 2 && partner != partners.front() &&
          !IsExcluded(receiver, partner))
        known_partners.push_back(partner);
    }
    copies_.SetPartners(id, known_partners);
    lost.is_handed_over &= is_handover && partners.size() >= partner_count;
    for (const HostId partner : partners) {
      MonitorPartner(lost, partner);
      lost.pass.OfferCopy(partner, *copy, IfUnreachable::kRefuse);
    }
  }
  lost.timer.Set(services_.now + RepairTuning::kPassBackoff);
  if (!lost.pass.IsFinished()) return;
  lost.has_alternative = true;
  lost.refusing_hosts.clear();
  if (is_draining_ && !IsHandedOver(receiver)) return StartPass(lost, RepairTuning::kPassBackoff);
  RelocateCopies(receiver, lost);
}

void CopyMirror::RelocateCopies(HostId receiver, LostReceiver& lost) {
  const NodeOptions& options = services_.options;
  const auto is_in_other_rack = [&](const WitnessLink& link) {
    return IsCandidate(receiver, link) &&
           !options.membership->domains.ShareRack(options.host, link.host);
  };
  if (!lost.has_single_rack_copy || services_.now < lost.relocation_time ||
      std::ranges::none_of(witnesses_.GetLinks(), is_in_other_rack)) {
    return;
  }
  lost.relocation_backoff = std::min(
      std::max(2 * lost.relocation_backoff, RepairTuning::kPassBackoff), options.host_loss_timeout);
  lost.relocation_time = services_.now + lost.relocation_backoff;
  StartPass(lost);
}

}  // namespace coflow
