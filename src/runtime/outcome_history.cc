#include "runtime/outcome_history.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ipc/report_json.h"
#include "runtime/straggler_counter.h"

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

// The gather ended at `end_time`, if this reply has ended it, and otherwise that is 0.
nlohmann::json ConvertReply(const std::optional<TimedReply>& reply, Duration end_time) {
  if (!reply) return nullptr;
  nlohmann::json json = ConvertTiming(reply->timing.Expand(end_time));
  // The node knows only its own part of the callback delay.
  json["lead_delay_ms"] = end_time > Duration::zero() ? json["callback_delay_ms"] : nullptr;
  json.erase("callback_delay_ms");
  json.update(
      {{"id", reply->shard_id},
       {"sender", reply->host},
       {"latency_ms", ConvertToMilliseconds(std::max(reply->timing.GetLatency(), end_time))}});
  return json;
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
    for (size_t age = 0; age < ring->entries.size() && matches.size() < kMaxListedCount; ++age) {
      const Entry& entry = *ring->Find(age);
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
  if (has_id && !matches.empty() && !matches.front()->service.empty())
    outcomes.front()["callback_delay_ms"] =
        ConvertToMilliseconds(FindCallbackDelay(*matches.front()));
  return {{"outcomes", std::move(outcomes)}};
}

Duration OutcomeHistory::FindCallbackDelay(const Entry& entry) const {
  // A client repeats a delay for up to as long again, and forgets it after three timeouts. A
  // refusal is the result of earlier delays.
  const Duration period = 3 * entry.record.timeout;
  const Time min_time =
      entry.end_time - (entry.record.miss_reason == MissReason::kRefused ? period : Duration{});
  Duration max_delay = entry.record.callback_delay;
  std::pair next_gather(entry.end_time + period, Duration{});  // Its start time and its delay.
  for (const EntryRing* ring : {&failures_, &other_outcomes_}) {
    for (size_t age = 0; age < ring->entries.size(); ++age) {
      const auto& other = *ring->Find(age);
      if (other.end_time < min_time) break;
      if (other.record.client_id != entry.record.client_id) continue;
      const Time start_time = other.end_time - other.record.finished_after;
      const Duration delay = other.record.callback_delay;
      if (start_time - 2 * delay <= entry.end_time) max_delay = std::max(max_delay, delay);
      if (start_time >= entry.end_time)
        next_gather = std::min(next_gather, std::pair(start_time, delay));
    }
  }
  return std::max(max_delay, next_gather.second);
}

StragglerSummary OutcomeHistory::SummarizeStragglers(Time now, uint32_t uid,
                                                     std::string_view service) const {
  StragglerCounter counter;
  size_t failure_age = 0;
  size_t other_age = 0;
  // Past the end of a full ring, the other one would bias the summary.
  while (counter.GetGatherCount() < kMaxSummarizedCount &&
         std::max(failure_age, other_age) < kMaxEntryCount) {
    const Entry* failure = failures_.Find(failure_age);
    const Entry* other = other_outcomes_.Find(other_age);
    const bool is_failure_newer =
        other == nullptr || (failure != nullptr && failure->end_time > other->end_time);
    const Entry* entry = is_failure_newer ? failure : other;
    if (entry == nullptr || entry->end_time < now - kSummaryPeriod) break;
    ++(is_failure_newer ? failure_age : other_age);
    if ((uid == 0 || uid == entry->record.owner_uid) && !entry->service.empty() &&
        (service.empty() || service == entry->service)) {
      counter.AddGather(now - entry->end_time, entry->record, entry->slow_flows);
    }
  }
  return counter.TakeSummary();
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
          {"is_demotion_inherited", record.is_demotion_inherited},
          {"flow_count", record.flow_count},
          {"delivered_flow_count", record.delivered_flow_count},
          {"delivered_bytes", record.delivered_bytes},
          {"retry_count", record.retry_count},
          {"hedge_count", record.hedge_count},
          {"loss_count", record.loss_count},
          {"sufficient_after_ms", ConvertToMilliseconds(record.sufficient_after)},
          {"typical_reply", ConvertReply(record.typical_reply, {})},
          {"last_reply",
           ConvertReply(record.last_reply,
                        record.status == Status::kComplete ? record.finished_after : Duration{})},
          {"callback_delay_ms", ConvertToMilliseconds(record.callback_delay)},
          {"lead_stalled_ms", ConvertToMilliseconds(entry.stalled_time)},
          {"slow_flows", std::move(slow_flows)}};
}

}  // namespace coflow
