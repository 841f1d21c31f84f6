// Sends JoinRequests to the hosts behind a seed's address, from a socket of its own.
#pragma once

#include "net/address.h"
#include "net/keyring.h"
#include "wire/join_messages.h"

namespace coflow {

struct SeedQuery {
  std::vector<Endpoint> seeds;
  Keyring keyring;
  BootId boot_id = 0;  // Random, and used for nothing else: it selects the key of the requests.
  SocketAddress bind_address;
  JoinRequest request;  // Without its nonce.
  // Of all the addresses of `seeds`, this many random ones are asked.
  size_t max_address_count = 1;
  Duration timeout{};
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
  std::vector<SeedResponse> responses;
  std::optional<SocketAddress> refusing_address;  // Its host has another key.
  // "host:port" of a seed that is this query's own socket.
  std::optional<std::string> own_address;
};

// Blocks on the resolver, and then until `timeout`. With `request.needs_id` it ends at the first
// response, and sooner if this host is a seed itself. Fails if no name resolves.
Result<SeedQueryResult> QuerySeeds(const SeedQuery& query);

}  // namespace coflow
