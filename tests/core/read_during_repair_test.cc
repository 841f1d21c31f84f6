// A Read at a receiver that fetches more flows than its link carries within the Read's timeout.
#include "core/scenario.h"

namespace coflow {
namespace {

using ReadDuringRepairTest = ScenarioTest;

TEST_F(ReadDuringRepairTest, WaitsWhileItsHolderReturnsOtherFlows) {
  constexpr uint64_t kFlowSize = 200'000;
  Start({.host_count = 8, .fabric = {.link_mbps = 10}});
  std::vector<Coflow> coflows;
  for (int index = 0; index < 150; ++index) {
    coflows.push_back(Launch(0, {.timeout = 60s, .flows = {{0, 4, 1}}}, kFlowSize));
    ASSERT_EQ(GetError(coflows.back().sends[0]), std::nullopt);
  }
  cluster->RunFor(2s);
  Restart(4, /*wipe_disk=*/true);
  std::vector<Log> reads;
  reads.reserve(coflows.size());
  for (const Coflow& coflow : coflows) reads.push_back(GetHost(4).Submit(ReadRequest{coflow.spec}));
  EXPECT_EQ(
      std::ranges::count_if(reads, [&](const Log& read) { return GetError(read).has_value(); }), 0);
}

TEST_F(ReadDuringRepairTest, SuccessDuringTheWaitLeavesNoFlowMissing) {
  Coflow coflow = Create(0, {.timeout = 2s, .flows = {{0, 4, 2}, {1, 4, 3}, {2, 5, 3}}});
  Open(coflow);
  for (const size_t index : {0, 1}) {
    Send(coflow, coflow.flows[index], 30'000);
    cluster->RunFor(200ms);
  }
  GetHost(4).Kill();
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[2], 30'000)), std::nullopt);
  // Flow 0 is lost, and flow 1 returns only after the success.
  GetHost(2).LosePower();
  Restart(2, /*wipe_disk=*/true);
  bool is_status_dropped = true;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    const bool has_status = HasFrame<StatusFrame>(datagram) || HasFrame<LeadFactFrame>(datagram);
    return !HasFrame<DataFrame>(datagram) && !(has_status && is_status_dropped);
  });
  Restart(4, /*wipe_disk=*/true);
  const Log read =
      GetHost(4).Submit(ReadRequest{.spec = coflow.spec, .allow_unknown_status = true});
  cluster->RunFor(9s);
  GetHost(3).Pause();  // Ends the search for flow 0.
  cluster->RunFor(3s);
  GetHost(3).Resume();
  ASSERT_TRUE(read->replies.empty());
  is_status_dropped = false;
  cluster->RunFor(3s);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetError(read), ErrorCode::kDataLoss);
}

TEST_F(ReadDuringRepairTest, ReopenedHoldingReturnsEachFlowOnce) {
  Coflow coflow = Create(
      0,
      {.timeout = 2s, .finish_late = true, .flows = {{0, 1, 3}, {1, 1, 3}, {2, 1, 3}, {3, 2, 3}}});
  Open(coflow);
  for (const size_t index : {0, 1, 2}) {
    Send(coflow, coflow.flows[index], 30'000);
    cluster->RunFor(300ms);
  }
  GetHost(0).Pause();
  ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec, {2}})), std::nullopt);
  DropFrames<DataFrame>(INT_MAX, [](const auto& frame) { return frame.flow_id == 1; });
  Restart(1, /*wipe_disk=*/true);
  cluster->RunFor(1s);
  const Log read =
      GetHost(1).Submit(ReadRequest{.spec = coflow.spec, .allow_unknown_status = true});
  cluster->RunFor(10s);
  ASSERT_TRUE(read->replies.empty());
  GetHost(0).Resume();
  cluster->RunFor(1s);
  cluster->GetFabric().SetFilter(nullptr);
  for (const size_t index : {1, 3}) Send(coflow, coflow.flows[index], 30'000);
  ASSERT_EQ(GetError(read), std::nullopt);
  std::vector<FlowId> flow_ids;
  for (const StoredFlow& flow : read->GetLast<FlowData>()->flows) flow_ids.push_back(flow.id);
  EXPECT_THAT(flow_ids, testing::UnorderedElementsAre(0, 1));
}

}  // namespace
}  // namespace coflow
