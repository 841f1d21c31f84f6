#include <fmt/format.h>

#include "doctor/checks.h"

namespace coflow {
namespace {

Finding CheckHistory(const nlohmann::json& history) {
  const std::string state = history.at("state");
  const std::string message = history.at("message");
  if (state == "ready") return {"history", Severity::kOk, "the host has caught up"};
  if (state == "starting") {
    return {"history", Severity::kWarning, "the host is catching up with its witnesses",
            "Run `coflow doctor` again in a few seconds."};
  }
  Finding finding{"history", Severity::kFailure, message,
                  "Stop any other daemon that has this host's id, and restart this one."};
  if (state == "needs_init") {
    finding.remedy =
        "Start the silent hosts. Run `coflow init` if this host has never run, or `coflow recover` "
        "if it has and they will not return.";
  } else if (state == "needs_second_host") {
    finding.severity = Severity::kWarning;
    finding.remedy =
        "Gathers work. For stored coflows, add a host, or set allow_single_copy and restart.";
  } else if (state == "needs_recovery") {
    finding.remedy = "Start the missing hosts. If their disks are lost, run `coflow recover`.";
  } else if (state == "conflicting") {
    finding.remedy = "Run `coflow recover`.";
  }
  return finding;
}

// CheckHistory reports a host that a mismatch has stopped.
std::optional<Finding> CheckRecoveryId(const nlohmann::json& history) {
  const auto id = history.value<uint32_t>("recovery_id", 0);
  const auto configured_id = history.value<uint32_t>("configured_recovery_id", 0);
  if (id == configured_id || history.at("state") != "ready") return std::nullopt;
  if (configured_id == 0) {
    return Finding{"recovery_id", Severity::kFailure,
                   "the cluster file lacks this host's recovery_id, so the loss of its disk could "
                   "undo releases",
                   fmt::format("Set `recovery_id = {}` in this host's entry, and reload.", id)};
  }
  return Finding{
      "recovery_id", Severity::kFailure,
      fmt::format("this host's history lacks recovery_id {} of the cluster file, so it would not "
                  "resume after a restart",
                  configured_id),
      fmt::format("Run `coflow recover`. If no daemon has run that with this id, {} and reload.",
                  id == 0 ? "delete the key" : fmt::format("set `recovery_id = {}`", id))};
}

Finding CheckDirectoryId(const nlohmann::json& info) {
  const std::string message =
      "the data directory has id " + info.at("directory_id").get<std::string>();
  if (info.at("detects_restores") == true) return {"directory_id", Severity::kOk, message};
  return {"directory_id", Severity::kWarning,
          message + ", but its file system cannot tell a restored backup from the original",
          "Delete the file directory_id after every restore, or use ext4, XFS or btrfs."};
}

Finding CheckQuarantine(const nlohmann::json& node) {
  const auto count = node.value<uint64_t>("quarantined_coflows", 0);
  if (count == 0) return {"quarantine", Severity::kOk, "no coflow is quarantined"};
  return {
      "quarantine", Severity::kWarning,
      fmt::format("Read gives outcome_unknown for {} of the coflows, which may have been released",
                  count),
      "Have their jobs read them with allow_unknown_status or release them, or run `coflow "
      "recover --assume-current`."};
}

Finding CheckOrphans(const nlohmann::json& info) {
  const nlohmann::json& node = info.at("node");
  const auto count = node.at("orphaned_flows").get<uint64_t>();
  if (const auto receivers = info.value("receivers_in_orphan_review", std::vector<HostId>());
      !receivers.empty()) {
    return {"orphans", Severity::kWarning,
            fmt::format("{} of the flows are orphaned so far, and those for hosts {} are unchecked",
                        count, fmt::join(receivers, ", ")),
            "Run `coflow doctor` again in a few seconds. If this stays, run it on those hosts."};
  }
  if (count == 0) return {"orphans", Severity::kOk, "no flow is orphaned"};
  return {
      "orphans", Severity::kWarning,
      fmt::format("orphan_retention will erase {} of the flows ({} bytes), for lack of a manifest",
                  count, node.at("orphaned_bytes").get<uint64_t>()),
      "See `coflow orphans list`, then `coflow orphans export` or `coflow orphans prune`."};
}

}  // namespace

std::vector<Finding> CheckDurability(const nlohmann::json& info) {
  // The node has no data directory, or the daemon is still that of 0.6.0.
  if (!info.contains("directory_id")) return {};
  std::vector<Finding> findings{CheckDirectoryId(info), CheckHistory(info.at("history")),
                                CheckQuarantine(info.at("node")), CheckOrphans(info)};
  if (auto finding = CheckRecoveryId(info.at("history"))) findings.push_back(std::move(*finding));
  return findings;
}

}  // namespace coflow
