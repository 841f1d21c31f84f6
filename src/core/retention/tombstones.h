// What a receiver remembers of a freed coflow, to answer late senders for the retry period.
#pragma once

#include <queue>

#include "core/context.h"
#include "core/peer/transmitter.h"

namespace coflow {

class Tombstones {
 public:
  struct Entry {
    Outcome outcome;
    bool was_whole = false;
    std::vector<uint64_t> fingerprints;  // Sorted.
    uint32_t extension_cost = 0;
  };

  explicit Tombstones(Context& context)
      : context_(context), timer_(context.timers, [this] { Expire(); }) {}

  // The entry stays for `extension` beyond `expiry`, unless too many others already do.
  void Add(CoflowKey key, Entry entry, Time expiry, Duration extension);
  void Restore(CoflowKey key, const TombstoneRecord& record, const PayloadRef& payload);
  [[nodiscard]] const Entry* Find(CoflowKey key) const;
  [[nodiscard]] static ReceiptFrame AnswerOffer(const Entry& entry, const OfferFrame& offer);
  [[nodiscard]] size_t GetCount() const { return entries_.size(); }

 private:
  using Expiry = std::pair<Time, CoflowKey>;

  void Insert(CoflowKey key, Entry&& entry, Time expiry);
  void Expire();

  Context& context_;
  absl::flat_hash_map<CoflowKey, Entry> entries_;
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;
  uint64_t extension_cost_ = 0;
  Timer timer_;
};

}  // namespace coflow
