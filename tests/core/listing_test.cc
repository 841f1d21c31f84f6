// What a host lists while it is catching up.
#include "core/scenario.h"

namespace coflow {
namespace {

using ListingTest = ScenarioTest;

TEST_F(ListingTest, WaitsUntilTheHostHasCaughtUp) {
  const Coflow coflow = Launch(1, {.timeout = 2s, .flows = {{0, 4, 1}}}, 30'000);
  ExpectOnTime(coflow);
  cluster->RunFor(3s);
  for (const HostId witness : {5, 6, 7}) GetHost(witness).Kill();
  Restart(4, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(GetHost(4).Submit(ListRequest{})), ErrorCode::kUnavailable);
  EXPECT_EQ(GetError(GetHost(4).Submit(ListRequest{{.id = coflow.spec.id}})),
            ErrorCode::kUnavailable);
  EXPECT_EQ(GetError(GetHost(4).Submit(ListRequest{{.is_running_only = true}})), std::nullopt);
  const Log list = GetHost(4).Submit(ListRequest{});
  for (const HostId witness : {5, 6, 7}) ASSERT_TRUE(GetHost(witness).Start());
  const auto* page = Finish(list).GetLast<ReportList>();
  ASSERT_NE(page, nullptr);
  ASSERT_EQ(page->reports.size(), 1U);
  EXPECT_EQ(page->reports[0].update.status, Status::kComplete);
}

}  // namespace
}  // namespace coflow
