#include "net/link.h"

#include <sodium.h>

#include "base/available_cpus.h"
#include "base/error.h"
#include "net/shaped_link.h"

namespace coflow {
namespace {

Result<> ValidateOptions(const LinkOptions& options) {
  if (options.mtu < kMinMtu || options.mtu > kMaxMtu) {
    return MakeError(ErrorCode::kInvalidArgument, "mtu must be from {} to {}, not {}", kMinMtu,
                     kMaxMtu, options.mtu);
  }
  if (options.boot_id == 0) return MakeError(ErrorCode::kInvalidArgument, "boot_id must not be 0");
  const Keyring& keyring = options.peers.keyring;
  if (keyring.FindKey(keyring.active_id) == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "the keyring lacks its active key, {}",
                     keyring.active_id);
  }
  if (sodium_init() < 0) return MakeError(ErrorCode::kInternal, "cannot initialize libsodium");
  return CheckGcmSupport().and_then([&] {
    return options.shaping ? ValidateImpairments(options.shaping->impairments) : Result<>();
  });
}

}  // namespace

Result<std::unique_ptr<Link>> OpenLink(LinkOptions options) {
  const AvailableCpus cpus = FindAvailableCpus();
  options.io_thread_count =
      options.shaping ? 0 : std::min<size_t>(options.io_thread_count, cpus.count - 1);
  // The event loop can read a partition too.
  const size_t partition_count = options.io_thread_count > 0 ? options.io_thread_count + 1 : 0;
  auto socket =
      ValidateOptions(options).and_then([&] { return UdpSocket::Open(options, partition_count); });
  if (!socket) return tl::unexpected(socket.error());
  const std::optional<ShapingOptions> shaping = options.shaping;
  const uint32_t mtu = options.mtu;
  auto link = std::make_unique<UdpLink>(std::move(options), std::move(*socket), cpus.set);
  if (!shaping) return link;
  return std::make_unique<ShapedLink>(std::move(link), *shaping, mtu);
}

}  // namespace coflow
