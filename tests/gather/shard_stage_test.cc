// What a missed gather's record blames for a reply that had partly arrived.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class ShardStageTest : public GatherTest {
 protected:
  void SetUp() override {
    SimulatedClusterOptions options{.host_count = 3};
    options.on_outcome = [this](HostId host, const OutcomeRecord& record) {
      if (host == 0) stage = record.slow_flows.front().stage;
    };
    Start(options);
  }

  std::optional<FlowStage> stage;
};

TEST_F(ShardStageTest, LostBytesAreNotBlamedOnOtherCoflows) {
  reply_size = 1'000'000;
  Observation& seen = Launch({.timeout = 200ms, .shards = {{1}}});
  cluster->RunFor(20ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 1 || datagram.GetPlaintext().size() < 300;
  });
  Finish(seen);
  cluster->RunFor(1ms);
  EXPECT_EQ(stage, FlowStage::kTransferring);
}

TEST_F(ShardStageTest, ReplyBehindAnotherGatherIsQueuedAtItsSender) {
  reply_size = 8'000'000;
  Observation& seen = Launch({.timeout = 300ms, .shards = {{1}}});
  cluster->RunFor(20ms);
  Launch({.timeout = 900ms, .shards = {{1}}}, 2);
  Finish(seen);
  cluster->RunFor(1ms);
  EXPECT_EQ(stage, FlowStage::kQueuedAtSender);
}

TEST_F(ShardStageTest, OnlyALongSilenceIsBlamedForAPartialReply) {
  reply_size = 8'000'000;
  for (const Duration pause_time : {50ms, 400ms}) {
    Observation& seen = Launch({.timeout = 600ms, .shards = {{1}}});
    cluster->RunFor(600ms - pause_time);
    cluster->GetHost(1).Pause();
    Finish(seen);
    cluster->GetHost(1).Resume();
    cluster->RunFor(5s);
    EXPECT_EQ(stage, pause_time == 50ms ? FlowStage::kTransferring : FlowStage::kNoResponse);
  }
}

}  // namespace
}  // namespace coflow
