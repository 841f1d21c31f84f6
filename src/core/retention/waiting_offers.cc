#include "core/retention/waiting_offers.h"

#include "core/transfer/reassembly.h"

namespace coflow {

WaitingOffers::~WaitingOffers() {
  usage_.offer_count -= offers_.size();
  if (owner_count_ != nullptr) *owner_count_ -= offers_.size();
  for (const auto& [key, offer] : offers_) memory_.unreserved_bytes -= offer.bytes.size();
}

void WaitingOffers::SetOwner(size_t& owner_count, size_t max_owner_count) {
  owner_count += offers_.size();
  owner_count_ = &owner_count;
  max_owner_count_ = max_owner_count;
  // The senders repeat them.
  while (owner_count > max_owner_count && TakeOffer()) {
  }
}

void WaitingOffers::AddOffer(HostId sender, BootId sender_boot_id, const OfferFrame& frame,
                             bool keeps_payload) {
  if (usage_.offer_count >= options_.max_flow_count ||
      (owner_count_ != nullptr && *owner_count_ >= max_owner_count_)) {
    return;
  }
  const auto [entry, is_new] = offers_.try_emplace({frame.attempt.flow_id, sender});
  usage_.offer_count += is_new;
  if (owner_count_ != nullptr) *owner_count_ += is_new;
  WaitingOffer& offer = entry->second;
  offer.sender = sender;
  offer.sender_boot_id = sender_boot_id;
  offer.is_copied = frame.is_copied;
  if (!is_new && offer.attempt == frame.attempt) return;
  offer.attempt = frame.attempt;
  const Bytes bytes = keeps_payload && memory_.HasUnreservedRoom() ? frame.payload : Bytes();
  memory_.unreserved_bytes += bytes.size() - offer.bytes.size();
  offer.bytes.assign(bytes.begin(), bytes.end());
}

void WaitingOffers::AppendData(HostId sender, const DataFrame& frame) {
  const auto found = offers_.find({frame.flow_id, sender});
  if (found == offers_.end()) return;
  std::vector<std::byte>& bytes = found->second.bytes;
  if (bytes.empty() || frame.offset != bytes.size() || !memory_.HasUnreservedRoom() ||
      bytes.size() + frame.payload.size() >
          std::min(found->second.attempt.size, kMaxLoggedFlowBytes)) {
    return;
  }
  memory_.unreserved_bytes += frame.payload.size();
  bytes.insert(bytes.end(), frame.payload.begin(), frame.payload.end());
}

void WaitingOffers::ConfirmCopy(HostId sender, const Attempt& attempt) {
  const auto found = offers_.find({attempt.flow_id, sender});
  if (found != offers_.end() && found->second.attempt == attempt) found->second.is_copied = true;
}

void WaitingOffers::RevokeCopies(HostId sender) {
  for (auto& [key, offer] : offers_) offer.is_copied &= offer.sender != sender;
}

void WaitingOffers::RevokeCopy(HostId sender, FlowId flow_id) {
  const auto found = offers_.find({flow_id, sender});
  if (found != offers_.end()) found->second.is_copied = false;
}

std::optional<WaitingOffer> WaitingOffers::TakeOffer(Key key) {
  const auto next = offers_.lower_bound(key);
  if (next == offers_.end()) return std::nullopt;
  --usage_.offer_count;
  if (owner_count_ != nullptr) --*owner_count_;
  memory_.unreserved_bytes -= next->second.bytes.size();
  return std::move(offers_.extract(next).mapped());
}

}  // namespace coflow
