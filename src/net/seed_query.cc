#include "net/seed_query.h"

#include <poll.h>
#include <sodium.h>
#include <unistd.h>

#include <random>

#include "absl/cleanup/cleanup.h"
#include "base/error.h"
#include "net/envelope.h"

namespace coflow {
namespace {

// Each round of requests also goes to as many further addresses as all rounds before it.
constexpr size_t kFirstRoundAddressCount = 8;
constexpr Duration kFirstSeedRetryDelay = std::chrono::milliseconds(50);
// Seeds that start together do not answer each other, so they must not wait long.
constexpr Duration kOwnSeedTimeout = std::chrono::milliseconds(300);

struct SeedAddress {
  SocketAddress address;
  std::string text;  // What this host publishes if the address is its own.
  bool is_done = false;
};

Result<std::vector<SeedAddress>> ResolveSeeds(const SeedQuery& query) {
  std::vector<SeedAddress> seeds;
  Error error;
  for (const Endpoint& endpoint : query.seeds) {
    const auto addresses = ResolveAllInFamily(endpoint, query.bind_address.GetFamily());
    if (!addresses) error = addresses.error();
    for (const SocketAddress& address : addresses.value_or(std::vector<SocketAddress>())) {
      // Debian maps a machine's own name to 127.0.1.1, which other machines cannot use.
      const bool keeps_name =
          address.IsLoopback() && !ParseNumericAddress(endpoint) && addresses->size() == 1;
      if (std::ranges::count(seeds, address.Unmap(), &SeedAddress::address) > 0) continue;
      seeds.push_back({address.Unmap(), keeps_name
                                            ? fmt::format("{}:{}", endpoint.host, endpoint.port)
                                            : FormatAddress(address.Unmap())});
    }
  }
  if (seeds.empty()) return tl::unexpected(error);
  std::ranges::shuffle(seeds, std::mt19937_64(query.boot_id));
  seeds.resize(std::min(seeds.size(), query.max_address_count));
  return seeds;
}

class SeedExchange {
 public:
  SeedExchange(const SeedQuery& query, std::vector<SeedAddress> seeds, int descriptor)
      : query_(query),
        seeds_(std::move(seeds)),
        descriptor_(descriptor),
        sealer_(kUnknownHost, query.boot_id, *query.keyring.FindKey(query.keyring.active_id)) {
    opener_.Configure(query.keyring, {}, /*first_joiner_id=*/0);
  }

  SeedQueryResult Run() {
    const Time start_time = Clock::now();
    Time send_time = start_time;
    for (Duration delay = kFirstSeedRetryDelay; !IsAnswered();) {
      const Time now = Clock::now();
      const Time deadline = std::min(start_time + query_.timeout, own_seed_deadline_);
      if (now >= send_time && now < deadline) {
        SendRequests();
        send_time = now + std::exchange(delay, delay * 3 / 2);
      }
      pollfd event{descriptor_, POLLIN};
      const Duration wait = std::max(std::min(send_time, deadline) - now, Duration::zero());
      const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(wait).count();
      if (poll(&event, 1, static_cast<int>(wait_ms)) > 0) ReceiveDatagram();
      if (now >= deadline) break;
    }
    for (const SeedAddress& seed : seeds_) result_.asked_addresses.push_back(seed.address);
    return std::move(result_);
  }

 private:
  [[nodiscard]] bool IsAnswered() const {
    return std::ranges::all_of(seeds_, &SeedAddress::is_done) ||
           (query_.request.needs_id && !result_.responses.empty());
  }

  // A send error is as a loss: another address, or a later attempt, may work.
  void SendRequests() {
    asked_count_ = std::min(std::max(kFirstRoundAddressCount, 2 * asked_count_), seeds_.size());
    for (size_t index = 0; index < asked_count_; ++index) {
      if (seeds_[index].is_done) continue;
      JoinRequest request = query_.request;
      request.nonce = query_.boot_id + index;
      std::vector<std::byte> datagram(kEnvelopeHeaderBytes);
      Encoder{datagram}(request);
      datagram.resize(datagram.size() + kGcmTagBytes);
      const SocketAddress& address = seeds_[index].address;
      if (sealer_.Seal(kUnknownHost, datagram)) {
        sendto(descriptor_, datagram.data(), datagram.size(), MSG_DONTWAIT, address.GetSockaddr(),
               address.GetSize());
      }
    }
  }

  // Null unless the nonce is of this query, and its seed has not answered.
  SeedAddress* FindPendingSeed(uint64_t nonce) {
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
      // A host with several addresses can respond from another one.
      if (size != kEnvelopeBytes) return;
      result_.refusing_address = source.Unmap();
      for (SeedAddress& seed : seeds_) seed.is_done |= seed.address == source.Unmap();
    } else if (envelope->peer == kUnknownHost) {
      const auto request = DecodeJoinMessage<JoinRequest>(envelope->plaintext);
      if (SeedAddress* seed = request ? FindPendingSeed(request->nonce) : nullptr) {
        seed->is_done = true;
        result_.own_address = seed->text;
        own_seed_deadline_ = Clock::now() + kOwnSeedTimeout;
      }
    } else if (auto response = DecodeJoinMessage<JoinResponse>(envelope->plaintext)) {
      if (SeedAddress* seed = FindPendingSeed(response->nonce)) {
        seed->is_done = true;
        result_.responses.push_back(
            {envelope->peer, envelope->boot_id, seed->address, std::move(*response)});
      }
    }
  }

  const SeedQuery& query_;
  std::vector<SeedAddress> seeds_;
  size_t asked_count_ = 0;
  Time own_seed_deadline_ = kNever;
  int descriptor_;
  EnvelopeSealer sealer_;
  EnvelopeOpener opener_{kUnknownHost};
  std::vector<std::byte> buffer_ = std::vector<std::byte>(UINT16_MAX);
  SeedQueryResult result_;
};

}  // namespace

Result<SeedQueryResult> QuerySeeds(const SeedQuery& query) {
  if (sodium_init() < 0) return MakeError(ErrorCode::kInternal, "cannot initialize libsodium");
  auto seeds = CheckGcmSupport().and_then([&] { return ResolveSeeds(query); });
  if (!seeds) return tl::unexpected(seeds.error());
  SocketAddress address = query.bind_address;
  socklen_t address_size = SocketAddress::kMaxSize;
  const int descriptor = socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const absl::Cleanup closer = [descriptor] {
    if (descriptor >= 0) close(descriptor);
  };
  if (descriptor < 0 || bind(descriptor, address.GetSockaddr(), address.GetSize()) != 0 ||
      getsockname(descriptor, address.GetSockaddr(), &address_size) != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot bind a UDP socket to bind_address {}: {}",
                     FormatAddress(query.bind_address), std::strerror(errno));
  }
  SeedQueryResult result = SeedExchange(query, std::move(*seeds), descriptor).Run();
  result.bound_address = address;
  return result;
}

}  // namespace coflow
