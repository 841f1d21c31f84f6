// The admission thresholds that this host knows: its own, and those that it has heard.
//
// Thresholds ride on datagrams that are sent anyway. Two given hosts seldom exchange one, so each
// host also passes on the strictest thresholds of others. A threshold rises with its age and soon
// expires, so the end of an overload needs no message.
#pragma once

#include <absl/container/btree_map.h>

#include "core/peer/transmitter.h"

namespace coflow {

class ThresholdTable {
 public:
  ThresholdTable(const NodeServices& services, Transmitter& transmitter)
      : services_(services), transmitter_(transmitter) {}

  // `peer` sent the frame; it is this host for its own thresholds.
  void Add(HostId peer, const ThresholdFrame& frame);
  // Drops expired thresholds, and chooses those that the next datagrams carry.
  void Update();

  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // The overloaded resource, if a threshold of `scope` is below `rank`.
  [[nodiscard]] std::optional<Bottleneck> FindBottleneck(const ThresholdScope& scope,
                                                         double rank) const;

 private:
  struct Entry {
    [[nodiscard]] double GetThreshold(Time now) const;

    ThresholdFrame frame;
    Time issue_time;  // Estimated on this host's clock.
  };

  const NodeServices& services_;
  Transmitter& transmitter_;
  absl::btree_map<ThresholdScope, Entry> entries_;
};

}  // namespace coflow
