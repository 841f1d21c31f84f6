// The log keeps only the current version of each fact.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, WitnessRebootsDoNotGrowTheLiveLog) {
  std::vector<Coflow> coflows;
  for (int count = 0; count < 50; ++count)
    Open(coflows.emplace_back(Create(0, {.timeout = 3000s, .flows = {{0, 4, sender}}})));
  cluster->RunFor(30s);
  const auto get_live_bytes = [&](HostId host) {
    return GetHost(host).GetDiskStore()->GetMetrics().live_log_bytes;
  };
  const uint64_t max_live_bytes = get_live_bytes(0) * 5 / 4;
  for (int count = 0; count < 4; ++count) {
    GetHost(1).LosePower();
    StartHosts({1});
    cluster->RunFor(30s);
  }
  for (const HostId host : {0, 1, 2}) EXPECT_LT(get_live_bytes(host), max_live_bytes) << host;
  GetHost(0).LosePower();
  StartHosts({0});
  cluster->RunFor(30s);
  EXPECT_LT(get_live_bytes(0), max_live_bytes);
  for (Coflow& coflow : coflows)
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
}

}  // namespace
}  // namespace coflow
