// Counts the allocations of an embedded shard; see journal/run-to-completion.md.
#include "allocations/allocation_counter.h"
#include "daemon/gather_fixture.h"

namespace coflow {
namespace {

// The parameter is the size of the replies.
class ShardAllocationTest : public ClusterTest, public testing::WithParamInterface<size_t> {};

// A retry, a probe or a slow call only adds allocations, so the least count of many calls does not
// depend on timing.
TEST_P(ShardAllocationTest, ACallAllocatesOnlyWhatItsHandlerCanKeep) {
  constexpr uint64_t kExpectedCount = 3;  // The Request, its bytes, and those of the reply.
  constexpr int kMinCallCount = 200;
  StartEmbeddedCluster(2);
  is_uncounted_thread = true;
  std::promise<void> marked;
  GetClient(0).RunAt(Clock::now(), [&] {
    is_uncounted_thread = true;
    marked.set_value();
  });
  marked.get_future().wait();
  const std::string reply(GetParam(), 'x');
  ASSERT_TRUE(IsOk(GetClient(1).Serve(
      "test", [reply](const Request& request) { request.Reply(std::string_view(reply)); })));

  // A call reuses the memory of an expired one, so the timeout is short and a gather may miss.
  uint64_t min_count = UINT64_MAX;
  for (int index = 0; index < 50 * kMinCallCount; ++index) {
    const uint64_t initial_count = allocation_count;
    GatherLog log(GetClient(0), MakeGather({{1}}, 100ms));
    if (const auto& update = log.WaitForEnd(); update && update->status == Status::kComplete)
      min_count = std::min(min_count, allocation_count - initial_count);
    if (index >= kMinCallCount && min_count <= kExpectedCount) break;
  }
  EXPECT_LE(min_count, kExpectedCount);
}

INSTANTIATE_TEST_SUITE_P(OneAndSeveralDatagrams, ShardAllocationTest, testing::Values(1000, 4000));

}  // namespace
}  // namespace coflow
