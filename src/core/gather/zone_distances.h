// The round trip from this host to each other zone. A gather that prefers its own zone expects the
// few replies from elsewhere that much later, so that it neither hedges them nor reports their
// hosts as outliers. See journal/zone-preference.md.
#pragma once

#include "core/services.h"

namespace coflow {

class ZoneDistances {
 public:
  explicit ZoneDistances(const NodeServices& services) : services_(services) {}

  // Whether both this host and `host` have a zone, and those differ.
  [[nodiscard]] bool IsInOtherZone(HostId host) const;
  // `host` must be in another zone. `round_trip` may include queues.
  void AddSample(HostId host, Duration round_trip);
  // The minimum of the recent samples of the host's zone; 0 if it has none.
  [[nodiscard]] Duration GetRoundTrip(HostId host) const;
  // A gather with preferences has chosen a host in another zone.
  void RecordUse() { is_used_ = true; }
  [[nodiscard]] bool IsUsed() const { return is_used_; }

 private:
  struct Zone {
    HostId member = kUnknownHost;
    Time window_end;
    Duration previous_minimum{};
    Duration minimum{};
  };

  const NodeServices& services_;
  std::vector<Zone> zones_;
  bool is_used_ = false;
};

}  // namespace coflow
