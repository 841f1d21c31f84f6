// What every layer of the core needs from its driver: the options, the time, timers, random numbers
// and the outputs. It holds no protocol state; a layer gets that from the layer that owns it.
#pragma once

#include <random>

#include "base/options.h"
#include "base/working_set.h"
#include "core/counters.h"
#include "core/environment.h"
#include "core/memory_budget.h"
#include "core/published_hosts.h"
#include "core/timer.h"

namespace coflow {

using namespace std::chrono_literals;

inline constexpr size_t kDatagramOverheadBytes = kFramingBytes + kEnvelopeBytes;

// Expiries share wake-ups at whole seconds.
constexpr Time RoundUpToSecond(Time time) { return std::chrono::ceil<std::chrono::seconds>(time); }

template <typename Rep, typename Period>
constexpr Duration Scale(std::chrono::duration<Rep, Period> duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

struct NodeServices {
  NodeServices(NodeOptions node_options, Environment& node_environment, Time start_time);

  // Whether this host exchanges datagrams with `host`. A joiner needs only the key.
  [[nodiscard]] bool MayBePeer(HostId host) const {
    return options.membership->Contains(host) ||
           (host != kUnknownHost && (host >= kFirstJoinerId || options.joiner_link_mbps) &&
            !options.membership->IsRemoved(host));
  }
  // These cover joiners too. Stored coflows use only the membership.
  [[nodiscard]] size_t GetHostCount() const {
    return std::max(options.membership->link_mbps.size(), published_hosts.ListIds().size());
  }
  // True for a host and itself.
  [[nodiscard]] bool ShareRack(HostId host, HostId other_host) const;
  // False if either host has no zone.
  [[nodiscard]] bool ShareZone(HostId host, HostId other_host) const;
  // Another host than this one.
  std::optional<HostId> ChooseRandomPeer();
  [[nodiscard]] double GetLinkMbps(HostId host) const;
  // The time that `wire_bytes` take on this host's link.
  [[nodiscard]] Duration GetWireTime(uint64_t wire_bytes) const {
    return ComputeWireTime(wire_bytes, GetLinkMbps(options.host));
  }
  [[nodiscard]] size_t GetMaxPlaintextSize() const {
    return options.mtu - kIpUdpBytes - kEnvelopeBytes;
  }
  // The port time that a pacer keeps queued, to cover the time until this daemon next runs.
  [[nodiscard]] Duration GetWakeUpAllowance() const { return 30us + 4 * timer_lateness; }
  // The node has read the datagrams that arrived before this time. A timeout that has passed only
  // since then says nothing about a peer.
  [[nodiscard]] Time GetReadTime() const { return std::min(now, last_arrival_time); }
  // A uniformly random duration from half of `duration` to all of it.
  Duration AddJitter(Duration duration);
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(options, memory);
    const std::vector<double>& rates = options.membership->link_mbps;
    list.AddObjects(rates);
    if (options.host < rates.size()) list.AddObjects(rates[options.host]);
    list.AddHandles(timers);
  }

  NodeOptions options;
  Environment& environment;
  Time now;
  const Time node_start_time = now;
  TimerQueue timers;
  Duration timer_lateness{};        // A moving average of how late the driver runs due timers.
  Duration socket_delay{};          // For how long the datagram being handled waited in the socket.
  Time last_arrival_time = kNever;  // Of the last datagram since the last Poll.
  Duration busy_time{};             // For how long the driver's loop has run in total.
  NodeMetrics metrics;
  MemoryBudget memory{.quota_bytes = options.memory_quota_bytes};
  std::mt19937_64 random;
  PublishedHosts published_hosts;  // Only the directory changes it.
};

}  // namespace coflow
