// The datagrams and the sequential steps of a small stored flow on fast links.
#include "core/scenario.h"

namespace coflow {
namespace {

class StoredCostTest : public ScenarioTest {
 protected:
  static constexpr HostId kLeafCount = 100;
  static constexpr HostId kFirstLeaf = 8;

  void SetUp() override {
    SimulatedClusterOptions options{.host_count = kFirstLeaf + kLeafCount,
                                    .fabric = {.link_mbps = 10'000, .port_buffer_bytes = 1 << 20}};
    options.node.initial_rtt = options.fabric.rtt = 4ms;
    options.store_kind = StoreKind::kTiming;
    options.disk.sync_latency = 2ms;
    Start(options);
    cluster->RunFor(1s);
  }
  template <typename Message>
  void CountDatagrams(const std::function<bool(const SimulatedDatagram&)>& predicate = nullptr) {
    cluster->GetFabric().SetFilter([this, predicate](const SimulatedDatagram& datagram) {
      datagram_count += HasFrame<Message>(datagram) && (!predicate || predicate(datagram));
      return true;
    });
  }
  Coflow LaunchFanOut() {
    std::vector<ExpectedFlow> flows;
    for (HostId index = 0; index < kLeafCount; ++index)
      flows.push_back({index, static_cast<HostId>(kFirstLeaf + index), 0});
    return Launch(0, {.timeout = 300ms, .flows = flows}, 1000);
  }
  Coflow LaunchShuffle(uint64_t flow_size, Duration timeout = 300ms) {
    std::vector<ExpectedFlow> flows = MakeFanIn(0, kFirstLeaf, kLeafCount);
    for (const ExpectedFlow& flow : MakeFanIn(1, kFirstLeaf, kLeafCount))
      flows.push_back({kLeafCount + flow.id, flow.receiver, flow.sender});
    return Launch(0, {.timeout = timeout, .flows = flows}, flow_size);
  }

  int datagram_count = 0;
};

TEST_F(StoredCostTest, AcknowledgementOfAFanOutSharesTheDatagramOfTheReport) {
  CountDatagrams<ReceiptFrame>(
      [](const SimulatedDatagram& datagram) { return HasFrame<ReportFrame>(datagram); });
  ExpectOnTime(LaunchFanOut());
  EXPECT_EQ(datagram_count, kLeafCount);
}

TEST_F(StoredCostTest, SendOfAFanOutEndsOneRoundTripAfterTheSuccess) {
  const Coflow coflow = LaunchFanOut();
  ExpectOnTime(coflow);
  for (const Log& send : coflow.sends)
    EXPECT_LT(send->times.back(), coflow.watch->times.back() + 6ms);
}

TEST_F(StoredCostTest, SlowDiskDelaysAFanOutOnlyByItsOwnSyncs) {
  for (int round = 0; round < 20; ++round) ExpectOnTime(LaunchFanOut());
  GetHost(kFirstLeaf).GetDisk().SetOptions({.sync_latency = 10ms});
  for (int round = 0; round < 40; ++round) {
    const Time start_time = cluster->GetTime();
    const Coflow coflow = LaunchFanOut();
    ExpectOnTime(coflow);
    EXPECT_LT(coflow.watch->times.back() - start_time, 45ms);
  }
}

TEST_F(StoredCostTest, ShuffleThatTakesLessPortTimeThanARoundTripNeedsNoGrant) {
  CountDatagrams<GrantFrame>();
  ExpectOnTime(LaunchShuffle(10'000, 100ms));
  EXPECT_EQ(datagram_count, 0);
}

TEST_F(StoredCostTest, OneDatagramReportsTheSuccessAndTheReleaseOfASlowJob) {
  for (int round = 0; round < 20; ++round) ExpectOnTime(LaunchShuffle(1000));
  cluster->RunFor(100ms);
  CountDatagrams<ReceiptFrame>();
  const Coflow coflow = LaunchShuffle(1000);
  Finish(coflow.watch);
  cluster->RunFor(30ms);
  for (const HostId receiver : {0, 1}) GetHost(receiver).Submit(ReleaseRequest{coflow.spec});
  ExpectOnTime(coflow);
  cluster->RunFor(1500ms);
  EXPECT_EQ(datagram_count, 2 * kLeafCount);
}

}  // namespace
}  // namespace coflow
