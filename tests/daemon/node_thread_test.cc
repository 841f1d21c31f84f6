#include "runtime/node_thread.h"

#include "base/available_cpus.h"
#include "daemon/gather_fixture.h"

namespace coflow {
namespace {

class NodeThreadTest : public testing::Test {
 protected:
  static constexpr uint64_t kWakeToken = 7;

  void RunIteration(std::span<const epoll_event> events, Duration wait_time) {
    EXPECT_EQ(events.size(), 1);
    last_wait_time = wait_time;
    iteration_count += events.front().data.u64 == kWakeToken;
  }
  // Returns once the thread has had time to start an iteration in spite of an overdue batch.
  void WakeBehindOverdueBatch() {
    thread->AddBatch();
    std::this_thread::sleep_for(10ms);
    thread->Wake();
    std::this_thread::sleep_for(20ms);
  }

  std::atomic<int> iteration_count = 0;
  std::atomic<Duration> last_wait_time{};
  std::unique_ptr<NodeThread> thread =
      NodeThread::Start(FindAvailableCpus().set, kWakeToken,
                        std::bind_front(&NodeThreadTest::RunIteration, this))
          .value();
};

TEST_F(NodeThreadTest, WaitsUntilAnOverdueBatchIsDelivered) {
  thread->Wake();
  ASSERT_TRUE(WaitUntil([&] { return iteration_count == 1; }));
  WakeBehindOverdueBatch();
  EXPECT_EQ(iteration_count, 1);
  EXPECT_TRUE(thread->HasBatches());
  thread->RemoveBatch();
  ASSERT_TRUE(WaitUntil([&] { return iteration_count == 2; }));
  EXPECT_GT(last_wait_time.load(), 0s);
  EXPECT_FALSE(thread->HasBatches());
}

TEST_F(NodeThreadTest, StopsWhileABatchIsOverdue) {
  WakeBehindOverdueBatch();
  thread->Stop();
  EXPECT_EQ(iteration_count, 0);
}

// Host 0 keeps several gathers running, with callbacks that saturate its thread. Given four CPUs,
// its link and its node then move to threads of their own.
class SaturatedNodeTest : public ClusterTest {
 protected:
  static constexpr HostId kHostCount = 4;
  static constexpr uint32_t kShardCount = 90;
  static constexpr int kGatherDepth = 8;

  static std::string MakeReply(uint32_t shard_index) {
    return std::string(100 + shard_index * 100, static_cast<char>(shard_index));
  }

  void SetUp() override {
    StartEmbeddedCluster(kHostCount, /*has_storage=*/false, /*link_mbps=*/100'000);
    for (HostId host = 0; host < kHostCount; ++host) {
      ASSERT_TRUE(IsOk(GetClient(host).Serve("test", [](const Request& request) {
        request.Reply(MakeReply(request.GetShardIndex()));
      })));
    }
    for (uint32_t index = 0; index < kShardCount; ++index)
      options_.shards.push_back({static_cast<HostId>(index % kHostCount)});
  }

  // Starts one gather after the other, until `count` have started in all.
  void RunGathersUntil(Client& client, int count) {
    if (started_count_++ >= count) return;
    const auto reply_count = std::make_shared<uint32_t>(0);
    client.GatherAsync(
        options_,
        [this, reply_count](const Reply& reply) {
          // A host that is stopping refuses the calls of its own new gathers too.
          if (reply.error && is_stopping && reply.shard_index % kHostCount == 0) return;
          ++*reply_count;
          EXPECT_EQ(reply.payload.GetText(), MakeReply(reply.shard_index));
          for (const Time end_time = Clock::now() + 4us; Clock::now() < end_time;) continue;
        },
        [this, &client, count, reply_count](const Result<GatherUpdate>& update) {
          if (!update || update->status != Status::kComplete) return;
          EXPECT_EQ(*reply_count, kShardCount);
          ++complete_count;
          RunGathersUntil(client, count);
        });
  }
  void StartLoad(int count) {
    started_count_ = complete_count = 0;
    for (int index = 0; index < kGatherDepth; ++index) RunGathersUntil(GetClient(0), count);
  }

  std::atomic<int> complete_count = 0;
  std::atomic<bool> is_stopping = false;

 private:
  GatherOptions options_{.service = "test", .timeout = kGatherTimeout};
  std::atomic<int> started_count_ = 0;
};

TEST_F(SaturatedNodeTest, GathersCompleteAsTheLoadComesAndGoes) {
  for (const int count : {300, 1, 1, 300, 1}) {
    StartLoad(count);
    EXPECT_EQ(GetClient(0).ListHosts().value().size(), kHostCount);
    ASSERT_TRUE(WaitUntil([&] { return complete_count == count; }));
    EXPECT_EQ(GetMetric(0, "/node/checksum_failures"), 0);
    std::this_thread::sleep_for(80ms);
  }
}

TEST_F(SaturatedNodeTest, StopsUnderLoad) {
  StartLoad(INT32_MAX / 2);
  ASSERT_TRUE(WaitUntil([&] { return complete_count >= 300; }));
  is_stopping = true;
  clients_[0].reset();
  EXPECT_TRUE(IsOk(Client::StartEmbedded(GetEmbeddedOptions(0))));
}

}  // namespace
}  // namespace coflow
