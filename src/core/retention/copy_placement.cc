#include "core/retention/copy_placement.h"

#include "core/hash_order.h"

namespace coflow {

bool CopyPlacement::IsRuleActive() const {
  const bool was_waived = std::exchange(is_waived_, !HasOtherRack());
  if (was_waived && !is_waived_) ++version_;
  return !is_waived_;
}

uint64_t CopyPlacement::GetVersion() const {
  if (is_waived_) std::ignore = IsRuleActive();
  return version_;
}

bool CopyPlacement::IsWaivedForSilence() const {
  return is_waived_ && std::ranges::any_of(witnesses_.GetLinks(), [&](const WitnessLink& link) {
           return IsOtherRackVoter(link);
         });
}

bool CopyPlacement::IsOtherRackVoter(const WitnessLink& link) const {
  return services_.options.membership->Contains(link.host) && !IsInOwnRack(link.host) &&
         !link.is_draining && (link.has_voted || IsVoter(witnesses_.GetWitnessSet(), link.host));
}

bool CopyPlacement::HasOtherRack() const {
  const Membership& membership = *services_.options.membership;
  // Until the voters are known, every listed host may be one.
  if (witnesses_.GetState() == CoordinatorState::kSearching) {
    const HashOrder order(membership, services_.options.host);
    return order.VisitHosts(1, [&](HostId host) { return IsInOwnRack(host); }) <
           order.GetEndOffset();
  }
  return std::ranges::any_of(witnesses_.GetLinks(), [&](const WitnessLink& link) {
    return IsOtherRackVoter(link) && link.silent_tick_count < WitnessTicks::kLoss;
  });
}

bool CopyPlacement::DependsOnOneRack() const {
  const FailureDomains& domains = services_.options.membership->domains;
  return HoldsForEitherSide(witnesses_.GetWitnessSet(), [&](const Voters& voters) {
    const std::vector<HostId> hosts = ListVoters(voters);
    return std::ranges::any_of(hosts, [&](HostId lost_host) {
      const auto survives = [&](HostId host) { return !domains.ShareRack(host, lost_host); };
      const bool has_shared_rack =
          IsInOwnRack(lost_host) || std::ranges::count_if(hosts, std::not_fn(survives)) > 1;
      return has_shared_rack && !(HasQuorum(Quorum::kRead, voters.witnesses, survives) &&
                                  HasQuorum(Quorum::kRead, hosts, survives));
    });
  });
}

}  // namespace coflow
