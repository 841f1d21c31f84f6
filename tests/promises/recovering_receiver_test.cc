// What a receiver reports before it knows its holdings.
#include "core/scenario.h"

namespace coflow {
namespace {

using RecoveringReceiverTest = ScenarioTest;

TEST_F(RecoveringReceiverTest, LeadWithoutAQuorumFailsReadsLongBeforeTheirTimeout) {
  Start({.host_count = 3});
  const Coflow coflow = Launch(0, {.timeout = 1h, .flows = MakeFanIn(0, 1, 1)}, 100);
  ExpectOnTime(coflow);
  GetHost(2).Kill();
  Restart(0);
  const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
  const Log release = GetHost(0).Submit(ReleaseRequest{coflow.spec});
  cluster->RunFor(25s);
  for (const Log& request : {read, release}) {
    ASSERT_NE(request->GetLast<Error>(), nullptr);
    EXPECT_EQ(request->GetLast<Error>()->code, ErrorCode::kUnavailable);
  }
  ASSERT_TRUE(GetHost(2).Start());
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
}

}  // namespace
}  // namespace coflow
