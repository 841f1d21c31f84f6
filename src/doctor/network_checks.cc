#include <fmt/format.h>

#include <fstream>

#include "doctor/checks.h"

namespace coflow {
namespace {

Finding CheckHostQueue(uint64_t drop_count) {
  if (drop_count == 0) {
    return {"host_queue", Severity::kOk,
            "the qdisc has dropped nothing; Linux's default one ignores the DSCP, so on a busy "
            "host use `tc` as in docs/switch-queues.md"};
  }
  return {"host_queue", Severity::kWarning,
          fmt::format("the qdisc has dropped {} datagrams", drop_count),
          "Linux's default qdisc ignores the DSCP. Replace it with `tc` as in "
          "docs/switch-queues.md, and check that link_mbps is not above the interface's rate."};
}

}  // namespace

std::vector<Finding> CheckNetwork(const nlohmann::json& info) {
  const nlohmann::json& link = info.at("link");
  std::vector<Finding> findings{CheckHostQueue(link.at("link_socket_send_drops"))};
  if (const uint64_t count = link.at("link_version_mismatches"); count > 0) {
    findings.push_back({"version", Severity::kWarning,
                        fmt::format("{} datagrams since the start had another wire format version; "
                                    "the daemon's log names their hosts",
                                    count),
                        "Run the same release on every host."});
  }
  if (info.at("node").at("duplicate_host_reports") > 0) {
    findings.push_back(
        {"host_ids", Severity::kWarning,
         "two running nodes have used one host id since the start; the daemon's log names it",
         "Stop one of them, or give it another id."});
  }
  // Only the initial network namespace has this file.
  uint64_t neighbour_limit = 0;
  const uint64_t host_count = info.at("host_count");
  if (std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> neighbour_limit &&
      neighbour_limit < host_count) {
    findings.push_back(
        {"neighbours", Severity::kWarning,
         fmt::format("the kernel's neighbour table holds {} hosts, and the cluster has {}",
                     neighbour_limit, host_count),
         fmt::format("If they share one subnet, set gc_thresh2 and gc_thresh3 in "
                     "net.ipv4.neigh.default, or net.ipv6.neigh.default, to {}.",
                     2 * host_count)});
  }
  return findings;
}

}  // namespace coflow
