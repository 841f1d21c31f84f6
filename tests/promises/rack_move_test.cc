// A job learns of a rack's worth of receivers that cannot finish, and moves them.
#include <numeric>

#include "core/scenario.h"

namespace coflow {
namespace {

class RackMoveTest : public ScenarioTest {
 protected:
  static constexpr HostId kLeadHost = 0;
  static constexpr HostId kSenderHost = 1;
  static constexpr HostId kSpareHost = 2;
  static constexpr uint64_t kFlowBytes = 100;

  void SetUp() override {}
  static std::vector<HostId> ListNamedHosts(const Log& watch) {
    std::vector<HostId> hosts;
    for (const NodeReply& reply : watch->replies) {
      const auto& update = std::get<StatusUpdate>(reply);
      if (update.at_risk && update.unreachable_host != kUnknownHost)
        hosts.push_back(update.unreachable_host);
    }
    return hosts;
  }
  // The last `receiver_count` hosts receive a flow each. They have no data directory and so are no
  // witnesses, and stop before the Open.
  Coflow OpenToStoppedReceivers(size_t receiver_count) {
    constexpr HostId kFirstReceiver = 5;
    Start({.host_count = kFirstReceiver + receiver_count});
    receivers.resize(receiver_count);
    std::iota(receivers.begin(), receivers.end(), kFirstReceiver);
    std::vector<ExpectedFlow> flows;
    for (const HostId receiver : receivers) {
      GetHost(receiver).SetStoreKind(StoreKind::kNone);
      Restart(receiver);
      flows.push_back({receiver, receiver, kSenderHost});
    }
    cluster->RunFor(1s);
    for (const HostId receiver : receivers) GetHost(receiver).Kill();
    Coflow coflow = Create(kLeadHost, {.timeout = 60s, .flows = flows});
    Open(coflow);
    return coflow;
  }
  std::optional<ErrorCode> MoveReceiver(const Coflow& coflow, HostId from, HostId to) {
    return GetError(GetHost(kLeadHost).Submit(MoveRequest{coflow.spec, from, to}));
  }

  std::vector<HostId> receivers;
};

TEST_F(RackMoveTest, SilentReceiversAreNamedTogetherAndOnce) {
  const Coflow coflow = OpenToStoppedReceivers(40);
  const Log remote_watch = GetHost(3).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(3s);
  EXPECT_EQ(ListNamedHosts(coflow.watch), receivers);
  EXPECT_EQ(ListNamedHosts(remote_watch), receivers);
  // A job without a watch finds each next one at once.
  for (const HostId receiver : receivers) {
    const Log status = GetHost(kLeadHost).Submit(StatusRequest{coflow.spec});
    ASSERT_EQ(Finish(status).GetLast<StatusUpdate>()->unreachable_host, receiver);
    ASSERT_EQ(MoveReceiver(coflow, receiver, kSpareHost), std::nullopt);
  }
  EXPECT_EQ(ListNamedHosts(coflow.watch), receivers);
}

TEST_F(RackMoveTest, EveryMoveSurvivesTheLossOfTheLeadsDisk) {
  Coflow coflow = OpenToStoppedReceivers(kMaxMoveCount + 1);
  const HostId last_receiver = receivers.back();
  receivers.pop_back();
  for (const HostId receiver : receivers)
    ASSERT_EQ(MoveReceiver(coflow, receiver, kSpareHost), std::nullopt);
  EXPECT_EQ(MoveReceiver(coflow, last_receiver, kSpareHost), ErrorCode::kResourceExhausted);

  GetHost(last_receiver).SetStoreKind(StoreKind::kDisk);
  cluster->SetMembers(receivers, false);
  ASSERT_TRUE(GetHost(last_receiver).Start());
  cluster->RunFor(1s);
  Restart(kLeadHost, /*wipe_disk=*/true);
  for (ExpectedFlow flow : coflow.flows) {
    if (flow.receiver != last_receiver) flow.receiver = kSpareHost;
    Send(coflow, flow, kFlowBytes);
  }
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
  Restart(kLeadHost);
  Restart(kSpareHost);
  EXPECT_EQ(ReadVerified(coflow, kSpareHost, kFlowBytes).size(), kMaxMoveCount);
  EXPECT_EQ(MoveReceiver(coflow, receivers.back(), kSpareHost), std::nullopt);
}

TEST_F(RackMoveTest, AReceiverWithoutAQuorumIsNamedUntilItHasOne) {
  constexpr HostId kReceiverHost = 5;
  Start({.host_count = 8});
  cluster->RunFor(1s);
  Coflow coflow =
      Create(kLeadHost, {.timeout = 600s, .flows = {{0, kReceiverHost, kSenderHost}, {1, 3, 4}}});
  Open(coflow);
  cluster->GetFabric().Partition({kReceiverHost}, PartitionDirection::kBoth, {2, 3, 4, 6, 7});
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return !HasFrame<WitnessAckFrame>(datagram,
                                      [](const auto& ack) { return ack.owner == kReceiverHost; });
  });
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(10s);
  EXPECT_THAT(ListNamedHosts(coflow.watch), testing::ElementsAre(kReceiverHost));

  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(10s);
  const Log status = GetHost(kLeadHost).Submit(StatusRequest{coflow.spec});
  EXPECT_EQ(Finish(status).GetLast<StatusUpdate>()->unreachable_host, kUnknownHost);
  Send(coflow, coflow.flows[1], kFlowBytes);
  ExpectOnTime(coflow);
}

}  // namespace
}  // namespace coflow
