// The frames of the peer layer. They are the only ones that a host handles before it has verified
// their sender's incarnation; core/peer/peers.h describes the handshake.
#pragma once

#include <array>

#include "base/codec.h"
#include "base/payload.h"
#include "base/queues.h"

namespace coflow {

// What a release after 0.6.0 understands. A node uses each only with peers whose Pong has its bit.
// The values are the wire format: append only.
enum class Capability : uint8_t {
  kDirectoryIds,  // Witness sets name directories.
  kHostHealth,    // Acknowledged and declined calls, and shared outliers.
  kSourcePorts,   // A datagram's source port need not be the port on which its host receives.
  kManyMoves,     // A coflow can have more than kMaxLegacyMoveCount moves.
  kCoalescing,    // A datagram can have several parts; see datagram_parts.h.
  kDirectory,     // The frames of directory_frames.h, and joiners.
  // The directory is in use. A node sets this bit from then on; it is not in kOwnCapabilities.
  kActiveDirectory,
  kJoiner,           // The host is not in a cluster file. Only such a host sets this bit.
  kSurplusCopies,    // SurplusNoticeFrame, and CopyHandoverFrame::is_surplus_query.
  kVersionFinality,  // A lead lets a reply overrule those whose version is not final.
  kListedSenders,    // See SolicitsOffers.
  kStatusProxy,      // StatusProxyFrame.
};

constexpr uint64_t GetCapabilityBit(Capability capability) {
  return uint64_t{1} << static_cast<int>(capability);
}

inline constexpr uint64_t kOwnCapabilities =
    GetCapabilityBit(Capability::kDirectoryIds) | GetCapabilityBit(Capability::kHostHealth) |
    GetCapabilityBit(Capability::kSourcePorts) | GetCapabilityBit(Capability::kManyMoves) |
    GetCapabilityBit(Capability::kCoalescing) | GetCapabilityBit(Capability::kDirectory) |
    GetCapabilityBit(Capability::kSurplusCopies) | GetCapabilityBit(Capability::kVersionFinality) |
    GetCapabilityBit(Capability::kListedSenders) | GetCapabilityBit(Capability::kStatusProxy);

// Asks for a Pong: to verify an incarnation, or to measure the path.
struct PingFrame {
  uint64_t nonce = 0;
  Time sent_time;
  Bytes padding;  // Tests the path MTU.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{nonce}, sent_time, padding);
  }
};

struct PongFrame {
  uint64_t nonce = 0;
  Time ping_time;
  bool was_padded = false;
  // The responder has sent no Pong to another incarnation of the requester. None of those can have
  // accepted a datagram from it, so its earlier datagrams are not replays.
  bool is_first_contact = false;
  // The responder still takes another incarnation of the requester for the current one.
  bool has_other_incarnation = false;
  // The responder has recently seen two running nodes with the requester's host id.
  bool is_host_duplicated = false;
  // What the responder has stored counts as lost. Such a Pong is also sent without a Ping.
  bool has_failed_disk = false;
  // The Ping came from another address than the responder's cluster file has for the requester.
  bool has_other_address = false;
  // The source port of this Pong is not the one on which the responder receives.
  bool is_from_other_port = false;
  std::optional<PingFrame> ping;  // Continues the handshake in the other direction.
  Time sent_time;                 // On the responder's clock.
  Duration hold_time{};           // For how long the Ping waited in the responder's socket.
  uint64_t capabilities = 0;      // The responder's; see Capability.
  // The responder's DirectoryId, until `coflow recover` replaces it with a random value. 0 without
  // a data directory, and from release 0.6.0.
  uint64_t continuity_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{nonce}, ping_time);
    SerializeFlags(codec, was_padded, is_first_contact, has_other_incarnation, is_host_duplicated,
                   has_failed_disk, has_other_address, is_from_other_port);
    codec(ping, sent_time, hold_time);
    codec.Require(hold_time >= Duration::zero());
    const bool has_directory = Codec::kIsDecoder || continuity_id != 0;
    if (has_directory || capabilities != 0) SerializeTrailingFields(codec, capabilities);
    if (has_directory) SerializeTrailingFields(codec, Fixed64{continuity_id});
  }
};

// Compares the paths from two source ports; see core/peer/source_port_selector.h.
struct PortProbeFrame {
  using Counts = std::array<uint8_t, kSourcePortCount>;

  uint64_t nonce = 0;        // The probes with one nonce are counted together.
  uint64_t peer_nonce = 0;   // Of the probes in `received_counts`.
  uint8_t round = 0;         // The receiver responds once to each round. 0 in a response.
  uint8_t port_index = 0;    // Of this datagram's source port.
  Counts received_counts{};  // By the index of the receiver's source port.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{nonce}, Fixed64{peer_nonce}, round, port_index);
    for (uint8_t& count : received_counts) codec(count);
    codec.Require(port_index < kSourcePortCount);
  }
};

// The source's incarnation is exiting, and reads no further datagram.
struct ShutdownFrame {
  template <typename Codec>
  void Serialize(Codec& /*codec*/) {}
};

}  // namespace coflow
