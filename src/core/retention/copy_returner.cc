#include "core/retention/copy_returner.h"

#include "core/retention/copy_search.h"
#include "core/retention/repair_tuning.h"

namespace coflow {

void CopyReturner::HandleSearch(HostId receiver, const CopySearchFrame& frame) {
  Search& search = searches_.try_emplace(receiver, *this, receiver).first->second;
  if (std::exchange(search.id, frame.search_id) != frame.search_id) search.pass.Restart();
  if (!search.timer.IsSet()) search.timer.Set(services_.now);
}

void CopyReturner::HandleResult(HostId receiver, const CopyResultFrame& frame) {
  const auto found = searches_.find(receiver);
  if (found == searches_.end() || !found->second.pass.FinishOffer(receiver, frame)) return;
  Search& search = found->second;
  if (frame.result == CopyResult::kRefused) {
    search.pass.Restart();
    search.timer.Set(services_.now + RepairTuning::kPassBackoff);
  } else if (!search.timer.IsSet()) {
    search.timer.Set(services_.now);
  }
}

void CopyReturner::RepeatSearch(HostId receiver) {
  const auto found = searches_.find(receiver);
  if (found == searches_.end()) return;
  found->second.needs_repetition = true;
  found->second.timer.SetIfEarlier(services_.now + RepairTuning::kPollInterval);
}

void CopyReturner::AdvancePass(HostId receiver) {
  Search& search = searches_.at(receiver);
  if (!services_.options.membership->Contains(receiver)) {
    search.pass.CancelOffers(receiver);
    searches_.erase(receiver);
    return;
  }
  if (search.pass.IsFinished() && std::exchange(search.needs_repetition, false))
    search.pass.Restart();
  while (const auto copy = search.pass.TakeNextCopy())
    search.pass.OfferCopy(receiver, *copy, IfUnreachable::kWait);
  if (!search.pass.IsFinished()) return;
  if (search.needs_repetition) return search.timer.SetIfEarlier(services_.now);
  if (search.pass.HasSuspects() || copies_.GetTombstones().HasTombstones(receiver)) return;
  transmitter_.Post(receiver,
                    CopySearchFrame{search.id, /*is_ack=*/true,
                                    ComputeMembershipDigest(*services_.options.membership)});
}

}  // namespace coflow
