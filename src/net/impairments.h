// Seeded network faults of one host. Sans-IO and deterministic; the shaped link and the simulator
// both use them.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// Everything but path_mbps and blocked_sources applies to the datagrams that the host sends.
struct Impairments {
  Duration delay{};
  Duration jitter{};  // A uniform extra delay of up to this much.
  // Probabilities, from 0 to 1, for each datagram.
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // Held for an extra reorder_delay.
  double corruption = 0;  // One bit is inverted.
  Duration reorder_delay = std::chrono::milliseconds(1);
  uint32_t path_mtu = 0;  // Larger IP packets are dropped silently; 0 for no limit.
  // The real rate of both of the host's ports, which the protocol is not told; 0 for link_mbps.
  uint64_t path_mbps = 0;
  // A peer in one list is a one-way partition; in both, a two-way partition.
  std::vector<HostId> blocked_destinations;
  std::vector<HostId> blocked_sources;
  std::vector<HostId> nearby_destinations;  // `delay` does not apply to these.

  bool operator==(const Impairments&) const = default;
};

Result<> ValidateImpairments(const Impairments& impairments);

// A JSON object with the keys delay_us, jitter_us, reorder_delay_us, loss, duplication, reordering,
// corruption, path_mtu, path_mbps, blocked_destinations, blocked_sources and nearby_destinations.
// An absent key has its default, so "{}" heals everything. DecodeImpairments validates, and refuses
// unknown keys.
std::string EncodeImpairments(const Impairments& impairments);
Result<Impairments> DecodeImpairments(std::string_view json);

// What the network does to one datagram.
struct ImpairmentVerdict {
  int copy_count = 1;                // 0: lost; 2: duplicated.
  std::array<Duration, 2> delays{};  // Of each copy.
  // The bit of the first copy's UDP payload to invert. The envelope then fails to authenticate.
  std::optional<uint32_t> corrupted_bit;
};

class ImpairmentModel {
 public:
  explicit ImpairmentModel(uint64_t seed = 1) : random_state_(seed) {}

  // `impairments` must be valid. The random sequence continues.
  void SetImpairments(Impairments impairments);
  [[nodiscard]] const Impairments& GetImpairments() const { return impairments_; }

  // `udp_payload_bytes` includes the envelope.
  ImpairmentVerdict JudgeOutgoing(HostId destination, size_t udp_payload_bytes) {
    return is_active_ ? DrawVerdict(destination, udp_payload_bytes) : ImpairmentVerdict{};
  }
  [[nodiscard]] bool IsSourceBlocked(HostId source) const;

 private:
  ImpairmentVerdict DrawVerdict(HostId destination, size_t udp_payload_bytes);
  double DrawUniform();

  bool is_active_ = false;
  uint64_t random_state_;
  Impairments impairments_;
};

}  // namespace coflow
