// P3 where the lead restarts, or is cut off for long.
#include "core/scenario.h"

namespace coflow {
namespace {

// What becomes of the lead's requests that another host announce a demotion to host 15.
enum class ProxyMode : uint8_t { kDropped, kConnected, kPartitioned };

class LeadPriorityTest : public ScenarioTest, public testing::WithParamInterface<ProxyMode> {
 protected:
  void StartRecording(size_t host_count, Duration rtt = 100us) {
    Start({.host_count = host_count,
           .fabric = {.link_mbps = 20, .rtt = rtt},
           .node = {.initial_rtt = rtt}});
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      if (datagram.has_payload)
        (datagram.queue == kDemotedQueue ? demoted_time_ : normal_time_) = cluster->GetTime();
      // Host 16 must learn the status from its receiver.
      if (HasFrame<StatusProxyFrame>(datagram) &&
          (GetParam() == ProxyMode::kDropped || datagram.destination == 16))
        return false;
      return datagram.source == 15 || datagram.destination != 16 ||
             !HasFrame<StatusFrame>(datagram);
    });
  }
  // Cuts host 15 off from the lead, or with kPartitioned from all hosts but its sender.
  void PartitionReceiver() {
    std::vector<HostId> peers{0};
    for (HostId host = 1; GetParam() == ProxyMode::kPartitioned && host < 30; ++host) {
      if (host != 15 && host != 16) peers.push_back(host);
    }
    cluster->GetFabric().Partition(peers, PartitionDirection::kBoth, {15});
    has_connected_proxy_ = GetParam() == ProxyMode::kConnected;
  }
  // A connected proxy must have ended the split during the partition. In every other case the split
  // must have lasted until the heal, or the test would check nothing.
  void ExpectOnePrioritySoon() {
    const Time heal_time = cluster->GetTime();
    ASSERT_EQ(normal_time_ < heal_time - 50ms, has_connected_proxy_);
    cluster->RunFor(2s);
    EXPECT_GT(demoted_time_, heal_time);
    EXPECT_LT(normal_time_ - heal_time, 200ms);
  }
  static CoflowOptions MakeLateOptions(Duration timeout, std::vector<ExpectedFlow> flows) {
    CoflowOptions options{.timeout = timeout, .flows = std::move(flows)};
    options.finish_late = true;
    return options;
  }

 private:
  bool has_connected_proxy_ = false;
  Time normal_time_;
  Time demoted_time_;
};
INSTANTIATE_TEST_SUITE_P(Proxies, LeadPriorityTest,
                         testing::Values(ProxyMode::kDropped, ProxyMode::kConnected,
                                         ProxyMode::kPartitioned));

TEST_P(LeadPriorityTest, RestartInALargeClusterDemotesEverySenderOfAQuery) {
  StartRecording(300);
  Launch(0, {.timeout = 1s, .flows = {{0, 270, 1}, {1, 280, 290}}}, 1'500'000);
  cluster->RunFor(50ms);
  Restart(0);
  ExpectOnePrioritySoon();
}

// K1103. The flows need no grant, but 400 ms of the sender's link. The lead cannot catch up.
TEST_F(LeadPriorityTest, RestartedLeadDoesNotAssumeThatItsOwnFlowsAreUndemoted) {
  for (const bool restarts_lead : {false, true}) {
    Start({.host_count = 9, .fabric = {.link_mbps = 5}});
    std::vector<ExpectedFlow> flows;
    for (HostId host = 1; host < 9; ++host) flows.push_back({host, host, 0});
    Coflow coflow = Create(0, {.timeout = 10s, .flows = flows});
    if (restarts_lead) Restart(0);
    Time payload_time;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      if (datagram.has_payload) payload_time = cluster->GetTime();
      return !HasFrame<WitnessStateFrame>(datagram);
    });
    const Time send_time = cluster->GetTime();
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 30'000);
    cluster->RunFor(2s);
    cluster->GetFabric().SetFilter(nullptr);
    EXPECT_GT(payload_time, send_time);
    EXPECT_EQ(payload_time - send_time < 200ms, restarts_lead)
        << ToMilliseconds(payload_time - send_time);
  }
}

TEST_P(LeadPriorityTest, ResumedDemotionReachesAReceiverAfterAPartition) {
  for (Duration delay = 2s; delay < 2400ms; delay += 100ms) {
    StartRecording(30);
    Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 10, 11}, {1, 15, 16}, {2, 20, 21}}});
    Open(coflow);
    for (const size_t index : {0, 1}) Send(coflow, coflow.flows[index], 20 << 20);
    cluster->RunFor(500ms);
    PartitionReceiver();
    Restart(0);
    cluster->RunFor(delay);
    cluster->GetFabric().HealPartitions();
    ExpectOnePrioritySoon();
  }
}

TEST_P(LeadPriorityTest, MissReachesAReceiverAfterAPartitionThatOutlastsTheRetryPeriod) {
  for (Duration delay = 1s; delay < 2s; delay += 250ms) {
    StartRecording(30);
    const Coflow coflow = Launch(0, MakeLateOptions(12s, {{0, 10, 11}, {1, 15, 16}}), 16 << 20);
    ASSERT_TRUE(cluster->RunUntil([&] { return !coflow.watch->replies.empty(); }));
    ASSERT_EQ(coflow.watch->GetLast<StatusUpdate>()->status, Status::kAdmitted);
    cluster->RunFor(500ms);
    PartitionReceiver();
    for (const HostId sender : {11, 16}) GetHost(sender).Pause();
    cluster->RunFor(80s);
    for (const HostId sender : {11, 16}) GetHost(sender).Resume();
    cluster->RunFor(delay);
    cluster->GetFabric().HealPartitions();
    ExpectOnePrioritySoon();
  }
}

TEST_P(LeadPriorityTest, RecoveringLeadRelaysTheDemotionThatAnotherReceiverKnows) {
  StartRecording(30, /*rtt=*/5ms);
  // Their facts make the catch-up take over half a second.
  for (int count = 0; count < 3000; ++count) {
    Launch(0, {.timeout = 1s, .flows = {{0, 0, 5}}}, 1);
    cluster->RunFor(2ms);
  }
  Coflow coflow = Create(0, MakeLateOptions(20s, {{0, 10, 11}, {1, 15, 16}}));
  Open(coflow);
  Send(coflow, coflow.flows[1], 20 << 20);
  cluster->RunFor(100ms);
  PartitionReceiver();
  Send(coflow, coflow.flows[0], 100 << 20);
  cluster->RunFor(1s);
  GetHost(0).Kill();
  cluster->GetFabric().HealPartitions();
  ASSERT_TRUE(GetHost(0).Start());
  ExpectOnePrioritySoon();
}

TEST_P(LeadPriorityTest, RecoveringLeadRepeatsTheDemotionThatOnlyItsDiskKnows) {
  StartRecording(30);
  Coflow coflow = Create(0, MakeLateOptions(20s, {{0, 10, 11}, {1, 15, 16}}));
  Open(coflow);
  Send(coflow, coflow.flows[1], 20 << 20);
  cluster->RunFor(100ms);
  PartitionReceiver();
  Send(coflow, coflow.flows[0], 100 << 20);
  cluster->RunFor(1s);
  for (const HostId host : {0, 1, 2, 10, 11}) GetHost(host).Kill();
  cluster->GetFabric().HealPartitions();
  ASSERT_TRUE(GetHost(0).Start());
  ExpectOnePrioritySoon();
}

}  // namespace
}  // namespace coflow
