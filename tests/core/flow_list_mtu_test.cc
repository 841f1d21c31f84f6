#include "core/scenario.h"

namespace coflow {
namespace {

using FlowListMtuTest = ScenarioTest;

TEST_F(FlowListMtuTest, LongListPassesASmallPathMtu) {
  for (const uint32_t path_mtu : {1000, 576}) {
    SCOPED_TRACE(path_mtu);
    Start({.host_count = 8});
    cluster->GetFabric().SetImpairments(0, {.path_mtu = path_mtu});
    CoflowOptions options{.timeout = 20s};
    for (FlowId index = 0; index < 400; ++index) options.flows.push_back({~index, 5, 6});
    ExpectOnTime(Launch(0, options, 10));
  }
}

}  // namespace
}  // namespace coflow
