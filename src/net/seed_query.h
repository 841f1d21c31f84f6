// The first JoinRequests of a host, which precede its link: the responses have that link's
// settings.
#pragma once

#include "net/envelope.h"
#include "net/seed_addresses.h"
#include "wire/join_messages.h"

namespace coflow {

// For how long the response to a JoinRequest is awaited.
inline constexpr Duration kJoinTimeout = std::chrono::seconds(3);
// Of all the addresses of the seeds, this many random ones are asked first, and this many at most.
inline constexpr size_t kFirstRoundSeedCount = 8;
inline constexpr size_t kMaxAskedSeedCount = 512;

struct SeedQuery {
  std::shared_ptr<SeedAddresses> seeds;
  Keyring keyring;
  BootId boot_id = 0;  // Random, and used for nothing else: it selects the key of the requests.
  SocketAddress bind_address;
  std::string address;  // See JoinRequest.
};

struct SeedResponse {
  HostId seed = kUnknownHost;
  BootId boot_id = 0;
  SocketAddress address;
  JoinResponse message;
};

struct SeedQueryResult {
  SocketAddress bound_address;
  std::vector<SocketAddress> asked_addresses;
  std::optional<SeedResponse> response;
  std::optional<SocketAddress> refusing_address;  // Its host has another active key.
  std::optional<SeedAddress> own_seed;            // That is this query's own socket.
  std::string lookup_error;  // Empty unless the look-ups of all names have failed.
  int send_error = 0;        // The last `errno`.
};

// Blocks until the first response or kJoinTimeout, and less if this host is a seed itself.
Result<SeedQueryResult> QuerySeeds(const SeedQuery& query);

// `sealer` has the host id kUnknownHost. The result is empty if its counters are exhausted.
std::vector<std::byte> SealJoinRequest(EnvelopeSealer& sealer, const JoinRequest& request);

}  // namespace coflow
