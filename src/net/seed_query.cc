#include "net/seed_query.h"

#include <poll.h>
#include <sodium.h>
#include <unistd.h>

#include <random>

#include "absl/cleanup/cleanup.h"
#include "base/error.h"

namespace coflow {
namespace {

constexpr Duration kFirstSeedRetryDelay = std::chrono::milliseconds(50);
// Seeds that start together do not answer each other, so they must not wait long.
constexpr Duration kOwnSeedTimeout = std::chrono::milliseconds(300);
// For how long such a seed waits for the names of the others.
constexpr Duration kOwnSeedLookupTimeout = std::chrono::seconds(1);
constexpr Duration kSeedLookupPollInterval = std::chrono::milliseconds(1);

bool IsWildcardAddress(const SocketAddress& address) {
  return address ==
         ParseBindAddress(address.GetFamily() == AF_INET6 ? "::" : "0.0.0.0", address.GetPort());
}

class SeedExchange {
 public:
  SeedExchange(const SeedQuery& query, int descriptor)
      : query_(query),
        descriptor_(descriptor),
        sealer_(kUnknownHost, query.boot_id, *query.keyring.FindKey(query.keyring.active_id)) {
    opener_.Configure(query.keyring, {}, /*first_joiner_id=*/0);
  }

  SeedQueryResult Run() {
    const Time start_time = Clock::now();
    Time send_time = start_time;
    Duration delay = kFirstSeedRetryDelay;
    for (bool is_resolving = true; !result_.response;) {
      const Time now = Clock::now();
      if (is_resolving) {
        is_resolving = query_.seeds->IsResolving();
        if (AddNewSeeds()) {
          send_time = now;
          delay = kFirstSeedRetryDelay;
          last_new_seed_time_ = now;
        }
      }
      if (!is_resolving && std::ranges::all_of(seeds_, &Seed::is_done)) break;
      Time deadline = start_time + kJoinTimeout;
      if (result_.own_seed) {
        deadline = std::min(
            deadline, std::max(last_new_seed_time_ + kOwnSeedTimeout,
                               is_resolving ? start_time + kOwnSeedLookupTimeout : start_time));
      }
      if (now >= send_time && now < deadline) {
        SendRequests();
        send_time = now + std::exchange(delay, delay * 3 / 2);
      }
      pollfd event{descriptor_, POLLIN};
      const Time wake_time =
          std::min({send_time, deadline, is_resolving ? now + kSeedLookupPollInterval : kNever});
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(wake_time - now);
      if (poll(&event, 1, std::max(static_cast<int>(wait.count()), 0)) > 0) ReceiveDatagram();
      if (now >= deadline) break;
    }
    for (const Seed& seed : seeds_) result_.asked_addresses.push_back(seed.address);
    return std::move(result_);
  }

 private:
  struct Seed : SeedAddress {
    bool is_done = false;
  };

  // Returns true if there are any.
  bool AddNewSeeds() {
    std::vector<SeedAddress> addresses = query_.seeds->ListAddresses();
    std::ranges::shuffle(addresses, std::mt19937_64(query_.boot_id));
    const size_t old_count = seeds_.size();
    for (const SeedAddress& seed : addresses) {
      if (seeds_.size() < kMaxAskedSeedCount &&
          std::ranges::count(seeds_, seed.address, &Seed::address) == 0) {
        seeds_.push_back({seed});
      }
    }
    return seeds_.size() > old_count;
  }

  // Each round also goes to as many further addresses as all rounds before it. A send error is as a
  // loss: another address, or a later attempt, may work.
  void SendRequests() {
    asked_count_ = std::min(std::max(kFirstRoundSeedCount, 2 * asked_count_), seeds_.size());
    for (size_t index = 0; index < asked_count_; ++index) {
      if (seeds_[index].is_done) continue;
      const std::vector<std::byte> datagram = SealJoinRequest(
          sealer_, {.nonce = query_.boot_id + index,
                    .needs_id = true,
                    .address = query_.address,
                    .is_bound_to_all_addresses = IsWildcardAddress(query_.bind_address)});
      const SocketAddress& address = seeds_[index].address;
      if (sendto(descriptor_, datagram.data(), datagram.size(), MSG_DONTWAIT, address.GetSockaddr(),
                 address.GetSize()) < 0) {
        result_.send_error = errno;
      }
    }
  }

  // A seed that cannot open the request sends an empty plaintext, from any of its addresses. One
  // that can may still seal its response with a later key.
  [[nodiscard]] bool IsRefusal(Bytes datagram, const SocketAddress& source) const {
    const std::optional<EnvelopeClaim> claim = ReadEnvelopeClaim(datagram);
    return datagram.size() == kEnvelopeBytes ||
           (claim && claim->version == kWireVersion && claim->host != kUnknownHost &&
            query_.keyring.FindKey(claim->key_id) == nullptr &&
            std::ranges::count(seeds_, source, &Seed::address) > 0);
  }

  // Null unless the nonce is of this query, and its seed has not answered.
  Seed* FindPendingSeed(uint64_t nonce) {
    const uint64_t index = nonce - query_.boot_id;
    return index < seeds_.size() && !seeds_[index].is_done ? &seeds_[index] : nullptr;
  }

  void ReceiveDatagram() {
    SocketAddress source;
    socklen_t source_size = SocketAddress::kMaxSize;
    const ssize_t size = recvfrom(descriptor_, buffer_.data(), buffer_.size(), MSG_DONTWAIT,
                                  source.GetSockaddr(), &source_size);
    if (size < 0) return;
    const std::optional<OpenedEnvelope> envelope = opener_.Open(std::span(buffer_).first(size));
    if (!envelope) {
      if (!IsRefusal(std::span(buffer_).first(size), source.Unmap())) return;
      result_.refusing_address = source.Unmap();
      for (Seed& seed : seeds_) seed.is_done |= seed.address == source.Unmap();
    } else if (envelope->peer == kUnknownHost) {
      const auto request = DecodeJoinMessage<JoinRequest>(envelope->plaintext);
      if (Seed* seed = request ? FindPendingSeed(request->nonce) : nullptr) {
        seed->is_done = true;
        if (!result_.own_seed || result_.own_seed->address.IsLoopback())
          result_.own_seed = SeedAddress{seed->address, seed->name};
      }
    } else if (auto response = DecodeJoinMessage<JoinResponse>(envelope->plaintext)) {
      if (const Seed* seed = FindPendingSeed(response->nonce))
        result_.response =
            SeedResponse{envelope->peer, envelope->boot_id, seed->address, std::move(*response)};
    }
  }

  const SeedQuery& query_;
  std::vector<Seed> seeds_;
  size_t asked_count_ = 0;
  Time last_new_seed_time_;
  int descriptor_;
  EnvelopeSealer sealer_;
  EnvelopeOpener opener_{kUnknownHost};
  std::vector<std::byte> buffer_ = std::vector<std::byte>(UINT16_MAX);
  SeedQueryResult result_;
};

}  // namespace

Result<SeedQueryResult> QuerySeeds(const SeedQuery& query) {
  if (sodium_init() < 0) return MakeError(ErrorCode::kInternal, "cannot initialize libsodium");
  if (auto supported = CheckGcmSupport(); !supported) return tl::unexpected(supported.error());
  SocketAddress address = query.bind_address;
  socklen_t address_size = SocketAddress::kMaxSize;
  const int descriptor = socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const absl::Cleanup closer = [descriptor] {
    if (descriptor >= 0) close(descriptor);
  };
  // As the link's socket, it also reaches IPv4 hosts, whatever net.ipv6.bindv6only says.
  const int is_ipv6_only = 0;
  if (descriptor >= 0 && address.GetFamily() == AF_INET6)
    setsockopt(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, sizeof is_ipv6_only);
  if (descriptor < 0 || bind(descriptor, address.GetSockaddr(), address.GetSize()) != 0 ||
      getsockname(descriptor, address.GetSockaddr(), &address_size) != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot bind a UDP socket to bind_address {}: {}",
                     FormatAddress(query.bind_address), std::strerror(errno));
  }
  SeedQueryResult result = SeedExchange(query, descriptor).Run();
  result.bound_address = address;
  if (result.asked_addresses.empty() && !query.seeds->IsResolving())
    result.lookup_error = query.seeds->GetErrorMessage();
  return result;
}

std::vector<std::byte> SealJoinRequest(EnvelopeSealer& sealer, const JoinRequest& request) {
  std::vector<std::byte> datagram(kEnvelopeHeaderBytes);
  Encoder{datagram}(request);
  datagram.resize(datagram.size() + kGcmTagBytes);
  if (!sealer.Seal(kUnknownHost, datagram)) datagram.clear();
  return datagram;
}

}  // namespace coflow
