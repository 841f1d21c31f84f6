#include "runtime/outcome_statistics.h"

namespace coflow {
namespace {

constexpr Duration kMaxCallbackDelayAge = std::chrono::seconds(10);

// The rest of a name identifies one process, and would soon use up the user's labels.
std::string_view GetServiceLabel(std::string_view service) {
  return service.substr(0, service.find('#'));
}

void AddGatherOutcome(Time now, const OutcomeRecord& record, OutcomeGroup& group) {
  if (record.miss_reason != MissReason::kCancelled && record.flow_count > 0)
    group.coverage.AddValue(1.0 * record.delivered_flow_count / record.flow_count);
  if (record.last_reply) group.last_replies.AddTiming(record.last_reply->timing);
  // The client is not trusted.
  const Duration delay = std::clamp(record.callback_delay, Duration::zero(), kMaxGatherTimeout);
  group.callback_delay.AddValue(std::chrono::duration<double>(delay).count());
  group.callback_lateness.RecordEvent(now - delay, now);
  if (4 * delay >= record.timeout) group.severe_callback_lateness.RecordEvent(now - delay, now);
  group.end_time = now;
}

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

void TimingSums::AddTiming(const ShardTiming& timing) {
  ++count;
  request_delay_us += timing.request_delay_us;
  network_time_us += timing.network_time_us;
  host_delay_us += timing.host_delay_us;
  queue_time_us += timing.queue_time_us;
  handler_time_us += timing.handler_time_us;
}

void OutcomeStatistics::AddOutcome(Time now, const OutcomeRecord& record) {
  OutcomeGroup& group = FindOrAddGroup(record);
  const MissReason reason = GetCountedReason(record);
  ++group.count_by_reason[reason];
  if (group.is_gather) AddGatherOutcome(now, record, group);
  group.delivered_bytes += record.delivered_bytes;
  if (record.demoted_after) ++group.demoted_count;
  if (record.admitted_after && reason == MissReason::kDeadline) ++group.admitted_late_count;
  if (!IsSuccess(record)) return;
  const std::chrono::duration<double> latency = record.finished_after;
  group.latency.AddValue(latency.count());
  const std::chrono::duration<double> wait =
      record.sufficient_after.value_or(record.finished_after);
  group.slack.AddValue(std::max(0.0, 1 - wait / record.timeout));
}

OutcomeGroup& OutcomeStatistics::FindOrAddGroup(const OutcomeRecord& record) {
  std::optional<uint32_t> uid = record.owner_uid;
  if (users_.size() >= kMaxUserCount && !users_.contains(uid)) uid.reset();
  UserGroups& user = users_[uid];
  if (record.service.empty()) {
    if (!user.stored) user.stored = CreateOutcomeGroup(uid, false, "");
    return *user.stored;
  }
  const std::string_view name = GetServiceLabel(record.service);
  auto group = user.gathers.find(name);
  if (group != user.gathers.end()) return group->second;
  const std::string_view service = uid && user.gathers.size() < kMaxServicesPerUser ? name : "";
  group = user.gathers.find(service);
  if (group != user.gathers.end()) return group->second;
  return user.gathers.emplace(service, CreateOutcomeGroup(uid, true, service)).first->second;
}

std::optional<LatenessMeter::Lateness> OutcomeStatistics::FindCallbackDelay(
    Time now, std::string_view service) const {
  std::optional<LatenessMeter::Lateness> worst;
  for (const auto& [uid, user] : users_) {
    for (const auto& [label, group] : user.gathers) {
      if ((!service.empty() && label != GetServiceLabel(service)) ||
          group.end_time <= now - kMaxCallbackDelayAge)
        continue;
      auto& [recurring, maximum] = worst ? *worst : worst.emplace();
      recurring = std::max(recurring, group.callback_lateness.GetLateness(now).recurring);
      maximum = std::max(maximum, group.severe_callback_lateness.GetLateness(now).maximum);
    }
  }
  return worst;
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
