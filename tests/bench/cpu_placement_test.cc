#include "bench/cpu_placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace coflow {
namespace {

constexpr std::array kCpus{2, 3, 4, 5, 6, 7, 8, 9};

// Every host sends a flow of `flow_size` to host 0.
std::map<HostId, int> PlaceFanIn(uint32_t host_count, uint64_t flow_size, Duration start = {}) {
  std::vector<HostId> hosts(host_count);
  std::iota(hosts.begin(), hosts.end(), 0);
  std::vector<TraceFlow> flows;
  for (const HostId host : std::span(hosts).subspan(1)) {
    flows.push_back({.bytes = flow_size, .sender = host});
  }
  Trace trace{.host_count = host_count};
  trace.AddCoflow(start, std::chrono::seconds(1), 1, flows);
  return PlaceHosts(trace, hosts, kCpus);
}

TEST(CpuPlacementTest, SendersAreSpreadEvenlyAndTheBusiestHostIsUnrestricted) {
  const std::map<HostId, int> placement = PlaceFanIn(65, 100'000);
  EXPECT_FALSE(placement.contains(0));
  for (const int cpu : kCpus) {
    EXPECT_EQ(std::ranges::count_if(placement, [&](auto entry) { return entry.second == cpu; }), 8);
  }
}

TEST(CpuPlacementTest, FewHostsOrALightLoadAreUnrestricted) {
  EXPECT_TRUE(PlaceFanIn(16, 1000).empty());
  EXPECT_TRUE(PlaceFanIn(65, 1000, std::chrono::seconds(1)).empty());
}

}  // namespace
}  // namespace coflow
