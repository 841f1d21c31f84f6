#include "core/gather/zone_distances.h"

namespace coflow {
namespace {

// The minimum is that of the current and the previous window.
constexpr Duration kZoneSampleWindow = 5s;
constexpr size_t kMaxZoneCount = 32;

}  // namespace

bool ZoneDistances::IsInOtherZone(HostId host) const {
  const HostId self = services_.options.host;
  return services_.ShareZone(self, self) && !services_.ShareZone(host, self) &&
         services_.ShareZone(host, host);
}

void ZoneDistances::AddSample(HostId host, Duration round_trip) {
  const auto zone = std::ranges::find_if(
      zones_, [&](const Zone& entry) { return services_.ShareZone(host, entry.member); });
  if (zone == zones_.end()) {
    if (zones_.size() == kMaxZoneCount) zones_.erase(zones_.begin());
    zones_.push_back({host, services_.now + kZoneSampleWindow, round_trip, round_trip});
  } else if (services_.now >= zone->window_end) {
    *zone = {host, services_.now + kZoneSampleWindow, zone->minimum, round_trip};
  } else {
    zone->minimum = std::min(zone->minimum, round_trip);
  }
}

Duration ZoneDistances::GetRoundTrip(HostId host) const {
  for (const Zone& zone : zones_) {
    if (services_.ShareZone(host, zone.member))
      return std::min(zone.minimum, zone.previous_minimum);
  }
  return {};
}

}  // namespace coflow
