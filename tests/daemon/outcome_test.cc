#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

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
    statistics.AddOutcome(record);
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

}  // namespace
}  // namespace coflow
