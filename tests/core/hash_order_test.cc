#include "core/hash_order.h"

#include <gmock/gmock.h>

namespace coflow {
namespace {

std::vector<HostId> ListHashCandidates(const Membership& membership, HostId owner,
                                       size_t max_count = SIZE_MAX) {
  std::vector<HostId> hosts;
  HashOrder(membership, owner).VisitHosts(1, [&](HostId host) {
    hosts.push_back(host);
    return hosts.size() < max_count;
  });
  return hosts;
}

TEST(HashOrderTest, PositionsAreAFixedPermutation) {
  std::vector<bool> is_used(1 << 16);
  for (size_t id = 0; id < is_used.size(); ++id)
    is_used[GetHashPosition(static_cast<HostId>(id))] = true;
  EXPECT_EQ(std::ranges::count(is_used, false), 0);
  EXPECT_THAT(ListHashCandidates({std::vector(8, 1.0)}, 0),
              testing::ElementsAre(1, 6, 4, 5, 7, 2, 3));
}

TEST(HashOrderTest, VisitsEachOtherMemberByDistance) {
  for (const size_t host_count : {1, 2, 3, 64, 65, 1000}) {
    Membership membership{std::vector(host_count, 1.0)};
    if (host_count > 2) membership.link_mbps[2] = 0;
    for (const HostId owner : {0, 2, 63, 64, 65534}) {
      std::vector<HostId> expected_hosts;
      for (size_t id = 0; id < host_count; ++id) {
        const auto host = static_cast<HostId>(id);
        if (host != owner && membership.Contains(host)) expected_hosts.push_back(host);
      }
      std::ranges::sort(expected_hosts, {}, std::bind_front(GetHashDistance, owner));
      EXPECT_EQ(ListHashCandidates(membership, owner), expected_hosts)
          << host_count << " " << owner;
    }
  }
}

// The expected share of a host's candidates that are in its own rack is that of a random choice.
TEST(HashOrderTest, RegularLayoutsOfIdsAreAsGoodAsRandomOnes) {
  constexpr size_t kHostCount = 2000;
  constexpr size_t kCandidateCount = 7;
  const Membership membership{std::vector(kHostCount, 1.0)};
  for (const size_t rack_count : {5, 8, 13, 16, 21, 50, 64, 100}) {
    size_t consecutive_count = 0;
    size_t interleaved_count = 0;
    for (size_t owner = 0; owner < kHostCount; ++owner) {
      for (const HostId host :
           ListHashCandidates(membership, static_cast<HostId>(owner), kCandidateCount)) {
        consecutive_count += host * rack_count / kHostCount == owner * rack_count / kHostCount;
        interleaved_count += host % rack_count == owner % rack_count;
      }
    }
    const size_t random_count = kHostCount * kCandidateCount / rack_count;
    EXPECT_LT(consecutive_count, random_count * 5 / 4) << rack_count;
    EXPECT_LT(interleaved_count, random_count * 5 / 4) << rack_count;
  }
}

}  // namespace
}  // namespace coflow
