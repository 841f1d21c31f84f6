// A rebuild takes at most 2 s plus its transfer at a tenth of the port, whatever the other load.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

// The parameter is the percentage of each port that the queries ask for.
class RepairTimeTest : public RebuildFixture, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Loads, RepairTimeTest, testing::Values(70, 110));

TEST_P(RepairTimeTest, RebuildGetsATenthOfThePort) {
  constexpr HostId kHostCount = 5;
  constexpr uint64_t kPortBytesPerSecond = 100'000'000 / 8;
  constexpr uint64_t kFlowBytes = 27'000;
  constexpr uint64_t kCoflowCount = 40;
  constexpr uint64_t kQueryFlowBytes = 25'000;
  constexpr uint64_t kSenderCount = kHostCount - 1;
  Start({.host_count = kHostCount, .fabric = {.link_mbps = 100}});
  const auto make_flows = [](HostId receiver) {
    std::vector<ExpectedFlow> flows(kSenderCount);
    for (size_t index = 0; index < kSenderCount; ++index)
      flows[index] = {index, receiver, static_cast<HostId>((receiver + 1 + index) % kHostCount)};
    return flows;
  };
  for (uint64_t count = 0; count < kCoflowCount * kHostCount; ++count) {
    const auto host = static_cast<HostId>(count % kHostCount);
    ExpectOnTime(Launch(host, {.timeout = 5s, .flows = make_flows(host)}, kFlowBytes));
  }
  // Host 0 gets back its own flows, and as many bytes of second copies.
  constexpr uint64_t kLostFlowCount = kCoflowCount * kSenderCount;
  Restart(0, /*wipe_disk=*/true);
  const Time deadline = cluster->GetTime() + 2s +
                        Duration(10s) * (2 * kLostFlowCount * kFlowBytes) / kPortBytesPerSecond;
  const Duration interval =
      Duration(100s) * (kSenderCount * kQueryFlowBytes) / (GetParam() * kPortBytesPerSecond);
  while (GetHost(0).GetMetrics().flows_recovered < kLostFlowCount ||
         GetHost(0).GetMetrics().copies_rebuilt < kLostFlowCount) {
    ASSERT_LT(cluster->GetTime(), deadline);
    for (HostId host = 0; host < kHostCount; ++host)
      Launch(host, {.timeout = 300ms, .flows = make_flows(host)}, kQueryFlowBytes);
    cluster->RunFor(interval);
  }
}

}  // namespace
}  // namespace coflow
