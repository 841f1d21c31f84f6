#include "daemon/cluster_fixture.h"

namespace coflow {
namespace {

// The parameter is the timeout: a query's, and a bulk coflow's.
class ShapeTest : public ClusterTest, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override { StartCluster(4); }
};

TEST_P(ShapeTest, FanIn) {
  RunCoflow({{0, 1, 0, 125}, {1, 2, 0, 5000}, {2, 3, 0, 50'000}}, GetParam());
}

TEST_P(ShapeTest, OneToMany) {
  RunCoflow({{0, 0, 1, 125}, {1, 0, 2, 5000}, {2, 0, 3, 50'000}}, GetParam());
}

TEST_P(ShapeTest, AllToAll) { RunCoflow(MakeAllToAll(4, 3000), GetParam()); }

TEST_P(ShapeTest, DisjointPairs) { RunCoflow({{0, 0, 1, 9000}, {1, 2, 3, 9000}}, GetParam(), 2); }

TEST_P(ShapeTest, WithinOneHost) { RunCoflow({{0, 0, 0, 9000}}, GetParam()); }

TEST_P(ShapeTest, LeadNeitherSendsNorReceives) { RunCoflow({{0, 1, 2, 9000}}, GetParam()); }

TEST_P(ShapeTest, EmptyFlows) {
  RunCoflow({{0, 1, 0, 0}, {1, 2, 0, 10}, {2, 3, 1, 0}}, GetParam());
}

TEST_P(ShapeTest, EmptyCoflow) { RunCoflow({}, GetParam()); }

TEST_P(ShapeTest, SendBeforeOpen) {
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 100}, {1, 2, 3, 40'000}}, GetParam());
  SendFlows(coflow);
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(2, "/node/flows_sent") == 1; }));
  OpenCoflow(coflow);
  ExpectComplete(coflow);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, ShapeTest, testing::Values(kBulkTimeout, 100s),
                         [](const auto& test) { return test.index == 0 ? "Query" : "Bulk"; });

using TransferTest = ClusterTest;

TEST_F(TransferTest, EverySourceKindAndSize) {
  StartCluster(2);
  std::vector<TestFlow> flows;
  for (const size_t size : {0, 1, 70'000, 1 << 20, (1 << 20) + 1, 6'000'000}) {
    for (int kind = 0; kind < 4; ++kind) flows.push_back({flows.size(), 1, 0, size});
  }
  TestCoflow coflow = CreateCoflow(flows);
  OpenCoflow(coflow);
  for (const TestFlow& flow : flows) {
    const auto bytes = std::make_shared<std::vector<std::byte>>(flow.GetBytes());
    const auto fill = [&](MutableBytes target) { std::ranges::copy(*bytes, target.begin()); };
    const auto path = directory_.GetPath() / std::to_string(flow.id);
    WriteFile(path, *bytes);
    const std::array sources{FlowSource::Copy(*bytes), FlowSource::Borrow(*bytes, bytes),
                             FlowSource::Allocate(flow.size, fill).value(),
                             FlowSource::OpenFile(path).value()};
    coflow.results.push_back(GetClient(1).Send(coflow.spec, flow.id, sources.at(flow.id % 4)));
  }
  ExpectComplete(coflow);

  const auto read = GetClient(0).Read(coflow.spec, {flows.back().id});
  ReleaseCoflow(coflow);
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(1, "/node/outbound_coflows") == 0; }));
  EXPECT_TRUE(std::ranges::equal(read.value().flows.at(0).bytes, flows.back().GetBytes()));
  EXPECT_TRUE(HasError(GetClient(0).Read(coflow.spec), ErrorCode::kNotFound));
}

TEST_F(TransferTest, HundredThousandFlowsInOneRead) {
  StartCluster(3);
  std::vector<TestFlow> flows;
  for (FlowId id = 0; id < 100'000; ++id)
    flows.push_back({id, static_cast<HostId>(1 + id % 2), 0, id % 200});
  RunCoflow(flows, 200s);
}

TEST_F(TransferTest, ATruncatedFileFailsWithBothLengths) {
  StartCluster(2);
  const TestCoflow coflow = CreateCoflow({{0, 1, 0, 1'000'000}}, 2s);
  const auto path = directory_.GetPath() / "source";
  WriteFile(path, coflow.flows[0].GetBytes());
  const FlowSource source = FlowSource::OpenFile(path).value();
  std::filesystem::resize_file(path, 0);
  OpenCoflow(coflow);
  EXPECT_TRUE(HasError(GetClient(1).Send(coflow.spec, 0, source).get(), ErrorCode::kDataLoss,
                       "expected 1000000 bytes, found 0"));
  EXPECT_EQ(GetClient(0).Wait(coflow.spec).value().status, Status::kMissed);
}

TEST_F(TransferTest, AFileTruncatedInMidTransferFailsAndAnotherAttemptReplacesIt) {
  StartCluster(2, 10);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 20'000'000}});
  const auto path = directory_.GetPath() / "source";
  WriteFile(path, coflow.flows[0].GetBytes());
  OpenCoflow(coflow);
  auto sent = GetClient(1).Send(coflow.spec, 0, FlowSource::OpenFile(path).value());
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(0, "/node/payload_bytes_received") > 0; }));
  std::filesystem::resize_file(path, 5);
  EXPECT_TRUE(HasError(sent.get(), ErrorCode::kDataLoss, "expected 20000000 bytes, found 5"));
  EXPECT_FALSE(IsTerminal(GetClient(0).GetStatus(coflow.spec).value().status));
  coflow.flows[0].size = 100'000;
  SendFlows(coflow);
  ExpectComplete(coflow);
}

TEST_F(TransferTest, IdenticalAttemptsSucceedAndAConflictingOneFails) {
  StartCluster(4);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 30'000}, {1, 1, 0, 10}});
  for (ExpectedFlow& flow : coflow.expected_flows) flow.sender = kUnknownHost;
  OpenCoflow(coflow);
  SendFlow(coflow, coflow.flows[0]);
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(0, "/node/flows_verified") == 1; }));
  SendFlow(coflow, coflow.flows[0]);
  SendFlow(coflow, {0, 2, 0, 30'000});
  const FlowSource other = FlowSource::Copy(MakeBytes(30'000, 99));
  auto same_host = GetClient(1).Send(coflow.spec, 0, other);
  auto other_host = GetClient(3).Send(coflow.spec, 0, other);
  SendFlow(coflow, coflow.flows[1]);
  ExpectComplete(coflow);
  EXPECT_TRUE(HasError(same_host.get(), ErrorCode::kConflict));
  EXPECT_TRUE(HasError(other_host.get(), ErrorCode::kConflict));
}

TEST_F(TransferTest, CancelFromAnotherHostMissesTheCoflow) {
  StartCluster(3);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 1000}, {1, 2, 0, 1000}});
  OpenCoflow(coflow);
  SendFlow(coflow, coflow.flows[0]);
  EXPECT_FALSE(IsTerminal(GetClient(2).GetStatus(coflow.spec).value().status));
  EXPECT_EQ(GetClient(2).Cancel(coflow.spec).value().miss_reason, MissReason::kCancelled);
  EXPECT_TRUE(HasError(coflow.results[0].get(), ErrorCode::kMissed));
  EXPECT_EQ(GetClient(1).Wait(coflow.spec).value().status, Status::kMissed);
  EXPECT_EQ(GetClient(0).ListCoflows(coflow.spec.id).value().at(0).update.status, Status::kMissed);
}

TEST_F(TransferTest, AMissLeavesPartialResultsAndNamesLateFlows) {
  StartCluster(3);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 1000}, {1, 2, 0, 1000}}, 1s);
  OpenCoflow(coflow);
  SendFlow(coflow, coflow.flows[0]);
  const StatusUpdate update = GetClient(0).Wait(coflow.spec).value();
  EXPECT_EQ(update.miss_reason, MissReason::kDeadline);
  EXPECT_THAT(update.late_flows, testing::ElementsAre(coflow.expected_flows[1]));
  const ReadResult read = GetClient(0).Read(coflow.spec).value();
  EXPECT_EQ(read.status, Status::kMissed);
  EXPECT_THAT(read.missing_flows, testing::ElementsAre(1));
  EXPECT_TRUE(std::ranges::equal(read.flows.at(0).bytes, coflow.flows[0].GetBytes()));
  EXPECT_TRUE(HasError(coflow.results[0].get(), ErrorCode::kMissed));
}

TEST_F(TransferTest, FinishLateDeliversEverythingAndStaysMissed) {
  StartCluster(3);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 100'000}, {1, 2, 1, 100'000}}, 1100ms, true);
  OpenCoflow(coflow);
  ASSERT_TRUE(WaitUntil(
      [&] { return GetClient(0).GetStatus(coflow.spec).value().status == Status::kMissed; }));
  SendFlows(coflow);
  const StatusUpdate update = GetClient(0).Wait(coflow.spec).value();
  EXPECT_EQ(update.status, Status::kMissed);
  EXPECT_TRUE(update.finished_late);
  for (auto& result : coflow.results) EXPECT_TRUE(IsOk(result.get()));
  ExpectBytes(coflow);
}

}  // namespace
}  // namespace coflow
