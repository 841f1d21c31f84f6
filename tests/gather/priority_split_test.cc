// Promise P3 for gathers, at the limits of the fault model.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class PrioritySplitTest : public GatherTest, public testing::WithParamInterface<double> {};

// The lead cancels a gather just after its requests have left, and those cancellations are lost.
// Each handler ends just over 200 ms later, so only the expiry of its grant can stop the reply.
TEST_P(PrioritySplitTest, SenderThatMissesTheEndSendsNoPayloadAfterTheLimit) {
  constexpr HostId kShardCount = 100;
  constexpr Duration kConvergenceLimit = 200ms;
  Start({.host_count = kShardCount + 1,
         .fabric = {.link_mbps = 10'000, .rtt = 10ms},
         .max_clock_skew = GetParam()});
  const GatherRequest request{.timeout = 900ms, .shards = MakeShards(kShardCount)};
  ExpectComplete(Launch(request));
  cluster->RunFor(1s);

  const Time heal_time = cluster->GetTime() + 200us;
  handler = [&](HostId /*host*/, const ServiceCall& call) {
    return Answer{MakeReply(call), heal_time + kConvergenceLimit + 100us - cluster->GetTime()};
  };
  const Observation& seen = Launch(request);
  cluster->RunFor(100us);
  size_t late_datagram_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    const Time now = cluster->GetTime();
    late_datagram_count += datagram.has_payload && now > heal_time + kConvergenceLimit;
    return now >= heal_time;
  });
  cluster->GetHost(0).Stop(seen.request_id);
  cluster->RunFor(1s);
  ASSERT_EQ(calls.size(), 2 * kShardCount);
  ASSERT_THAT(cancelled_hosts, testing::IsEmpty());
  EXPECT_EQ(late_datagram_count, 0);
}

// Exact clocks, chrony's fastest slew, and the limit of the fault model.
INSTANTIATE_TEST_SUITE_P(ClockSkews, PrioritySplitTest, testing::Values(0.0, 1.0 / 12, 0.1));

}  // namespace
}  // namespace coflow
