#include "net/seed_addresses.h"

#include <fmt/format.h>

#include "base/signal_mask.h"

namespace coflow {

SeedAddresses::SeedAddresses(std::vector<Endpoint> seeds, int family)
    : seeds_(std::move(seeds)),
      addresses_(seeds_.size()),
      resolver_(
          {}, family, [this](std::string_view message) { error_message_ = message; },
          /*finds_all_addresses=*/true) {
  const ScopedSignalBlock signal_block;  // The resolver starts threads.
  for (size_t index = 0; index < seeds_.size(); ++index) {
    if (const std::optional<SocketAddress> address = ParseNumericAddress(seeds_[index])) {
      addresses_[index] = {*address};
    } else {
      resolver_.SetName(static_cast<HostId>(index), seeds_[index]);
    }
  }
}

void SeedAddresses::Refresh() {
  const ScopedSignalBlock signal_block;
  for (size_t index = 0; index < seeds_.size(); ++index)
    resolver_.Refresh(static_cast<HostId>(index));
}

std::vector<SeedAddress> SeedAddresses::ListAddresses() {
  for (auto& [index, addresses] : resolver_.TakeAddressLists())
    addresses_[index] = std::move(addresses);
  std::vector<SeedAddress> list;
  for (size_t index = 0; index < seeds_.size(); ++index) {
    const Endpoint& seed = seeds_[index];
    const std::string name =
        ParseNumericAddress(seed) ? "" : fmt::format("{}:{}", seed.host, seed.port);
    for (const SocketAddress& address : addresses_[index]) list.push_back({address.Unmap(), name});
  }
  return list;
}

}  // namespace coflow
