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

// The lead's witnesses get the list too, in frames that exceed the path's MTU.
TEST_F(FlowListMtuTest, CommitOfALongListWaitsForNoReplacementOfAWitness) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Start({.host_count = 8, .seed = seed});
    cluster->GetFabric().SetImpairments(0, {.path_mtu = 1000});
    CoflowOptions options{.timeout = 3s};
    for (FlowId index = 0; index < 400; ++index) options.flows.push_back({~index, 5, 6});
    ExpectOnTime(Launch(0, options, 10));
  }
}

}  // namespace
}  // namespace coflow
