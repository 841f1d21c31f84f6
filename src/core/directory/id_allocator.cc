#include "core/directory/id_allocator.h"

#include "wire/join_messages.h"

namespace coflow {
namespace {

constexpr int kMaxIdAttemptCount = 256;
// By then the joiner has published its record.
constexpr Duration kOfferLifetime = 10s;

}  // namespace

bool IdAllocator::IsFree(HostId host, std::string_view address, uint64_t hash) const {
  const Membership& membership = *services_.options.membership;
  if (host == services_.options.host || membership.IsReserved(host)) return false;
  if (const auto offer = offers_.find(host); offer != offers_.end() &&
                                             offer->second.address_hash != hash &&
                                             services_.now < offer->second.expiry) {
    return false;
  }
  const StoredRecord* stored = store_.Find(host);
  const auto record = stored != nullptr ? DecodeHostRecord(stored->bytes) : std::nullopt;
  return !record || record->address == address;
}

std::optional<HostId> IdAllocator::OfferId(std::string_view address, uint64_t first_attempt) {
  const uint64_t hash = ComputeChecksum(std::as_bytes(std::span(address)));
  for (uint64_t index = 0; index < kMaxIdAttemptCount; ++index) {
    const HostId host = ComputeJoinerId(address, first_attempt + index);
    if (!IsFree(host, address, hash)) continue;
    offers_[host] = {hash, services_.now + kOfferLifetime};
    return host;
  }
  return std::nullopt;
}

}  // namespace coflow
