// The rack and the zone of each host; see docs/configuration.md#failure-domains.
#pragma once

#include <string>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// The lowest id of a host in the rack. A reload can change it, so it is never stored.
using RackId = HostId;
// From 1, in the order of the zones' names. A reload can change it, so it is never stored.
using ZoneId = uint16_t;
inline constexpr ZoneId kNoZone = 0;

// An empty string is an absent label. Labels match in any letter case.
struct HostLabels {
  std::string rack;
  std::string zone;

  bool operator==(const HostLabels&) const = default;
};

// Every look-up takes constant time, and accepts any id. A host without a rack label is alone in
// its rack.
class FailureDomains {
 public:
  FailureDomains() = default;
  // `labels` is indexed by HostId. Takes time in proportion to it, so call it off the event loop.
  explicit FailureDomains(const std::vector<HostLabels>& labels);

  [[nodiscard]] RackId GetRack(HostId host) const {
    return host < hosts_.size() ? hosts_[host].rack : host;
  }
  [[nodiscard]] ZoneId GetZone(HostId host) const {
    return host < hosts_.size() ? hosts_[host].zone : kNoZone;
  }
  // True for a host and itself.
  [[nodiscard]] bool ShareRack(HostId host, HostId other_host) const {
    return GetRack(host) == GetRack(other_host);
  }
  // The highest ZoneId.
  [[nodiscard]] size_t GetZoneCount() const { return zone_count_; }

 private:
  struct HostDomains {
    RackId rack = 0;
    ZoneId zone = kNoZone;
  };

  std::vector<HostDomains> hosts_;
  size_t zone_count_ = 0;
};

}  // namespace coflow
