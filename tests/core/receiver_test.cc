// How the receiver holds and stores flows.
#include <map>
#include <random>

#include "core/scenario.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

using testing::SizeIs;

class ReceiverTest : public ScenarioTest {
 protected:
  static std::vector<ExpectedFlow> MakeWideFanIn(size_t flow_count) {
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id < flow_count; ++id) {
      flows.push_back({id, 0, static_cast<HostId>(1 + id % 3)});
    }
    return flows;
  }
  void RebootAllHosts() {
    for (HostId host = 0; host < 4; ++host) GetHost(host).LosePower();
    for (HostId host = 0; host < 4; ++host) ASSERT_TRUE(GetHost(host).Start());
  }
};

TEST_F(ReceiverTest, BatchedFlowsSurviveAPowerLoss) {
  for (const uint64_t flow_size : {0, 100, 5000}) {
    Start({.host_count = 4, .fabric = {.link_mbps = 1000}});
    const Coflow coflow = Launch(0, {.timeout = 300ms, .flows = MakeWideFanIn(600)}, flow_size);
    ExpectOnTime(coflow);
    RebootAllHosts();
    EXPECT_THAT(ReadVerified(coflow, 0, flow_size), SizeIs(600));
    EXPECT_EQ(GetHost(0).GetMetrics().flows_recovered, 0U);
  }
}

TEST_F(ReceiverTest, BatchedFlowsAreReadFromDiskAfterEviction) {
  Start({.host_count = 4, .fabric = {.link_mbps = 1000}, .store = {.cache_bytes = 0}});
  const Coflow coflow = Launch(0, {.timeout = 300ms, .flows = MakeWideFanIn(100)}, 3000);
  ExpectOnTime(coflow);
  EXPECT_THAT(ReadVerified(coflow, 0, 3000), SizeIs(100));
}

TEST_F(ReceiverTest, MissAppendsTheOpenBatch) {
  Start({.host_count = 4});
  Coflow coflow = Create(0, {.timeout = 50ms, .flows = MakeWideFanIn(10)});
  Open(coflow);
  for (size_t index = 0; index < 6; ++index) Send(coflow, coflow.flows[index], 500);
  EXPECT_THAT(ReadVerified(coflow, 0, 500), SizeIs(6));
  cluster->RunFor(1s);
  RebootAllHosts();
  EXPECT_THAT(ReadVerified(coflow, 0, 500), SizeIs(6));
  EXPECT_EQ(GetHost(0).GetMetrics().flows_recovered, 0U);
}

TEST_F(ReceiverTest, SmallFlowIsGrantedWhileStalledFlowsFillTheMemoryQuota) {
  Start({.host_count = 4, .node = {.memory_quota_bytes = 100'000}});
  Launch(0, {.timeout = 10s, .flows = MakeFanIn(0, 1, 1)}, 900'000);
  cluster->RunFor(20ms);
  GetHost(1).Kill();
  ExpectOnTime(Launch(0, {.timeout = 200ms, .flows = MakeFanIn(0, 2, 1)}, 2000));
}

TEST(ReassemblyGrowthTest, WaitingFlowHoldsOnlyItsFirstBytes) {
  const FlowContent content{.size = 10'000};
  std::vector<std::byte> bytes(content.size);
  ASSERT_TRUE(content.MakePayload()->Read(0, bytes));
  uint64_t allocated_bytes = 0;
  Reassembly reassembly(content.size, allocated_bytes);
  reassembly.Insert(0, Bytes(bytes).first(500), /*expected_size=*/500);
  EXPECT_EQ(allocated_bytes, 500);
  EXPECT_EQ(reassembly.TakeChunk(), nullptr);
  reassembly.Insert(500, Bytes(bytes).subspan(500), content.size);
  EXPECT_EQ(allocated_bytes, content.size);
  EXPECT_THAT(reassembly.TakeChunk()->GetResidentBytes(), testing::ElementsAreArray(bytes));
  EXPECT_EQ(allocated_bytes, 0);
}

}  // namespace
}  // namespace coflow
