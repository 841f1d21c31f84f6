#include "base/failure_domains.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <map>

namespace coflow {

FailureDomains::FailureDomains(const std::vector<HostLabels>& labels) {
  std::map<std::string, ZoneId> zones;
  for (const HostLabels& host : labels) {
    if (!host.zone.empty()) zones[absl::AsciiStrToLower(host.zone)];
  }
  for (auto& [name, zone] : zones) zone = static_cast<ZoneId>(++zone_count_);

  absl::flat_hash_map<std::string, RackId> racks;
  hosts_.reserve(labels.size());
  for (const auto& [rack, zone] : labels) {
    const auto host = static_cast<HostId>(hosts_.size());
    hosts_.push_back(
        {rack.empty() ? host : racks.try_emplace(absl::AsciiStrToLower(rack), host).first->second,
         zone.empty() ? kNoZone : zones.at(absl::AsciiStrToLower(zone))});
  }
}

}  // namespace coflow
