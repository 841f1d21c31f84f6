#include "runtime/outcome_statistics.h"

namespace coflow {
namespace {

// Prometheus computes no increase for the first sample of a series, so every reason starts at zero.
OutcomeGroup CreateOutcomeGroup(std::optional<uint32_t> uid, bool is_gather,
                                std::string_view service) {
  using enum MissReason;
  OutcomeGroup group{.uid = uid, .is_gather = is_gather, .service = std::string(service)};
  group.count_by_reason = {{kNone, 0}, {kDeadline, 0}, {kCancelled, 0}, {kRefused, 0}};
  if (is_gather) {
    group.count_by_reason.insert({{kEnoughReplies, 0}, {kShardFailed, 0}});
  } else {
    group.count_by_reason.emplace(kFlowFailed, 0);
  }
  return group;
}

}  // namespace

void OutcomeStatistics::AddOutcome(const OutcomeRecord& record) {
  OutcomeGroup& group = FindOrAddGroup(record);
  ++group.count_by_reason[record.miss_reason];
  group.delivered_bytes += record.delivered_bytes;
  if (record.demoted_after) ++group.demoted_count;
  if (record.admitted_after && record.miss_reason == MissReason::kDeadline)
    ++group.admitted_late_count;
  if (!IsSuccess(record)) return;
  const std::chrono::duration<double> latency = record.finished_after;
  group.latency.AddValue(latency.count());
  group.slack.AddValue(std::max(0.0, 1 - latency / record.timeout));
}

OutcomeGroup& OutcomeStatistics::FindOrAddGroup(const OutcomeRecord& record) {
  std::optional<uint32_t> uid = record.owner_uid;
  if (users_.size() >= kMaxUserCount && !users_.contains(uid)) uid.reset();
  UserGroups& user = users_[uid];
  if (record.service.empty()) {
    if (!user.stored) user.stored = CreateOutcomeGroup(uid, false, "");
    return *user.stored;
  }
  // The rest of a name identifies one process, and would soon use up the user's labels.
  const auto name = std::string_view(record.service).substr(0, record.service.find('#'));
  auto group = user.gathers.find(name);
  if (group != user.gathers.end()) return group->second;
  const std::string_view service = uid && user.gathers.size() < kMaxServicesPerUser ? name : "";
  group = user.gathers.find(service);
  if (group != user.gathers.end()) return group->second;
  return user.gathers.emplace(service, CreateOutcomeGroup(uid, true, service)).first->second;
}

std::vector<OutcomeGroup> OutcomeStatistics::ListGroups() const {
  std::vector<OutcomeGroup> groups;
  for (const auto& [uid, user] : users_) {
    if (user.stored) groups.push_back(*user.stored);
    for (const auto& [service, group] : user.gathers) groups.push_back(group);
  }
  return groups;
}

}  // namespace coflow
