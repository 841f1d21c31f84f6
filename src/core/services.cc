#include "core/services.h"

namespace coflow {
namespace {

// The cluster file decides for two of its hosts.
bool SharePublishedLabel(const NodeServices& services, HostId host, HostId other_host,
                         uint32_t PublishedHost::*label_hash) {
  const Membership& membership = *services.options.membership;
  if (membership.Contains(host) && membership.Contains(other_host)) return false;
  const auto& hosts = services.published_hosts;
  const auto first = hosts.find(host);
  const auto second = hosts.find(other_host);
  return first != hosts.end() && second != hosts.end() && first->second.*label_hash != 0 &&
         first->second.*label_hash == second->second.*label_hash;
}

}  // namespace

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
  if (membership.Contains(host)) return membership.link_mbps[host];
  if (host == options.host && options.joiner_link_mbps) return *options.joiner_link_mbps;
  const auto found = published_hosts.find(host);
  return found != published_hosts.end() ? found->second.link_mbps : kRemovedHostMbps;
}

bool NodeServices::ShareRack(HostId host, HostId other_host) const {
  return options.membership->domains.ShareRack(host, other_host) ||
         SharePublishedLabel(*this, host, other_host, &PublishedHost::rack_hash);
}

bool NodeServices::ShareZone(HostId host, HostId other_host) const {
  const FailureDomains& domains = options.membership->domains;
  return (domains.GetZone(host) != kNoZone &&
          domains.GetZone(host) == domains.GetZone(other_host)) ||
         SharePublishedLabel(*this, host, other_host, &PublishedHost::zone_hash);
}

std::optional<HostId> NodeServices::ChooseRandomPeer() {
  const Membership& membership = *options.membership;
  const size_t id_count = membership.link_mbps.size();
  const uint64_t draw = random();
  for (size_t offset = 0; offset < id_count; ++offset) {
    const auto peer = static_cast<HostId>((draw % id_count + offset) % id_count);
    if (peer != options.host && membership.Contains(peer)) return peer;
  }
  if (published_hosts.size() < 2) return std::nullopt;
  auto found = published_hosts.lower_bound(static_cast<HostId>(draw | kFirstJoinerId));
  while (found == published_hosts.end() || found->first == options.host)
    found = found == published_hosts.end() ? published_hosts.begin() : std::next(found);
  return found->first;
}

Duration NodeServices::AddJitter(Duration duration) {
  const auto half = static_cast<uint64_t>(duration.count() / 2);
  return duration - Duration(random() % (half + 1));
}

}  // namespace coflow
