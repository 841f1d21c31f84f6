#include "core/services.h"

namespace coflow {
namespace {

// The cluster file decides for two of its hosts.
bool SharePublishedLabel(const NodeServices& services, HostId host, HostId other_host,
                         uint32_t PublishedHost::*label_hash) {
  const Membership& membership = *services.options.membership;
  if (membership.Contains(host) && membership.Contains(other_host)) return false;
  const PublishedHost* first = services.published_hosts.Find(host);
  const PublishedHost* second = services.published_hosts.Find(other_host);
  return first != nullptr && second != nullptr && first->*label_hash != 0 &&
         first->*label_hash == second->*label_hash;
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
  const PublishedHost* published = published_hosts.Find(host);
  return published != nullptr ? published->link_mbps : kRemovedHostMbps;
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
  const std::span<const HostId> ids = published_hosts.ListIds();
  if (ids.size() < 2) return std::nullopt;
  const HostId peer = ids[draw % (ids.size() - 1)];
  return peer != options.host ? peer : ids.back();
}

Duration NodeServices::AddJitter(Duration duration) {
  const auto half = static_cast<uint64_t>(duration.count() / 2);
  return duration - Duration(random() % (half + 1));
}

}  // namespace coflow
