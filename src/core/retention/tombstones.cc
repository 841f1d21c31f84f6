#include "core/retention/tombstones.h"

namespace coflow {
namespace {

// In 8-byte words.
constexpr uint64_t kMaxExtensionCost = 1 << 20;
constexpr uint64_t kEntryCost = 32;

}  // namespace

void Tombstones::Add(CoflowKey key, Entry entry, Time expiry, Duration extension) {
  const uint64_t cost = kEntryCost + entry.fingerprints.size();
  if (extension > Duration::zero() && extension_cost_ + cost <= kMaxExtensionCost) {
    entry.extension_cost = cost;
    extension_cost_ += cost;
    expiry += extension;
  }
  std::ranges::sort(entry.fingerprints);
  context_.AppendRecord(
      MakeGroup(key, GroupKind::kTombstone),
      TombstoneRecord{entry.outcome, entry.was_whole, {context_.options.clock_id, expiry}},
      MemoryPayload::Copy(std::as_bytes(std::span(entry.fingerprints))));
  Insert(key, std::move(entry), expiry);
}

void Tombstones::Restore(CoflowKey key, const TombstoneRecord& record, const PayloadRef& payload) {
  Entry entry{record.outcome, record.was_whole};
  entry.fingerprints.resize(payload ? payload->GetSize() / sizeof(uint64_t) : 0);
  if (payload && !payload->Read(0, std::as_writable_bytes(std::span(entry.fingerprints)))) {
    entry = {record.outcome};
  }
  // Senders that were waiting for this host ask as soon as it is back.
  Insert(key, std::move(entry),
         std::max(context_.RestoreTime(record.expiry, context_.options.retry_period),
                  context_.now + 2 * context_.options.outcome_timeout));
}

void Tombstones::Insert(CoflowKey key, Entry&& entry, Time expiry) {
  if (!entries_.try_emplace(key, std::move(entry)).second) return;
  expiries_.emplace(expiry, key);
  timer_.SetIfEarlier(RoundUpToSecond(expiry));
}

void Tombstones::Expire() {
  for (; !expiries_.empty() && expiries_.top().first <= context_.now; expiries_.pop()) {
    extension_cost_ -= entries_.extract(expiries_.top().second).mapped().extension_cost;
    context_.store.Drop(MakeGroup(expiries_.top().second, GroupKind::kTombstone));
  }
  if (!expiries_.empty()) timer_.Set(RoundUpToSecond(expiries_.top().first));
}

const Tombstones::Entry* Tombstones::Find(CoflowKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

ReceiptFrame Tombstones::AnswerOffer(const Entry& entry, const OfferFrame& offer) {
  ReceiptFrame receipt{.key = offer.key,
                       .flow_id = offer.flow_id,
                       .checksum = offer.checksum,
                       .is_released = true,
                       .outcome = entry.outcome,
                       .time_left = kMaxTimeout};
  if (entry.was_whole && entry.outcome.IsSuccess()) {
    const uint64_t fingerprint = ComputeFingerprint(offer.flow_id, offer.checksum);
    receipt.verdict = std::ranges::binary_search(entry.fingerprints, fingerprint)
                          ? FlowVerdict::kConfirmed
                          : FlowVerdict::kConflict;
  }
  return receipt;
}

}  // namespace coflow
