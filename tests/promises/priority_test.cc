// P3 where the first notice to a sender is lost or misleading.
#include "protocol/scenario.h"

namespace coflow {
namespace {

using PriorityTest = ScenarioTest;

TEST_F(PriorityTest, SenderHearsOfACancellationThatItsReceiverHasReleased) {
  std::optional<Time> change_time;
  Start({.host_count = 3,
         .on_stamp = [&](Time time, HostId host, const CoflowSpec& /*spec*/, StampEvent event) {
           if (host == 1 && event != StampEvent::kNormal && !change_time) change_time = time;
         }});
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 50 << 20);
  cluster->RunFor(50ms);
  cluster->GetFabric().Partition({1});
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  Finish(GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true}));
  cluster->RunFor(100ms);
  cluster->GetFabric().HealPartitions();
  const Time heal_time = cluster->GetTime();
  cluster->RunFor(2s);
  ASSERT_TRUE(change_time);
  EXPECT_LT(*change_time - heal_time, 200ms);
}

TEST_F(PriorityTest, LateSenderThatLosesItsOfferHearsOfTheMissAlthoughItsReceiverHasLagged) {
  std::vector<Time> stamp_times;
  Start({.host_count = 201,
         .fabric = {.link_mbps = 100, .rtt = 1ms},
         .node = {.initial_rtt = 1ms},
         .on_stamp = [&](Time time, HostId host, const CoflowSpec& spec, StampEvent /*event*/) {
           if (host == 1 && spec.id == 1) stamp_times.push_back(time);
         }});
  Coflow coflow = Create(0, {.timeout = 400ms, .flows = MakeFanIn(0, 1, 200)});
  Open(coflow);
  cluster->RunFor(500ms);
  GetHost(0).Pause();
  Launch(1, {.timeout = 20ms, .flows = MakeFanIn(0, 1, 1)}, 100);
  cluster->RunFor(100ms);
  GetHost(0).Resume();
  cluster->RunFor(300ms);
  DropFrames<OfferFrame>(1);
  Send(coflow, coflow.flows[0], 500'000);
  cluster->RunFor(2s);
  ASSERT_EQ(dropped_count, 1);
  ASSERT_GE(stamp_times.size(), 2);
  EXPECT_LT(stamp_times[1] - stamp_times[0], 200ms);
}

}  // namespace
}  // namespace coflow
