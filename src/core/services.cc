#include "core/services.h"

namespace coflow {

NodeServices::NodeServices(NodeOptions node_options, Environment& node_environment, Time start_time)
    : options(std::move(node_options)),
      environment(node_environment),
      now(start_time),
      random(options.boot_id) {
  // Some limits are multiples of the quota, and must not overflow.
  options.memory_quota_bytes = std::min(options.memory_quota_bytes, UINT64_MAX / 64);
}

double NodeServices::GetLinkMbps(HostId host) const {
  constexpr double kRemovedHostMbps = 1000;
  const Membership& membership = *options.membership;
  return membership.Contains(host) ? membership.link_mbps[host] : kRemovedHostMbps;
}

Duration NodeServices::AddJitter(Duration duration) {
  const auto half = static_cast<uint64_t>(duration.count() / 2);
  return duration - Duration(random() % (half + 1));
}

}  // namespace coflow
