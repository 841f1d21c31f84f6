// Asks a joiner's seeds again from time to time, through the node's own socket. Groups of hosts
// that have started apart, or have been cut off for long, find each other in that way, and a joiner
// learns that its address has changed.
#pragma once

#include <deque>
#include <random>

#include "net/link.h"
#include "net/seed_query.h"

namespace coflow {

class SeedMonitor {
 public:
  // With `is_seed`, the first queries are frequent, because the other seeds may be starting too.
  // `boot_id` must be random, and used for nothing else. `address` is the published one.
  SeedMonitor(std::shared_ptr<SeedAddresses> seeds, const Keyring& keyring, BootId boot_id,
              bool is_seed, std::string_view address, Time now);

  void SetKeyring(const Keyring& keyring) { sealer_.SetKey(*keyring.FindKey(keyring.active_id)); }
  void SetOwnAddress(std::string_view address);
  [[nodiscard]] Time GetPollTime() const { return poll_time_; }
  // Call at GetPollTime. The hosts of a large cluster each ask less often. `datagram_count` is the
  // number of datagrams that the node has received.
  void Poll(Time now, Link& link, size_t host_count, uint64_t datagram_count);
  // Absent unless `datagram` is the first response to a recent request.
  std::optional<SeedResponse> HandleResponse(const ReceivedDatagram& datagram);
  // As of the last Poll: the published address has left this machine, or no host reaches it.
  [[nodiscard]] bool IsOwnAddressInDoubt() const { return is_own_address_in_doubt_; }

 private:
  struct PendingRequest {
    uint64_t nonce = 0;
    SocketAddress address;
    Time expiry;
  };

  void SendRequests(Time now, Link& link, size_t max_count);

  std::shared_ptr<SeedAddresses> seeds_;
  EnvelopeSealer sealer_;
  std::mt19937_64 random_;
  std::deque<PendingRequest> pending_requests_;  // Oldest first.
  Duration poll_interval_;
  Time poll_time_;
  Time query_time_;
  std::optional<SocketAddress> local_address_;  // The published one, if this machine has had it.
  uint64_t datagram_count_ = 0;
  Time receive_time_;  // Of the last Poll that found a higher `datagram_count`.
  bool is_own_address_in_doubt_ = false;
};

}  // namespace coflow
