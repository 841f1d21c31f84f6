#include "core/retention/copy_placement.h"

#include "core/hash_order.h"

namespace coflow {

bool CopyPlacement::HasOtherRack() const {
  const Membership& membership = *services_.options.membership;
  // Until the voters are known, every listed host may be one.
  if (witnesses_.GetState() == CoordinatorState::kSearching) {
    const HashOrder order(membership, services_.options.host);
    return order.VisitHosts(1, [&](HostId host) { return IsInOwnRack(host); }) <
           order.GetEndOffset();
  }
  return std::ranges::any_of(witnesses_.GetLinks(), [&](const WitnessLink& link) {
    return membership.Contains(link.host) && !IsInOwnRack(link.host) && !link.is_draining &&
           link.silent_tick_count < WitnessTicks::kLoss &&
           (link.has_voted || IsVoter(witnesses_.GetWitnessSet(), link.host));
  });
}

}  // namespace coflow
