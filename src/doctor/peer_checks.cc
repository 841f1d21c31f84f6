#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/queues.h"
#include "base/units.h"
#include "doctor/checks.h"

namespace coflow {
namespace {

constexpr std::array<uint32_t, 7> kCommonMtus{4000, 1500, 1460, 1420, 1400, 1280, 576};

std::vector<int> ListKeyIds(const HostSettings& settings) {
  std::vector<int> ids;
  for (int id = 0; id < kKeyIdCount; ++id) {
    if ((settings.key_mask >> id & 1) != 0) ids.push_back(id);
  }
  return ids;
}

std::string DescribeKeys(const HostSettings& settings) {
  return fmt::format("keys {} with active key {}", fmt::join(ListKeyIds(settings), ", "),
                     settings.active_key_id);
}

// For two hosts with the same key ids and active key, which has authenticated the probe.
std::optional<std::string> CompareSecrets(const HostSettings& remote, const HostSettings& local) {
  const std::vector<int> ids = ListKeyIds(local);
  if (ids.size() <= 1) return std::nullopt;
  if (remote.key_fingerprints.size() != ids.size() || local.key_fingerprints.size() != ids.size())
    return "the secrets of inactive keys cannot be compared with a daemon of 0.5.0";
  std::vector<int> differing_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (remote.key_fingerprints[index] != local.key_fingerprints[index])
      differing_ids.push_back(ids[index]);
  }
  if (differing_ids.empty()) return std::nullopt;
  return fmt::format("key {} has another secret than on this host", fmt::join(differing_ids, ", "));
}

class PeerChecker {
 public:
  PeerChecker(std::span<const HostInfo> peers, const ProbeFunction& probe, Duration timeout)
      : client_(probe, timeout) {
    for (const HostInfo& peer : peers) names_[peer.id] = peer.name;
  }

  Result<std::vector<Finding>> RunChecks() {
    const ProbeReplies replies = CheckReachability();
    if (!replies.empty()) {
      std::vector<HostId> reachable;
      for (const auto& [host, reply] : replies) reachable.push_back(host);
      CheckSettings(replies);
      CheckMtu(reachable);
      CheckDscp(reachable);
    }
    if (const std::optional<Error>& error = client_.GetError()) return tl::unexpected(*error);
    return std::move(findings_);
  }

 private:
  // Leaves in `pending` the hosts that never answered.
  ProbeReplies ProbeHosts(std::vector<HostId>& pending, uint32_t queue, uint32_t packet_bytes) {
    return client_.ProbeHosts(pending, {.queue = queue, .packet_bytes = packet_bytes});
  }

  [[nodiscard]] std::string ListHosts(std::span<const HostId> hosts) const {
    std::vector<std::string> names;
    names.reserve(hosts.size());
    for (const HostId host : hosts) names.push_back(names_.at(host));
    return AbbreviateNames(std::move(names));
  }

  // Adds one finding for each distinct problem, or else `ok_message`.
  void AddFindings(const char* check, Severity severity,
                   const std::map<std::string, std::vector<HostId>>& hosts_by_problem,
                   const std::string& remedy, const std::string& ok_message) {
    if (hosts_by_problem.empty()) findings_.push_back({check, Severity::kOk, ok_message});
    for (const auto& [problem, hosts] : hosts_by_problem) {
      findings_.push_back({check, severity, ListHosts(hosts) + ": " + problem, remedy});
    }
  }

  ProbeReplies CheckReachability() {
    std::vector<HostId> silent;
    for (const auto& [host, name] : names_) silent.push_back(host);
    ProbeReplies replies = ProbeHosts(silent, kControlQueue, 0);
    if (!silent.empty()) {
      findings_.push_back(
          {"peers", Severity::kFailure,
           fmt::format("no answer from {} of {}: {}", silent.size(), names_.size(),
                       ListHosts(silent)),
           "On those hosts, check that coflowd runs, that its UDP port is open in both directions, "
           "and that it has loaded this cluster file and key file. A rising "
           "link_unauthenticated_datagrams there means that the files differ."});
    } else if (replies.empty()) {
      findings_.push_back({"peers", Severity::kOk, "no other host to probe"});
    } else {
      const auto slowest = std::ranges::max_element(
          replies, {}, [](const auto& entry) { return entry.second.rtt_ns; });
      findings_.push_back(
          {"peers", Severity::kOk,
           fmt::format("{0} of {0} answered; the largest RTT is {1:.2f} ms ({2})", replies.size(),
                       static_cast<double>(slowest->second.rtt_ns) / 1e6,
                       names_.at(slowest->first))});
    }
    return replies;
  }

  void CheckSettings(const ProbeReplies& replies) {
    // A joiner has no cluster file.
    const auto describe = [](const HostSettings& settings, bool is_joiner) {
      return fmt::format("{}DSCP {} and mtu {}",
                         is_joiner ? "" : fmt::format("{} hosts, ", settings.host_count),
                         fmt::join(settings.dscp_map, "/"), settings.mtu);
    };
    std::map<std::string, std::vector<HostId>> cluster_problems;
    std::map<std::string, std::vector<HostId>> key_problems;
    for (const auto& [host, reply] : replies) {
      const auto compare = [&, host = host](auto& problems, const std::string& remote,
                                            const std::string& local) {
        if (remote != local) {
          problems[fmt::format("{}, but this host has {}", remote, local)].push_back(host);
        }
      };
      const bool has_joiner = settings_.host_count == 0 || reply.settings.host_count == 0;
      compare(cluster_problems, describe(reply.settings, has_joiner),
              describe(settings_, has_joiner));
      compare(key_problems, DescribeKeys(reply.settings), DescribeKeys(settings_));
      if (DescribeKeys(reply.settings) != DescribeKeys(settings_)) continue;
      if (const auto problem = CompareSecrets(reply.settings, settings_))
        key_problems[*problem].push_back(host);
    }
    AddFindings("settings", Severity::kWarning, cluster_problems,
                "Copy one cluster file to every host and run `coflow reload` on each; a change of "
                "mtu needs a restart.",
                "every answering peer has " + describe(settings_, settings_.host_count == 0));
    AddFindings("keys", Severity::kWarning, key_problems,
                "Copy the key file to every host and run `coflow reload` on each, before the next "
                "step of a rotation.",
                "every answering peer has " + DescribeKeys(settings_));
  }

  void CheckMtu(std::vector<HostId> pending) {
    const uint32_t mtu = settings_.mtu;
    ProbeHosts(pending, kControlQueue, mtu);
    std::map<std::string, std::vector<HostId>> problems;
    for (const uint32_t size : kCommonMtus) {
      if (size >= mtu) continue;
      for (const auto& [host, reply] : ProbeHosts(pending, kControlQueue, size)) {
        problems[fmt::format("packets of {} bytes are lost; {} bytes pass", mtu, size)].push_back(
            host);
      }
    }
    if (!pending.empty()) problems["only the smallest packets pass"] = pending;
    AddFindings("mtu", Severity::kFailure, problems,
                "Raise the MTU of the path, or set `mtu` in the cluster file to a size that passes "
                "and restart the daemons.",
                fmt::format("packets of {} bytes pass in both directions", mtu));
  }

  void CheckDscp(const std::vector<HostId>& hosts) {
    std::map<HostId, std::vector<std::string>> changes;
    for (const uint8_t queue : kUsedQueues) {
      const uint32_t dscp = settings_.dscp_map.at(queue - kDemotedQueue);
      std::vector<HostId> silent = hosts;
      for (const auto& [host, reply] : ProbeHosts(silent, queue, 0)) {
        if (reply.outbound_dscp == dscp && reply.inbound_dscp == dscp) continue;
        changes[host].push_back(
            fmt::format("{} as {}/{}", dscp, reply.outbound_dscp, reply.inbound_dscp));
      }
      for (const HostId host : silent) changes[host].push_back(fmt::format("{} never", dscp));
    }
    std::map<std::string, std::vector<HostId>> problems;
    for (const auto& [host, items] : changes) {
      problems[fmt::format("DSCP arrives (there/here) {}", fmt::join(items, ", "))].push_back(host);
    }
    AddFindings("dscp", Severity::kWarning, problems,
                "Make every switch, hypervisor and tunnel on the path trust DSCP; see "
                "docs/switch-queues.md. Until then, bulk traffic can delay deadline traffic.",
                "all 4 classes arrive unchanged in both directions");
  }

  ProbeClient client_;
  const HostSettings& settings_ = client_.GetLocalSettings();
  std::map<HostId, std::string> names_;
  std::vector<Finding> findings_;
};

}  // namespace

Result<std::vector<Finding>> CheckPeers(std::span<const HostInfo> peers, const ProbeFunction& probe,
                                        Duration timeout) {
  return PeerChecker(peers, probe, timeout).RunChecks();
}

}  // namespace coflow
