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

}  // namespace
}  // namespace coflow
