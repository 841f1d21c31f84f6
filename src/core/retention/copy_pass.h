// One pass over the copies that this host holds for a receiver, which offers them to other hosts
// with a bounded number of offers in progress.
#pragma once

#include "core/retention/copy_sender.h"
#include "core/retention/copy_store.h"

namespace coflow {

class CopyPass {
 public:
  struct Copy {
    CoflowKey key = 0;
    CopyOfferFrame offer;
  };

  CopyPass(CopyStore& copies, CopySender& copy_sender, HostId receiver)
      : copies_(copies), copy_sender_(copy_sender), receiver_(receiver) {}

  // Returns to the first copy. The offers in progress continue.
  void Restart() {
    position_.emplace();
    addition_count_ = copies_.CountAdditions(receiver_);
  }
  // Returns nothing after the last intact copy, and while the pass has to wait for a result.
  std::optional<Copy> TakeNextCopy();
  void OfferCopy(HostId destination, const Copy& copy, IfUnreachable if_unreachable);
  // Returns false if the result is not that of an offer of this pass.
  bool FinishOffer(HostId destination, const CopyResultFrame& frame);
  void CancelOffers(HostId destination);

  [[nodiscard]] bool IsFinished() const { return !position_ && offers_.empty(); }
  // Whether this host has gained a copy since the pass began.
  [[nodiscard]] bool IsOutdated() const {
    return addition_count_ != copies_.CountAdditions(receiver_);
  }
  // Whether a copy that the pass skips may yet prove intact.
  [[nodiscard]] bool HasSuspects() const;

 private:
  CopyStore& copies_;
  CopySender& copy_sender_;
  HostId receiver_;
  uint64_t addition_count_ = 0;
  std::optional<CopyStore::Position> position_;
  absl::btree_set<std::tuple<CoflowKey, FlowId, HostId>> offers_;
};

}  // namespace coflow
