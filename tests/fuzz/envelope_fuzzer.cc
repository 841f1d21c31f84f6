// Arbitrary bytes never authenticate or disturb a cached key; sealed bytes always round-trip.
#include <algorithm>
#include <cstdlib>

#include "net/envelope.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace coflow;
  const auto require = [](bool condition) {
    if (!condition) std::abort();
  };
  const Bytes input = std::as_bytes(std::span(data, size));
  const ClusterKey key{.secret = {1}};
  EnvelopeSealer sealer(0, 1, key);
  EnvelopeOpener opener(1);
  opener.Configure({.keys = {key}}, {true, true, false});

  const auto check_round_trip = [&] {
    std::vector<std::byte> datagram(size + kEnvelopeBytes);
    std::ranges::copy(input, datagram.begin() + kEnvelopeHeaderBytes);
    require(sealer.Seal(1, datagram));
    const std::optional<OpenedEnvelope> opened = opener.Open(datagram);
    require(opened && std::ranges::equal(opened->plaintext, input));
  };

  check_round_trip();
  std::vector<std::byte> datagram(input.begin(), input.end());
  require(!opener.Open(datagram));
  const uint64_t derivation_count = opener.GetDerivationCount();
  check_round_trip();
  require(opener.GetDerivationCount() == derivation_count);
  return 0;
}
