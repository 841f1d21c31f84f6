#include <fmt/format.h>

#include "core/status/timing.h"
#include "doctor/checks.h"

namespace coflow {
namespace {

constexpr const char* kPruneRemedy =
    "Jobs may have crashed before releasing. Find their coflows with `coflow list`, and release "
    "them with `coflow prune`.";
constexpr const char* kCopyRemedy =
    "A second copy stays until its receiver releases the flow. Run `coflow list` and `coflow "
    "prune` "
    "on the receivers, or raise storage_quota_bytes.";

Finding CheckStorageQuota(const nlohmann::json& info, double free_bytes) {
  const auto quota_bytes = info.at("storage_quota_bytes").get<double>();
  const auto stored_bytes = info.at("node").at("stored_bytes").get<double>();
  // The quota applies to the two separately. A daemon of 0.5.0 does not report the second.
  const double copy_bytes = info.at("node").value("held_copy_bytes", 0.0);
  const std::string usage = fmt::format(
      "unreleased flows hold {:.3g} GB and second copies {:.3g} GB; storage_quota_bytes allows "
      "each "
      "{:.4g} GB",
      stored_bytes / 1e9, copy_bytes / 1e9, quota_bytes / 1e9);
  if (stored_bytes >= quota_bytes) {
    return {"quota", Severity::kFailure, usage + ", so new coflows are refused", kPruneRemedy};
  }
  // A Send is refused if its copy would exceed a limit. This assumes one of the mean size.
  const double copy_count = info.at("node").value("held_copies", 0.0);
  const double next_copy_bytes = copy_bytes + (copy_count > 1 ? copy_bytes / copy_count : 1);
  if (next_copy_bytes > quota_bytes) {
    return {"quota", Severity::kFailure, usage + ", so new Sends are refused", kCopyRemedy};
  }
  if (next_copy_bytes > info.value("user_quota_share", 1.0) * quota_bytes) {
    return {
        "quota", Severity::kFailure,
        usage + ", so a user that owns all those copies is at its user_quota_share and cannot Send",
        kCopyRemedy};
  }
  if (2 * stored_bytes >= quota_bytes) return {"quota", Severity::kWarning, usage, kPruneRemedy};
  if (2 * copy_bytes >= quota_bytes) return {"quota", Severity::kWarning, usage, kCopyRemedy};
  if (quota_bytes - stored_bytes <= free_bytes) return {"quota", Severity::kOk, usage};
  return {"quota", Severity::kWarning,
          usage + fmt::format(", but the disk has only {:.3g} GB free, so one user can fill it",
                              free_bytes / 1e9),
          fmt::format("Set storage_quota_bytes to about {:.3g} GB. The rest is for the copies of "
                      "sent flows and for the log's compaction.",
                      (stored_bytes + free_bytes) / 3e9)};
}

Finding CheckCoflowCount(const nlohmann::json& info) {
  const auto limit = info.at("max_coflow_count").get<uint64_t>();
  const nlohmann::json& node = info.at("node");
  const auto get_count = [&](const char* name) { return node.value(name, uint64_t{0}); };
  // The limit applies to each role separately.
  const uint64_t running_count =
      std::max({get_count("running_lead_coflows"), get_count("receiving_coflows"),
                get_count("sending_coflows"), get_count("running_gathers")});
  const uint64_t unreleased_count = get_count("inbound_coflows");
  const uint64_t led_count = get_count("lead_coflows");
  const uint64_t led_limit = kIdleCoflowMultiple * limit;
  const std::string usage =
      fmt::format("{} running coflows and {} unreleased stored ones; max_coflow_count is {}",
                  running_count, unreleased_count, limit);
  if (2 * led_count >= led_limit && running_count < limit) {
    return {"coflows", led_count >= led_limit ? Severity::kFailure : Severity::kWarning,
            usage + fmt::format(", and the host remembers {} of at most {} coflows that it led",
                                led_count, led_limit),
            "A lead remembers a coflow for some time after its end. Raise max_coflow_count, or "
            "spread the coflows over more leads."};
  }
  if (2 * running_count >= limit) {
    return {"coflows", running_count >= limit ? Severity::kFailure : Severity::kWarning, usage,
            "Find their owner with `coflow top`, and end abandoned ones with `coflow cancel`."};
  }
  if (2 * unreleased_count >= limit) return {"coflows", Severity::kWarning, usage, kPruneRemedy};
  return {"coflows", Severity::kOk, usage};
}

}  // namespace

std::vector<Finding> CheckCapacity(const nlohmann::json& info) {
  // After an error the free space is the largest value, and CheckDisk reports the error.
  std::error_code error;
  const auto space = std::filesystem::space(info.at("data_directory").get<std::string>(), error);
  return {CheckStorageQuota(info, static_cast<double>(space.available)), CheckCoflowCount(info)};
}

}  // namespace coflow
