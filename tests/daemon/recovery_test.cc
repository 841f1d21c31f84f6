#include "daemon/cluster_fixture.h"

namespace coflow {
namespace {

constexpr HostId kLead = 0;
constexpr HostId kSender = 1;
constexpr HostId kReceiver = 2;
constexpr std::array kHostRoles{"Lead", "Sender", "Receiver"};

// The parameter is the host that fails.
class HostFailureTest : public ClusterTest, public testing::WithParamInterface<HostId> {
 protected:
  void SetUp() override { StartCluster(4, 50); }

  // Flow 1 is never sent here, so the coflow is unfinished when the host fails.
  TestCoflow StartTransfer() {
    TestCoflow coflow = CreateCoflow(
        {{0, kSender, kReceiver, 6'000'000}, {1, 3, kReceiver, 1000}, {2, kSender, kLead, 1000}});
    OpenCoflow(coflow);
    SendFlow(coflow, coflow.flows[0]);
    SendFlow(coflow, coflow.flows[2]);
    EXPECT_TRUE(
        WaitUntil([&] { return GetMetric(kReceiver, "/node/payload_bytes_received") > 500'000; }));
    return coflow;
  }
  TestCoflow CompleteCoflow(Duration timeout) {
    TestCoflow coflow = CreateCoflow(MakeAllToAll(3, 2000), timeout);
    OpenCoflow(coflow);
    SendFlows(coflow);
    ExpectComplete(coflow);
    return coflow;
  }
};

TEST_P(HostFailureTest, ABulkCoflowResumesAfterAKill) {
  TestCoflow coflow = StartTransfer();
  cluster_->KillHost(GetParam());
  StartHost(GetParam());
  SendFlow(coflow, coflow.flows[1]);
  ExpectComplete(coflow);
}

TEST_P(HostFailureTest, ABulkCoflowResumesAtANewAddress) {
  TestCoflow coflow = StartTransfer();
  const uint16_t port = FindFreePort(SOCK_DGRAM);
  cluster_->KillHost(GetParam());
  EditConfig([&](ClusterConfig& config) {
    config.hosts.at(GetParam()).address = "127.0.0.2:" + std::to_string(port);
  });
  StartHost(GetParam());  // The peers do not reload.
  SendFlow(coflow, coflow.flows[1]);
  ExpectComplete(coflow);
}

TEST_P(HostFailureTest, AcknowledgedFlowsSurviveAKill) {
  const TestCoflow query = CompleteCoflow(kBulkTimeout);
  const TestCoflow bulk = CompleteCoflow(100s);
  cluster_->KillHost(GetParam());
  StartHost(GetParam());
  for (const TestCoflow* coflow : {&query, &bulk}) {
    ExpectBytes(*coflow);
    EXPECT_EQ(GetClient(GetParam()).Wait(coflow->spec).value().status, Status::kComplete);
  }
}

TEST_P(HostFailureTest, AcknowledgedFlowsSurviveAnEmptyDisk) {
  const TestCoflow query = CompleteCoflow(kBulkTimeout);
  const TestCoflow bulk = CompleteCoflow(100s);
  cluster_->KillHost(GetParam());
  std::filesystem::remove_all(cluster_->GetDataDirectory(GetParam()));
  StartHost(GetParam());
  ExpectBytes(query);
  ExpectBytes(bulk);
}

INSTANTIATE_TEST_SUITE_P(Hosts, HostFailureTest, testing::Values(kLead, kSender, kReceiver),
                         [](const auto& test) { return kHostRoles.at(test.param); });

using RecoveryTest = ClusterTest;

TEST_F(RecoveryTest, AWatcherGetsAtRiskWhenItsDaemonDies) {
  StartCluster(2);
  const TestCoflow coflow = CreateCoflow({{0, 1, 0, 10}}, 1h);
  const auto is_at_risk = std::make_shared<std::atomic<bool>>(false);
  GetClient(0).OpenAsync(coflow.spec, coflow.expected_flows, [=](Result<StatusUpdate> update) {
    if (update && update->at_risk) *is_at_risk = true;
  });
  cluster_->KillHost(0);
  EXPECT_TRUE(WaitUntil([&] { return is_at_risk->load(); }));
}

TEST_F(RecoveryTest, ARollingRestartKeepsRunningAndAcknowledgedCoflows) {
  StartCluster(3, 50);
  TestCoflow acknowledged = CreateCoflow(MakeAllToAll(3, 5000));
  OpenCoflow(acknowledged);
  SendFlows(acknowledged);
  ExpectComplete(acknowledged);
  TestCoflow running = CreateCoflow(MakeAllToAll(3, 1'500'000));
  OpenCoflow(running);
  SendFlows(running);
  for (HostId host = 0; host < 3; ++host) {
    cluster_->StopHost(host);
    EXPECT_THAT(ReadText(cluster_->GetLogPath(host)), testing::HasSubstr("event=stopped"));
    StartHost(host);
    RunCoflow(MakeAllToAll(3, 100), 100s, host);
  }
  ExpectComplete(running);

  // The senders' copies survived their clean restarts.
  cluster_->KillHost(1);
  std::filesystem::remove_all(cluster_->GetDataDirectory(1));
  StartHost(1);
  ExpectBytes(acknowledged);
}

TEST_F(RecoveryTest, AFullDiskAcknowledgesNothingUntilSpaceReturns) {
  StartCluster(2, 100);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 1000}, {1, 1, 0, 1000}});
  OpenCoflow(coflow);
  SendFlow(coflow, coflow.flows[0]);
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(0, "/node/flows_verified") == 1; }));
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kSetDiskFaults, R"({"is_full": true})")));
  SendFlow(coflow, coflow.flows[1]);
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(0, "/store/is_failing") == 1; }));
  EXPECT_FALSE(IsTerminal(GetClient(0).GetStatus(coflow.spec).value().status));
  const TestCoflow refused = CreateCoflow({{0, 1, 0, 1000}});
  EXPECT_TRUE(HasError(GetClient(0).Open(refused.spec, refused.expected_flows),
                       ErrorCode::kResourceExhausted));
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kSetDiskFaults)));
  ExpectComplete(coflow);
}

}  // namespace
}  // namespace coflow
