#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "runtime/lateness_meter.h"
#include "runtime/outcome_history.h"
#include "runtime/outcome_statistics.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

OutcomeRecord MakeOutcome(CoflowId id, uint32_t uid, MissReason reason = MissReason::kNone) {
  return {.id = id,
          .owner_uid = uid,
          .service = "search",
          .timeout = 100ms,
          .status = reason == MissReason::kNone ? Status::kComplete : Status::kMissed,
          .miss_reason = reason,
          .finished_after = 30ms};
}

TEST(OutcomeStatisticsTest, BoundsTheLabelsAndCountsEveryOutcome) {
  OutcomeStatistics statistics;
  for (uint32_t index = 0; index < 10'000; ++index) {
    const std::string service = std::to_string(index);
    OutcomeRecord record = MakeOutcome(index, index / 100);
    record.service = service;
    statistics.AddOutcome(Time(), record);
  }
  uint64_t outcome_count = 0;
  std::map<std::optional<uint32_t>, size_t> group_counts;
  for (const OutcomeGroup& group : statistics.ListGroups()) {
    const uint64_t count = group.count_by_reason.at(MissReason::kNone);
    EXPECT_EQ(group.latency.GetCounts()[6], count);  // Up to 50 ms.
    EXPECT_EQ(group.slack.GetCounts()[4], count);    // Up to 0.75.
    outcome_count += count;
    ++group_counts[group.uid];
  }
  EXPECT_EQ(outcome_count, 10'000);
  EXPECT_EQ(group_counts.size(), OutcomeStatistics::kMaxUserCount + 1);
  for (const auto& [uid, count] : group_counts) {
    EXPECT_EQ(count, uid ? OutcomeStatistics::kMaxServicesPerUser + 1 : 1);
  }
}

TEST(OutcomeHistoryTest, KeepsAMissAmongManySuccessesAndShowsItOnlyToItsOwner) {
  const Time now(1s);
  OutcomeHistory history;
  history.AddOutcome(now, MakeOutcome(1, 1000, MissReason::kDeadline));
  const CoflowId last_id = 2 * OutcomeHistory::kMaxEntryCount;
  for (CoflowId id = 2; id <= last_id; ++id) history.AddOutcome(now, MakeOutcome(id, 1000));
  const auto count_outcomes = [&](uint32_t uid, const nlohmann::json& filter) {
    return history.ListOutcomes(now, uid, filter)["outcomes"].size();
  };
  EXPECT_EQ(count_outcomes(1000, nlohmann::json::object()), 1);
  EXPECT_EQ(count_outcomes(1000, {{"service", "other"}}), 0);
  EXPECT_EQ(count_outcomes(1000, {{"id", 2}}), 0);
  EXPECT_EQ(count_outcomes(1000, {{"id", last_id}}), 1);
  EXPECT_EQ(count_outcomes(0, {{"id", 1}}), 1);
  EXPECT_EQ(count_outcomes(1001, {{"id", 1}}), 0);
}

TEST(OutcomeHistoryTest, CountsOnlyTheStallsDuringTheCoflow) {
  OutcomeHistory history;
  history.AddTimerLateness(Time(10ms), Time(20ms));
  history.AddTimerLateness(Time(60ms), Time(75ms));
  history.AddTimerLateness(Time(72ms), Time(80ms));
  history.AddTimerLateness(Time::max(), Time(90ms));
  history.AddOutcome(Time(100ms), MakeOutcome(1, 0));
  EXPECT_EQ(history.ListOutcomes(Time(1s), 0, {{"id", 1}})["outcomes"][0]["lead_stalled_ms"], 10);
}

TEST(OutcomeStatisticsTest, AGatherWithItsRequiredRepliesIsASuccessWithSlack) {
  OutcomeRecord record = MakeOutcome(1, 0, MissReason::kDeadline);
  record.finished_after = record.timeout;
  record.admitted_after = 1ms;
  record.sufficient_after = 5ms;
  record.flow_count = 10;
  record.delivered_flow_count = 9;
  OutcomeStatistics statistics;
  statistics.AddOutcome(Time(), record);
  const OutcomeGroup group = statistics.ListGroups().at(0);
  EXPECT_EQ(group.count_by_reason.at(MissReason::kEnoughReplies), 1U);
  EXPECT_EQ(group.count_by_reason.at(MissReason::kDeadline), 0U);
  EXPECT_EQ(group.admitted_late_count, 0U);
  EXPECT_DOUBLE_EQ(group.slack.GetSum(), 0.95);
  EXPECT_DOUBLE_EQ(group.coverage.GetSum(), 0.9);
}

TEST(OutcomeHistoryTest, TakesTheCallbackDelayFromTheClientsNextGather) {
  OutcomeHistory history;
  const auto add_gather = [&](CoflowId id, uint64_t client_id, Time end_time, Duration delay) {
    OutcomeRecord record = MakeOutcome(id, 0);
    record.client_id = client_id;
    record.callback_delay = delay;
    history.AddOutcome(end_time, record);
  };
  add_gather(1, 7, Time(100ms), 0ms);
  add_gather(2, 8, Time(140ms), 1ms);
  add_gather(3, 7, Time(220ms), 90ms);
  add_gather(4, 7, Time(260ms), 2ms);
  EXPECT_EQ(history.ListOutcomes(Time(1s), 0, {{"id", 1}})["outcomes"][0]["callback_delay_ms"], 90);
}

TEST(OutcomeHistoryTest, BlamesThePartThatExceedsTheTypicalReply) {
  OutcomeHistory history;
  const std::array flows{SlowFlow{.sender = 5, .stage = FlowStage::kDelivered}};
  OutcomeRecord record = MakeOutcome(1, 1000);
  record.slow_flows = flows;
  record.typical_reply = {.timing = {.queue_time_us = 9000, .handler_time_us = 1000}};
  record.last_reply = {.timing = {.network_time_us = 15'000, .queue_time_us = 16'000}};
  history.AddOutcome(Time(1s), record);  // Too old.
  history.AddOutcome(Time(20s), record);
  record.last_reply = record.typical_reply;
  history.AddOutcome(Time(21s), record);

  const StragglerSummary summary = history.SummarizeStragglers(Time(22s), 1000, "search");
  EXPECT_EQ(summary.gather_count, 2U);
  ASSERT_EQ(summary.stragglers.size(), 1U);
  EXPECT_EQ(summary.stragglers[0].host, 5);
  EXPECT_EQ(summary.stragglers[0].reason, LateReason::kNetwork);
  EXPECT_EQ(summary.stragglers[0].gather_count, 1U);
  EXPECT_EQ(Duration(summary.stragglers[0].total_delay_ns), 21ms);
  EXPECT_EQ(history.SummarizeStragglers(Time(22s), 1001, "search").gather_count, 0U);
  EXPECT_EQ(history.SummarizeStragglers(Time(22s), 1000, "other").gather_count, 0U);
}

TEST(LatenessMeterTest, SeparatesOnePauseFromRecurringOnesAndForgetsBoth) {
  LatenessMeter meter;
  meter.RecordEvent(Time::max(), Time(100s));
  meter.RecordEvent(Time(100s), Time(102s));
  EXPECT_EQ(meter.GetLateness(Time(102s)).recurring, 0s);
  for (const Time time : {Time(103s), Time(104s)}) meter.RecordEvent(time, time + 60ms);
  EXPECT_EQ(meter.GetLateness(Time(105s)).recurring, 60ms);
  EXPECT_EQ(meter.GetLateness(Time(105s)).maximum, 2s);
  EXPECT_EQ(meter.GetLateness(Time(115s)).maximum, 0s);
}

}  // namespace
}  // namespace coflow
