// P3: half of a fan-in's 400 senders miss its demotion during a partition.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "harness/checker.h"
#include "sim/cluster.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr HostId kSenderCount = 400;

class ConvergenceTest : public testing::TestWithParam<std::tuple<int, PartitionDirection>> {
 protected:
  // Asks each sender's daemon for its view, which needs no datagram.
  int CountUndemotedSenders() {
    std::vector<std::shared_ptr<const ReplyLog>> logs;
    for (HostId host = 1; host <= kSenderCount; ++host) {
      logs.push_back(cluster_.GetHost(host).Submit(ListRequest{{.id = 1}}));
    }
    cluster_.RunFor(1ms);
    return std::ranges::count_if(logs, [](const auto& log) {
      return std::get<ReportList>(log->replies.at(0)).reports.at(0).update.status !=
             Status::kDemoted;
    });
  }

  SimulatedCluster cluster_{{.host_count = kSenderCount + 1,
                             .fabric = {.link_mbps = 20},
                             .store_kind = StoreKind::kTiming}};
};

TEST_P(ConvergenceTest, SendersAgreeSoonAfterTheHeal) {
  const auto [outage_ms, direction] = GetParam();
  // 400 MB cannot pass the receiver's port in 100 s, so the lead demotes the coflow once it is
  // open.
  CoflowOptions options{.id = 1, .timeout = 100s};
  for (HostId host = 1; host <= kSenderCount; ++host) options.flows.push_back({host, 0, host});
  const CoflowSpec spec = cluster_.GetHost(0).CreateSpec(options).value();
  for (HostId host = 1; host <= kSenderCount; ++host) {
    cluster_.GetHost(host).Submit(MakeSendRequest(spec, host, {.phase = host, .size = 1'000'000}));
  }
  cluster_.RunFor(500ms);

  std::vector<HostId> cut_off(kSenderCount / 2);
  std::iota(cut_off.begin(), cut_off.end(), 1);
  cluster_.GetFabric().Partition(cut_off, direction);
  const auto watch = cluster_.GetHost(0).Submit(OpenRequest{spec, options.flows, /*watch=*/true});
  ASSERT_TRUE(cluster_.RunUntil([&] { return !watch->replies.empty(); }, 2s));
  ASSERT_EQ(std::get<StatusUpdate>(watch->replies.at(0)).status, Status::kDemoted);
  const FabricCounters& counters = cluster_.GetFabric().GetCounters();
  const uint64_t initial_count = counters.control_datagrams;
  cluster_.RunFor(outage_ms * 1ms);
  // The partition also separates each host from half of its voters.
  constexpr uint64_t kMaxDatagramsPerHostAndSecond = 150;
  EXPECT_LT(counters.control_datagrams - initial_count,
            kMaxDatagramsPerHostAndSecond * kSenderCount * (1 + outage_ms / 1000));
  ASSERT_GE(CountUndemotedSenders(), std::ssize(cut_off));

  cluster_.GetFabric().HealPartitions();
  const Time heal_time = cluster_.GetTime();
  while (CountUndemotedSenders() > 0) ASSERT_LT(cluster_.GetTime() - heal_time, kConvergenceLimit);
  fmt::print("outage {} ms: one priority {} ms after the heal\n", outage_ms,
             (cluster_.GetTime() - heal_time) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Outages, ConvergenceTest,
                         testing::Combine(testing::Values(10, 100, 1000, 10'000, 60'000),
                                          testing::Values(PartitionDirection::kBoth,
                                                          PartitionDirection::kInbound)));

}  // namespace
}  // namespace coflow
