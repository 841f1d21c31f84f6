// Flows never take the space that a restart and a release need.
#include "core/scenario.h"

namespace coflow {
namespace {

// The parameter is the size of the largest flows.
class FullWitnessTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr HostId kHostCount = 4;

  // Whether host 0 has completed a coflow of one flow from `sender`, which holds its copy.
  bool StoreFlow(HostId sender, uint64_t size) {
    const Coflow coflow = Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, sender, 1)}, size);
    if (GetError(coflow.sends[0])) return false;
    coflows.emplace_back(coflow, size);
    return true;
  }

  std::vector<std::pair<Coflow, uint64_t>> coflows;
};
INSTANTIATE_TEST_SUITE_P(Sizes, FullWitnessTest, testing::Values(500'000, 1'500'000));

TEST_P(FullWitnessTest, RestartedReceiverReadsAndReleasesTheFlowsThatFillItsWitnesses) {
  Start({.host_count = kHostCount});
  for (HostId host = 1; host < kHostCount; ++host) {
    GetHost(host).GetFileSystem().SetCapacity(16 << 20);
    Restart(host);
  }
  for (const uint64_t size : {GetParam(), uint64_t{30'000}, uint64_t{500}, uint64_t{500}}) {
    for (HostId sender = 1; StoreFlow(sender, size);) sender = sender % (kHostCount - 1) + 1;
    cluster->RunFor(15s);
  }
  for (HostId host = 1; host < kHostCount; ++host)
    ASSERT_GT(GetHost(host).GetFileSystem().GetUsedBytes(), 12 << 20);

  Restart(0);
  for (const auto& [coflow, size] : coflows) {
    ASSERT_THAT(ReadVerified(coflow, 0, size), testing::ElementsAre(0));
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  }
  cluster->RunFor(5s);
  for (HostId sender = 1; sender < kHostCount; ++sender) EXPECT_TRUE(StoreFlow(sender, GetParam()));
}

}  // namespace
}  // namespace coflow
