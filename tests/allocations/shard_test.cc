// Counts the allocations and system calls of an embedded shard; see journal/run-to-completion.md.
#include "allocations/allocation_counter.h"
#include "daemon/gather_fixture.h"

namespace coflow {
namespace {

class ShardCostTest : public ClusterTest {
 protected:
  // Returns the increase of `counter` at a host for one gather with `call_count` calls to it. A
  // retry, a probe or a slow call only adds to it, so the least of many gathers does not depend on
  // timing.
  uint64_t MeasureMinCount(const std::atomic<uint64_t>& counter, size_t call_count,
                           size_t reply_size, uint64_t expected_count) {
    constexpr int kMinGatherCount = 200;
    StartEmbeddedCluster(2);
    is_uncounted_thread = true;
    std::promise<void> marked;
    GetClient(0).RunAt(Clock::now(), [&] {
      is_uncounted_thread = true;
      marked.set_value();
    });
    marked.get_future().wait();
    const std::string reply(reply_size, 'x');
    EXPECT_TRUE(IsOk(GetClient(1).Serve(
        "test", [reply](const Request& request) { request.Reply(std::string_view(reply)); })));

    // A call reuses the memory of an expired one, so the timeout is short and a gather may miss.
    const GatherOptions options =
        MakeGather(std::vector<std::vector<HostId>>(call_count, {1}), 100ms);
    uint64_t min_count = UINT64_MAX;
    for (int index = 0; index < 50 * kMinGatherCount; ++index) {
      const uint64_t initial_count = counter;
      GatherLog log(GetClient(0), options);
      if (const auto& update = log.WaitForEnd(); update && update->status == Status::kComplete)
        min_count = std::min(min_count, counter - initial_count);
      if (index >= kMinGatherCount && min_count <= expected_count) break;
    }
    return min_count;
  }
};

// The parameter is the size of the replies.
class ShardAllocationTest : public ShardCostTest, public testing::WithParamInterface<size_t> {};

TEST_P(ShardAllocationTest, ACallAllocatesOnlyWhatItsHandlerCanKeep) {
  constexpr uint64_t kExpectedCount = 3;  // The Request, its bytes, and those of the reply.
  EXPECT_LE(MeasureMinCount(allocation_count, 1, GetParam(), kExpectedCount), kExpectedCount);
}

INSTANTIATE_TEST_SUITE_P(OneAndSeveralDatagrams, ShardAllocationTest, testing::Values(1000, 4000));

TEST_F(ShardCostTest, ABatchOfCallsTakesOneSendAndWakesNoOtherThread) {
  // The wait, the receive, two for the handoff, a poll for further input, and the send.
  constexpr uint64_t kExpectedCount = 6;
  EXPECT_LE(MeasureMinCount(system_call_count, 5, 100, kExpectedCount), kExpectedCount);
}

}  // namespace
}  // namespace coflow
