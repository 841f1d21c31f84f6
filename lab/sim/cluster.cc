#include "sim/cluster.h"

namespace coflow {

SendRequest MakeSendRequest(const CoflowSpec& spec, FlowId flow_id, const FlowContent& content,
                            HostId receiver) {
  // A shuffle's flows are files, and a query's are in memory.
  return {spec, flow_id, receiver, content.ComputeChecksum(),
          content.MakePayload(/*is_on_disk=*/IsBulk(spec))};
}

void AddMetrics(const NodeMetrics& metrics, NodeMetrics& sum) {
#define COFLOW_ADD_METRIC(name, help) sum.name += metrics.name;
  COFLOW_NODE_COUNTERS(COFLOW_ADD_METRIC)
  COFLOW_NODE_GAUGES(COFLOW_ADD_METRIC)
#undef COFLOW_ADD_METRIC
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options, ShardId shard)
    : options_(std::move(options)),
      shard_count_(shard.count),
      fabric_(queue_, options_.host_count, options_.fabric, options_.seed, shard) {
  const size_t listed_count = options_.host_count - options_.joiner_count;
  std::vector<HostLabels> labels = options_.labels;
  labels.resize(std::min(labels.size(), listed_count));
  SetMembership({.link_mbps = std::vector(listed_count, options_.fabric.link_mbps),
                 .domains = FailureDomains(labels)});
  options_.node.allow_single_copy |= options_.host_count == 1;  // As `coflow cluster up` does.
  options_.node.mtu = options_.fabric.mtu;
  options_.node.port_buffer_bytes = options_.fabric.port_buffer_bytes;
  auto clock_times = std::make_shared<std::vector<Time>>();
  for (size_t host = 0; host < options_.host_count; ++host) {
    clock_times->push_back(SimulatedHost::ComputeFirstClockTime(options_.seed, host));
  }
  options_.node.get_handshake_time = [clock_times](HostId host) {
    return host < clock_times->size() ? (*clock_times)[host] : Time();
  };
  for (size_t host = shard.index; host < options_.host_count; host += shard.count) {
    hosts_.emplace_back(static_cast<HostId>(host), options_, queue_, fabric_);
  }
  policy_ = options_.create_policy ? options_.create_policy(*this) : CreateDeadlinePolicy();
  for (SimulatedHost& host : hosts_) {
    host.policy_ = policy_.get();
    if (!host.Start()) std::abort();  // An empty disk always opens.
  }
}

void SimulatedCluster::SetMemberCount(size_t member_count) {
  Membership membership{std::vector(member_count, options_.fabric.link_mbps)};
  membership.domains = options_.node.membership->domains;
  membership.recovery_ids = options_.node.membership->recovery_ids;
  for (size_t host = member_count; host < options_.host_count; ++host)
    membership.removed_hosts.insert(static_cast<HostId>(host));
  SetMembership(std::move(membership));
}

void SimulatedCluster::SetMembers(const std::vector<HostId>& hosts, bool is_member) {
  Membership membership = *options_.node.membership;
  membership.link_mbps.resize(options_.host_count);
  for (const HostId host : hosts) {
    membership.link_mbps[host] = is_member ? options_.fabric.link_mbps : 0;
    if (is_member) {
      membership.removed_hosts.erase(host);
    } else {
      membership.removed_hosts.insert(host);
    }
  }
  SetMembership(std::move(membership));
}

void SimulatedCluster::SetLabels(const std::vector<HostLabels>& labels) {
  Membership membership = *options_.node.membership;
  membership.domains = FailureDomains(labels);
  SetMembership(std::move(membership));
}

void SimulatedCluster::SetLabelsAt(HostId host, const std::vector<HostLabels>& labels) {
  auto membership = std::make_shared<Membership>(*options_.node.membership);
  membership->domains = FailureDomains(labels);
  GetHost(host).SetMembership(std::move(membership));
}

void SimulatedCluster::SetConfiguredMbps(HostId host, double link_mbps) {
  Membership membership = *options_.node.membership;
  membership.link_mbps.at(host) = link_mbps;
  SetMembership(std::move(membership));
}

void SimulatedCluster::SetRecoveryId(HostId host, RecoveryId id) {
  const auto copy_with_id = [&](const Membership& membership) {
    auto copy = std::make_shared<Membership>(membership);
    copy->recovery_ids[host] = id;
    return copy;
  };
  options_.node.membership = copy_with_id(*options_.node.membership);
  GetHost(host).SetMembership(copy_with_id(GetHost(host).GetMembership()));
}

Membership SimulatedCluster::CopyMembershipWithout(const std::vector<HostId>& hosts) const {
  Membership membership = *options_.node.membership;
  for (const HostId host : hosts) membership.link_mbps.at(host) = 0;
  return membership;
}

void SimulatedCluster::OmitMembers(const std::vector<HostId>& hosts) {
  SetMembership(CopyMembershipWithout(hosts));
}

void SimulatedCluster::OmitMembersAt(HostId host, const std::vector<HostId>& omitted_hosts,
                                     bool is_declared) {
  auto membership = std::make_shared<Membership>(CopyMembershipWithout(omitted_hosts));
  if (is_declared) membership->removed_hosts.insert(omitted_hosts.begin(), omitted_hosts.end());
  GetHost(host).SetMembership(std::move(membership));
}

void SimulatedCluster::SetMembership(Membership membership) {
  options_.node.membership = std::make_shared<Membership>(std::move(membership));
  for (SimulatedHost& host : hosts_) host.SetMembership(options_.node.membership);
}

NodeMetrics SimulatedCluster::SumMetrics() const {
  NodeMetrics sum;
  for (const SimulatedHost& host : hosts_) AddMetrics(host.GetMetrics(), sum);
  return sum;
}

void SimulatedCluster::RunFor(Duration duration) {
  const Time limit = GetTime() + duration;
  while (queue_.RunNext(limit)) {
  }
}

bool SimulatedCluster::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const Time limit = GetTime() + timeout;
  while (!condition()) {
    if (!queue_.RunNext(limit)) return condition();
  }
  return true;
}

}  // namespace coflow
