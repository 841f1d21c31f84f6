// A Release that lists many flows must not delay the other commits of its host.
#include "core/scenario.h"
#include "store/disk_store.h"

namespace coflow {
namespace {

using LargeReleaseTest = ScenarioTest;

TEST_F(LargeReleaseTest, WritesEachPartOfTheManifestOnce) {
  constexpr size_t kFlowCount = 16'384;
  constexpr size_t kStride = 1031;  // Spreads each slice of the ids over the manifest.
  Start({.host_count = 8, .store_kind = StoreKind::kDisk});
  CoflowOptions options{.timeout = 60s};
  std::vector<FlowId> flow_ids;
  for (FlowId id = 0; id < kFlowCount; ++id) {
    options.flows.push_back({id, 1, 2});
    if (id > 0) flow_ids.push_back(id * kStride % kFlowCount);
  }
  const Coflow coflow = Launch(0, options, 1);
  ExpectOnTime(coflow);
  cluster->RunFor(5s);
  const DiskStore& store = *GetHost(1).GetDiskStore();
  const LogSequence first_sequence = store.GetAppendedSequence();
  EXPECT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec, flow_ids})), std::nullopt);
  // A part has 28 entries of this size.
  EXPECT_LT(store.GetAppendedSequence() - first_sequence, kFlowCount / 27);
  Restart(1, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 1, 1), testing::ElementsAre(0));
}

}  // namespace
}  // namespace coflow
