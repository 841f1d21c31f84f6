// A restarted sender writes its second copy again from the start, which can outlast the transfer.
#include "core/scenario.h"

namespace coflow {
namespace {

using SlowSenderCopyTest = ScenarioTest;

TEST_F(SlowSenderCopyTest, ReceiverWaitsInsteadOfCopyingTheFlowToAThirdHost) {
  constexpr uint64_t kFlowBytes = 200'000'000;
  Start({.host_count = 5, .disk = {.bytes_per_second = 14e6}});
  const Coflow coflow = Launch(0, {.timeout = 100s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  while (GetHost(1).GetMetrics().payload_bytes_sent < kFlowBytes / 20 * 19) {
    ASSERT_LT(cluster->GetTime(), coflow.deadline);
    cluster->RunFor(100ms);
  }
  Restart(1);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().payload_bytes_sent, 0U);
}

}  // namespace
}  // namespace coflow
