#include "net/impairments.h"

#include <gmock/gmock.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

TEST(ImpairmentsTest, FrequenciesMatchTheProbabilities) {
  ImpairmentModel model(1);
  model.SetImpairments({.delay = 1ms,
                        .jitter = 100us,
                        .loss = 0.1,
                        .duplication = 0.2,
                        .reordering = 0.3,
                        .corruption = 0.05,
                        .reorder_delay = 10ms});
  double delivered_count = 0;
  double duplicated_count = 0;
  double reordered_count = 0;
  double corrupted_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const ImpairmentVerdict verdict = model.JudgeOutgoing(1, 100);
    if (verdict.copy_count == 0) continue;
    ++delivered_count;
    duplicated_count += verdict.copy_count - 1;
    const bool is_reordered = verdict.delays[0] >= 10ms;
    reordered_count += is_reordered ? 1 : 0;
    corrupted_count += verdict.corrupted_bit ? 1 : 0;
    ASSERT_LT(verdict.corrupted_bit.value_or(0), 800);
    const Duration delay = verdict.delays[0] - (is_reordered ? 10ms : 0ms);
    ASSERT_TRUE(delay >= 1ms && delay <= 1100us);
  }
  EXPECT_NEAR(delivered_count / 100'000, 0.9, 0.005);
  EXPECT_NEAR(duplicated_count / delivered_count, 0.2, 0.005);
  EXPECT_NEAR(reordered_count / delivered_count, 0.3, 0.005);
  EXPECT_NEAR(corrupted_count / delivered_count, 0.05, 0.005);
}

TEST(ImpairmentsTest, SeedDeterminesTheVerdicts) {
  const auto draw_verdicts = [](uint64_t seed) {
    ImpairmentModel model(seed);
    model.SetImpairments({.loss = 0.5});
    std::vector<int> copy_counts(100);
    for (int& count : copy_counts) count = model.JudgeOutgoing(1, 100).copy_count;
    return copy_counts;
  };
  EXPECT_EQ(draw_verdicts(1), draw_verdicts(1));
  EXPECT_NE(draw_verdicts(1), draw_verdicts(2));
}

TEST(ImpairmentsTest, PathMtuCountsIpAndUdpHeaders) {
  ImpairmentModel model;
  model.SetImpairments({.path_mtu = 1280});
  EXPECT_EQ(model.JudgeOutgoing(1, 1252).copy_count, 1);
  EXPECT_EQ(model.JudgeOutgoing(1, 1253).copy_count, 0);
}

TEST(ImpairmentsTest, NearbyDestinationsAreNotDelayed) {
  ImpairmentModel model;
  model.SetImpairments({.delay = std::chrono::milliseconds(5), .nearby_destinations = {9, 1}});
  EXPECT_EQ(model.JudgeOutgoing(1, 100).delays[0], Duration::zero());
  EXPECT_EQ(model.JudgeOutgoing(2, 100).delays[0], std::chrono::milliseconds(5));
}

TEST(ImpairmentsTest, PartitionsHaveADirectionAndHeal) {
  ImpairmentModel model;
  model.SetImpairments({.blocked_destinations = {9, 1}, .blocked_sources = {9, 2}});
  EXPECT_EQ(model.JudgeOutgoing(1, 100).copy_count, 0);
  EXPECT_FALSE(model.IsSourceBlocked(1));
  EXPECT_EQ(model.JudgeOutgoing(2, 100).copy_count, 1);
  EXPECT_TRUE(model.IsSourceBlocked(2));
  model.SetImpairments({});
  EXPECT_EQ(model.JudgeOutgoing(9, 100).copy_count, 1);
  EXPECT_FALSE(model.IsSourceBlocked(9));
}

TEST(ImpairmentsTest, JsonRoundTrips) {
  const Impairments impairments{1500ns, 2ms, 0.1, 0.2, 0.3, 0.4, 5ms, 1280, 50, {1, 2}, {3}};
  EXPECT_EQ(DecodeImpairments(EncodeImpairments(impairments)).value(), impairments);
  EXPECT_EQ(DecodeImpairments("{}").value(), Impairments{});
}

TEST(ImpairmentsTest, InvalidJsonNamesTheKeyAndValue) {
  for (const auto& [json, expected] : std::vector<std::pair<std::string, std::string>>{
           {"[", "must be a JSON object"},
           {R"({"los": 1})", "unknown impairment \"los\""},
           {R"({"loss": 1.5})", "loss must be a probability from 0 to 1, not 1.5"},
           {R"({"delay_us": -1})", "delay_us must be"},
           {R"({"path_mtu": 5})", "path_mtu must be"},
           {R"({"blocked_sources": [70000]})", "blocked_sources must be"}}) {
    const Result<Impairments> result = DecodeImpairments(json);
    ASSERT_FALSE(result) << json;
    EXPECT_THAT(result.error().message, ::testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace coflow
