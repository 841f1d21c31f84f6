#include "sim/domain_layout.h"

#include <fmt/format.h>

#include <algorithm>

namespace coflow {

std::vector<HostLabels> DrawLabels(Sampler& sampler, size_t host_count, size_t rack_count) {
  constexpr size_t kZoneCount = 3;
  std::vector<size_t> racks;
  for (size_t host = 0; host < host_count; ++host)
    racks.push_back(host < rack_count ? host : sampler.DrawIndex(rack_count));
  std::ranges::sort(racks);
  if (sampler.DrawIndex(2) == 0) {
    for (size_t count = host_count; count > 1; --count)
      std::swap(racks[count - 1], racks[sampler.DrawIndex(count)]);
  }
  std::vector<HostLabels> labels;
  labels.reserve(host_count);
  for (const size_t rack : racks)
    labels.push_back(
        {fmt::format("r{}", rack), fmt::format("z{}", rack * kZoneCount / rack_count)});
  return labels;
}

std::vector<HostId> ListDomainHosts(const std::vector<HostLabels>& labels,
                                    std::string HostLabels::*label, HostId host) {
  std::vector<HostId> hosts;
  for (size_t index = 0; index < labels.size(); ++index) {
    if (labels[index].*label == labels[host].*label) hosts.push_back(static_cast<HostId>(index));
  }
  return hosts;
}

std::string FormatLabels(const std::vector<HostLabels>& labels) {
  std::string text = "labels:";
  for (size_t host = 0; host < labels.size(); ++host)
    text += fmt::format(" {}={}/{}", host, labels[host].zone, labels[host].rack);
  return text;
}

}  // namespace coflow
