#include "runtime/seed_monitor.h"

namespace coflow {
namespace {

constexpr Duration kFirstSeedInterval = std::chrono::milliseconds(50);
// A host with peers gets their heartbeats more often.
constexpr Duration kSeedPollInterval = std::chrono::seconds(5);
constexpr Duration kMinSeedInterval = std::chrono::seconds(10);
constexpr Duration kSeedIntervalPerHost = std::chrono::milliseconds(100);

}  // namespace

SeedMonitor::SeedMonitor(std::shared_ptr<SeedAddresses> seeds, const Keyring& keyring,
                         BootId boot_id, bool is_seed, std::string_view address, Time now)
    : seeds_(std::move(seeds)),
      sealer_(kUnknownHost, boot_id, *keyring.FindKey(keyring.active_id)),
      random_(boot_id),
      poll_interval_(is_seed ? kFirstSeedInterval : kSeedPollInterval),
      poll_time_(now + poll_interval_),
      query_time_(now),
      receive_time_(now) {
  SetOwnAddress(address);
}

void SeedMonitor::SetOwnAddress(std::string_view address) {
  local_address_ = ParseEndpoint(address).map(ParseNumericAddress).value_or(std::nullopt);
  if (local_address_ && !IsLocalAddress(*local_address_)) local_address_.reset();
  is_own_address_in_doubt_ = false;
}

void SeedMonitor::Poll(Time now, Link& link, size_t host_count, uint64_t datagram_count) {
  if (std::exchange(datagram_count_, datagram_count) != datagram_count) receive_time_ = now;
  is_own_address_in_doubt_ = now >= receive_time_ + kSeedPollInterval ||
                             (local_address_ && !IsLocalAddress(*local_address_));
  const Duration query_interval =
      std::max(kMinSeedInterval, static_cast<int64_t>(host_count) * kSeedIntervalPerHost);
  if (poll_interval_ < kSeedPollInterval) {
    SendRequests(now, link, kMaxAskedSeedCount);
  } else if (is_own_address_in_doubt_) {
    SendRequests(now, link, kFirstRoundSeedCount);
  } else if (now >= query_time_ + query_interval) {
    SendRequests(now, link, 1);
  }
  poll_interval_ = std::min(2 * poll_interval_, kSeedPollInterval);
  poll_time_ = now + poll_interval_;
}

void SeedMonitor::SendRequests(Time now, Link& link, size_t max_count) {
  query_time_ = now;
  while (!pending_requests_.empty() && pending_requests_.front().expiry <= now)
    pending_requests_.pop_front();
  std::vector<SeedAddress> seeds = seeds_->ListAddresses();
  std::ranges::shuffle(seeds, random_);
  seeds.resize(std::min(seeds.size(), max_count));
  for (const SeedAddress& seed : seeds) {
    pending_requests_.push_back({random_(), seed.address, now + kJoinTimeout});
    link.SendSealedDatagram(seed.address,
                            SealJoinRequest(sealer_, {.nonce = pending_requests_.back().nonce}));
  }
  seeds_->Refresh();
}

std::optional<SeedResponse> SeedMonitor::HandleResponse(const ReceivedDatagram& datagram) {
  std::optional<JoinResponse> response = DecodeJoinMessage<JoinResponse>(datagram.plaintext);
  if (!response) return std::nullopt;
  const auto request =
      std::ranges::find(pending_requests_, response->nonce, &PendingRequest::nonce);
  if (request == pending_requests_.end() || request->expiry <= datagram.arrival)
    return std::nullopt;
  const SocketAddress address = request->address;
  pending_requests_.erase(request);
  return SeedResponse{datagram.peer, datagram.boot_id, address, std::move(*response)};
}

}  // namespace coflow
