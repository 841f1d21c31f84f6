#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// No sender hears that its attempt was stored, so only the lead's manifest tells them apart.
TEST(RecoveryTest, EmptyDiskGetsBackTheAcknowledgedAttemptsAmongRivals) {
  constexpr HostId kLead = 0, kReceiver = 1, kSender = 2, kRival = 3;
  SimulatedCluster cluster({.host_count = 4});
  const std::vector<ExpectedFlow> flows{{0, kReceiver}, {1, kReceiver}};
  const auto spec = *cluster.GetHost(kLead).CreateSpec({.id = 1, .timeout = 500ms, .flows = flows});
  cluster.GetFabric().Partition({kReceiver}, PartitionDirection::kOutbound, {kSender});
  const auto watch = cluster.GetHost(kLead).Submit(OpenRequest{spec, flows, /*watch=*/true});
  for (const FlowId id : {0, 1}) {
    cluster.GetHost(kSender).Submit(MakeSendRequest(spec, id, {id, 100}, kReceiver));
  }
  ASSERT_TRUE(cluster.RunUntilFinished(*watch));
  ASSERT_EQ(std::get<StatusUpdate>(watch->replies.back()).status, Status::kComplete);

  SimulatedHost& receiver = cluster.GetHost(kReceiver);
  receiver.Kill();
  receiver.GetFileSystem().Wipe();
  cluster.GetFabric().Partition({kReceiver}, PartitionDirection::kBoth, {kSender});
  ASSERT_TRUE(receiver.Start());
  for (const FlowId id : {0, 1}) {
    cluster.GetHost(kRival).Submit(MakeSendRequest(spec, id, {id + 500, 100}, kReceiver));
  }
  cluster.RunFor(200ms);
  cluster.GetFabric().HealPartitions();

  const auto read = receiver.Submit(ReadRequest{spec});
  ASSERT_TRUE(cluster.RunUntilFinished(*read));
  const auto* data = read->GetLast<FlowData>();
  ASSERT_NE(data, nullptr) << std::get<Error>(read->replies.back()).message;
  ASSERT_EQ(data->flows.size(), 2);
  for (const StoredFlow& flow : data->flows) {
    EXPECT_EQ(flow.checksum, (FlowContent{flow.id, 100}.ComputeChecksum()));
  }
}

}  // namespace
}  // namespace coflow
