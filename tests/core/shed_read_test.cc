// A Read of a shed coflow names its missing flows, or fails.
#include "core/scenario.h"

namespace coflow {
namespace {

using ShedReadTest = ScenarioTest;

TEST_F(ShedReadTest, ReadOfAllFlowsFailsAlsoIfItAllowsAnUnknownStatus) {
  ReadRequest request{Create(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 2)}).spec};
  request.spec.is_shed = true;
  request.allow_unknown_status = true;
  EXPECT_EQ(GetError(GetHost(0).Submit(request)), ErrorCode::kMissed);
}

}  // namespace
}  // namespace coflow
