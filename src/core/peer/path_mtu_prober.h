// Finds out whether a path drops full datagrams because of their size, and then reduces the size;
// or because they leave in one segmentation offload call, and then sends them singly.
//
// ICMP is unauthenticated, so the evidence is pairs of Pings: if the small ones return and the
// padded ones do not, the path's MTU is smaller. Once a padded one has returned, the same test
// compares single padded Pings with segmented ones.
#pragma once

#include <array>
#include <unordered_map>

#include "core/peer/transmitter.h"

namespace coflow {

class PathMtuProber {
 public:
  PathMtuProber(NodeServices& services, Transmitter& transmitter,
                std::function<PingFrame(HostId)> make_ping);

  // Does nothing while a probe of `peer` runs, or within a second of one that passed.
  void StartProbe(HostId peer);
  // `is_fresh`: the Pong has the nonce of `make_ping`.
  void HandlePong(HostId peer, const PongFrame& frame, bool is_fresh);

 private:
  struct MtuProbe {
    MtuProbe(PathMtuProber& owner, HostId peer)
        : timer(owner.services_.timers, [&owner, peer] { owner.SendMtuProbe(peer); }) {}

    int round_count = 0;
    Time round_time;
    int small_pong_count = 0;
    bool has_passed = false;       // A single padded Ping.
    int single_pong_count = 0;     // Of the rounds that also had segmented Pings.
    Time segmented_time = kNever;  // Of the first such round.
    bool has_segmented_passed = false;
    bool is_round_padded = false;
    bool is_round_answered = false;
    Timer timer;
  };

  // Tries the next larger size after a reduction.
  struct MtuRecheck {
    MtuRecheck(PathMtuProber& owner, HostId peer)
        : timer(owner.services_.timers, [&owner, peer] { owner.SendMtuRecheck(peer); }) {}

    uint32_t mtu = 0;
    int attempt_count = 0;
    Time ping_time = kNever;
    Timer timer;
  };

  [[nodiscard]] uint32_t GetPacketSize(uint32_t mtu) const {
    return mtu + services_.options.extra_ip_header_bytes;
  }
  void SendMtuProbe(HostId peer);
  void SendMtuRecheck(HostId peer);
  void SendPaddedPing(HostId peer, const PingFrame& ping, uint32_t mtu,
                      bool may_be_segmented = false);
  void SendSegmentedPings(HostId peer);
  void DisableSegmentation(HostId peer);
  void RecheckSegmentation();
  void SetPathMtu(HostId peer, uint32_t mtu);

  NodeServices& services_;
  Transmitter& transmitter_;
  std::function<PingFrame(HostId)> make_ping_;
  std::array<uint32_t, 3> fallback_mtus_;
  std::unordered_map<HostId, MtuProbe> mtu_probes_;
  std::unordered_map<HostId, MtuRecheck> mtu_rechecks_;
  // Of the segmented Pings, which no other Ping has.
  const uint64_t segmented_nonce_;
  HostId segmentation_peer_ = kUnknownHost;  // Whose path has disabled segmentation.
  int segmentation_recheck_count_ = 0;
  Timer segmentation_timer_;
};

}  // namespace coflow
