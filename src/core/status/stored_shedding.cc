#include "core/status/stored_shedding.h"

#include "core/status/log_writer.h"

namespace coflow {
namespace {

// The lead, and then the hosts of the first slice of `list` if any host has a threshold.
std::vector<HostId> ListCheckedHosts(const LoadShedder& shedder, const CoflowSpec& spec,
                                     const FlowList& list) {
  std::vector<HostId> hosts{spec.lead};
  if (!shedder.HasThresholds()) return hosts;
  for (const auto& [receiver, flows] : list.receivers) {
    hosts.push_back(receiver);
    for (const ListedFlow& flow : flows) {
      if (hosts.size() >= kSliceSize) return hosts;
      hosts.push_back(flow.sender);
    }
  }
  return hosts;
}

}  // namespace

std::optional<DemotionCause> CheckStoredQuery(LoadShedder& shedder, const CoflowSpec& spec,
                                              CoflowKey key, const FlowList& list, Duration age,
                                              RunningToken& token) {
  if (!CanShed(spec)) return std::nullopt;
  Query query = DescribeStoredQuery(spec, key);
  query.age = age;
  if (auto cause = shedder.CheckQuery(query)) return cause;
  for (const HostId host : ListCheckedHosts(shedder, spec, list)) {
    if (auto cause = shedder.CheckHost(query, host)) return cause;
  }
  shedder.RecordFlows(query.uid, spec.flow_count);
  token = std::move(query.token);
  return std::nullopt;
}

void RecordCompleteQuery(LoadShedder& shedder, const CoflowSpec& spec, CoflowKey key,
                         const FlowList& list, Duration delay) {
  if (!CanShed(spec)) return;
  std::vector<HostDelay> delays;
  for (const HostId host : ListCheckedHosts(shedder, spec, list)) delays.push_back({host, delay});
  shedder.RecordDelays(DescribeStoredQuery(spec, key), delays);
}

void RecordMissedQuery(LoadShedder& shedder, Peers& peers, const CoflowSpec& spec, CoflowKey key,
                       Time start_time, const OutcomeRecord& record) {
  if (!CanShed(spec)) return;
  const Query query = DescribeStoredQuery(spec, key);
  if (record.demotion_cause != nullptr) {
    return shedder.RecordDemotedMiss(query, record.demotion_cause->host);
  }
  std::vector<HostDelay> delays;
  // With no flow absent, the coflow waited for a sync or for its commit.
  if (record.slow_flows.empty()) delays.push_back({spec.lead, spec.timeout, /*has_expired=*/true});
  for (const SlowFlow& flow : record.slow_flows) {
    const bool is_fan_in = flow.receiver == spec.lead && flow.sender != kUnknownHost;
    const HostId host = is_fan_in ? flow.sender : flow.receiver;
    if (peers.IsResponsive(host, start_time)) {
      delays.push_back({host, spec.timeout, /*has_expired=*/true});
    }
  }
  shedder.RecordDelays(query, delays);
}

}  // namespace coflow
