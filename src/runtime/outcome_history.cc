#include "runtime/outcome_history.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ipc/report_json.h"

namespace coflow {
namespace {

nlohmann::json ConvertOtherReplicas(const SlowFlow& flow) {
  constexpr std::array kOutcomeNames{"silent", "overloaded", "failed"};
  auto replicas = nlohmann::json::array();
  for (const auto [host, outcome] : flow.other_replicas) {
    replicas.push_back(
        {{"host", host}, {"outcome", kOutcomeNames.at(static_cast<size_t>(outcome))}});
  }
  return replicas;
}

nlohmann::json ConvertShardError(const std::optional<Error>& error) {
  if (!error) return nullptr;
  return {{"code", GetName(error->code)}, {"message", error->message}};
}

}  // namespace

void OutcomeHistory::AddOutcome(Time now, const OutcomeRecord& record) {
  const bool is_failure = !IsSuccess(record) && record.miss_reason != MissReason::kCancelled;
  EntryRing& ring = is_failure ? failures_ : other_outcomes_;
  if (ring.entries.size() < kMaxEntryCount) ring.entries.emplace_back();
  Entry& entry = ring.entries[ring.added_count++ % kMaxEntryCount];
  entry.end_time = now;
  entry.record = record;
  entry.service = std::exchange(entry.record.service, {});
  const DemotionCause* cause = std::exchange(entry.record.demotion_cause, nullptr);
  entry.demotion_cause = cause != nullptr ? std::optional(*cause) : std::nullopt;
  const std::span<const SlowFlow> flows = std::exchange(entry.record.slow_flows, {});
  entry.slow_flows.assign(flows.begin(), flows.end());
  entry.stalled_time = SumStallsSince(now - record.finished_after);
}

void OutcomeHistory::AddStall(Time start_time, Time end_time) {
  if (!stalls_.empty()) start_time = std::max(start_time, stalls_.front().second);
  if (stalls_.size() == kMaxStallCount) stalls_.pop_back();
  stalls_.emplace_front(start_time, end_time);
}

Duration OutcomeHistory::SumStallsSince(Time start_time) const {
  Duration sum{};
  for (const auto& [stall_start, stall_end] : stalls_) {
    if (stall_end <= start_time) break;
    sum += stall_end - std::max(stall_start, start_time);
  }
  return sum;
}

nlohmann::json OutcomeHistory::ListOutcomes(Time now, uint32_t uid,
                                            const nlohmann::json& filter) const {
  const bool has_id = filter.contains("id");
  const auto id = filter.value<CoflowId>("id", 0);
  const auto rank = filter.value<uint64_t>("rank", 0);
  const std::string service = filter.value("service", "");
  std::vector<const Entry*> matches;
  for (const EntryRing* ring : {&failures_, &other_outcomes_}) {
    for (size_t age = 1; age <= ring->entries.size() && matches.size() < kMaxListedCount; ++age) {
      const Entry& entry = ring->entries[(ring->added_count - age) % kMaxEntryCount];
      if ((uid == 0 || uid == entry.record.owner_uid) && (!has_id || id == entry.record.id) &&
          (rank == 0 || rank == entry.record.rank) &&
          (service.empty() || service == entry.service)) {
        matches.push_back(&entry);
      }
    }
    if (!has_id) break;
  }
  auto outcomes = nlohmann::json::array();
  for (const Entry* entry : matches) outcomes.push_back(ConvertEntry(now, *entry));
  return {{"outcomes", std::move(outcomes)}};
}

nlohmann::json OutcomeHistory::ConvertEntry(Time now, const Entry& entry) {
  auto slow_flows = nlohmann::json::array();
  for (const SlowFlow& flow : entry.slow_flows) {
    slow_flows.push_back({{"id", flow.id},
                          {"sender", flow.sender},
                          {"receiver", flow.receiver},
                          {"stage", GetStageName(flow.stage)},
                          {"is_host_unreachable", flow.is_host_unreachable},
                          {"request_count", flow.request_count},
                          {"other_replicas", ConvertOtherReplicas(flow)},
                          {"error", ConvertShardError(flow.error)},
                          {"requested_after_ms", ConvertToMilliseconds(flow.requested_after)}});
  }
  const OutcomeRecord& record = entry.record;
  return {{"id", record.id},
          {"owner_uid", record.owner_uid},
          {"service", entry.service.empty() ? nlohmann::json() : nlohmann::json(entry.service)},
          {"age_ms", ConvertToMilliseconds(now - entry.end_time)},
          {"timeout_ms", ConvertToMilliseconds(record.timeout)},
          {"weight", record.weight},
          {"status", GetName(record.status)},
          {"miss_reason", GetName(record.miss_reason)},
          {"admitted_after_ms", ConvertToMilliseconds(record.admitted_after)},
          {"demoted_after_ms", ConvertToMilliseconds(record.demoted_after)},
          {"finished_after_ms", ConvertToMilliseconds(record.finished_after)},
          {"demotion_cause", ConvertDemotionCause(entry.demotion_cause)},
          {"flow_count", record.flow_count},
          {"delivered_flow_count", record.delivered_flow_count},
          {"delivered_bytes", record.delivered_bytes},
          {"retry_count", record.retry_count},
          {"hedge_count", record.hedge_count},
          {"lead_stalled_ms", ConvertToMilliseconds(entry.stalled_time)},
          {"slow_flows", std::move(slow_flows)}};
}

}  // namespace coflow
