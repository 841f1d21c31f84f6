#include "core/replication/candidate_order.h"

#include <gmock/gmock.h>

#include <numeric>

namespace coflow {
namespace {

using DomainFunction = std::function<size_t(size_t host)>;

NodeOptions MakeOptions(size_t host_count, const DomainFunction& get_rack = nullptr,
                        const DomainFunction& get_zone = nullptr) {
  std::vector<HostLabels> labels(host_count);
  for (size_t host = 0; host < host_count; ++host) {
    if (get_rack) labels[host].rack = std::to_string(get_rack(host));
    if (get_zone) labels[host].zone = std::to_string(get_zone(host));
  }
  return {.membership = std::make_shared<Membership>(Membership{
              .link_mbps = std::vector(host_count, 1000.0), .domains = FailureDomains(labels)})};
}

// Of the first `host_count` hosts, how many the fullest domain has.
size_t GetMaxDomainSize(const std::vector<HostId>& hosts, size_t host_count,
                        const DomainFunction& get_domain) {
  std::map<size_t, size_t> counts;
  size_t max_count = 0;
  for (const HostId host : std::span(hosts).first(host_count))
    max_count = std::max(max_count, ++counts[get_domain(host)]);
  return max_count;
}

TEST(CandidateOrderTest, VisitsEveryOtherMemberOnceInTheOrderOfItsRank) {
  const NodeOptions options = MakeOptions(300, [](size_t host) { return host / 20; });
  for (const BaseOrder base : {BaseOrder::kHash, BaseOrder::kId}) {
    const CandidateOrder order(options, /*owner=*/299, base);
    std::vector<HostId> hosts;
    for (size_t offset = 0; offset < order.GetEndOffset();) {
      int count = 0;
      offset = order.VisitHosts(offset, [&](HostId host) {
        if (++count > 5) return false;
        hosts.push_back(host);
        return true;
      });
    }
    EXPECT_TRUE(
        std::ranges::is_sorted(hosts, {}, [&](HostId host) { return order.GetRank(host); }));
    std::vector<HostId> members(299);
    std::iota(members.begin(), members.end(), 0);
    std::ranges::sort(hosts);
    EXPECT_EQ(hosts, members);
  }
}

TEST(CandidateOrderTest, EveryOwnerHasAWitnessInASmallThirdZone) {
  const auto get_zone = [](size_t host) { return host < 2 ? 2 : host % 2; };
  const NodeOptions options = MakeOptions(2000, nullptr, get_zone);
  for (HostId owner = 0; owner < 2000; owner += 37) {
    const std::vector<HostId> hosts = CandidateOrder(options, owner).ListHosts(kVoterCount);
    EXPECT_EQ(GetMaxDomainSize(hosts, kWitnessCount, get_zone), 1) << "owner " << owner;
    EXPECT_EQ(GetMaxDomainSize(hosts, kVoterCount, get_zone), 3) << "owner " << owner;
  }
}

TEST(CandidateOrderTest, HostsThatAreAllVotersKeepTheOrderOfTheirIds) {
  EXPECT_THAT(CandidateOrder(MakeOptions(8), 5).ListHosts(SIZE_MAX),
              testing::ElementsAre(6, 7, 0, 1, 2, 3, 4));
  EXPECT_TRUE(CandidateOrder(MakeOptions(9), 5).IsHashed());
}

TEST(CandidateOrderTest, VotersAreInDistinctRacksAndNoZoneHasAQuorum) {
  // Consecutive and interleaved racks, in zones of equal and of very unequal sizes.
  const std::vector<DomainFunction> layouts{[](size_t host) { return host / 10; },
                                            [](size_t host) { return host % 30; }};
  for (const DomainFunction& get_rack : layouts) {
    for (const size_t small_zone_rack_count : {10, 3}) {
      const auto get_zone = [&](size_t host) {
        return std::min<size_t>(2, get_rack(host) / small_zone_rack_count);
      };
      const NodeOptions options = MakeOptions(300, get_rack, get_zone);
      for (HostId owner = 0; owner < 300; owner += 7) {
        std::vector<HostId> hosts =
            CandidateOrder(options, owner, BaseOrder::kHash, kRegistrarCount)
                .ListHosts(kRegistrarCount);
        EXPECT_EQ(GetMaxDomainSize(hosts, kWitnessCount, get_zone), 1U);
        EXPECT_EQ(GetMaxDomainSize(hosts, kVoterCount, get_zone), 3U);
        EXPECT_EQ(GetMaxDomainSize(hosts, kRegistrarCount, get_zone), 5U);
        hosts.insert(hosts.begin(), owner);
        EXPECT_EQ(GetMaxDomainSize(hosts, 1 + kVoterCount, get_rack), 1U);
      }
    }
  }
}

TEST(CandidateOrderTest, NoneOfThreeRacksHasAQuorumEvenInTwoZones) {
  const auto get_rack = [](size_t host) { return std::min<size_t>(2, host / 4); };
  const NodeOptions options =
      MakeOptions(40, get_rack, [&](size_t host) { return get_rack(host) / 2; });
  for (HostId owner = 0; owner < 40; ++owner) {
    const std::vector<HostId> hosts = CandidateOrder(options, owner).ListHosts(kVoterCount);
    EXPECT_EQ(GetMaxDomainSize(hosts, kWitnessCount, get_rack), 1U);
    EXPECT_EQ(GetMaxDomainSize(hosts, kVoterCount, get_rack), 3U);
  }
}

TEST(CandidateOrderTest, LargeRackGetsUnderHalfOfTheVotersAndOfTheRegistrars) {
  const auto get_rack = [](size_t host) { return std::min<size_t>(2, host / 2); };
  const NodeOptions options = MakeOptions(20, get_rack);
  for (const HostId owner : {0, 19}) {
    for (const size_t max_count : {kVoterCount, kRegistrarCount}) {
      const std::vector<HostId> hosts =
          SelectHosts(options.membership->domains, owner,
                      CandidateOrder(options, owner).ListHosts(20), kWitnessCount, max_count);
      EXPECT_LT(2 * GetMaxDomainSize(hosts, hosts.size(), get_rack), hosts.size());
      EXPECT_GE(hosts.size(), 5U);
    }
  }
}

// Of random voters, 0.27% have four in a given tenth of the hosts.
TEST(CandidateOrderTest, ConsecutiveIdsAreNoWorseThanRandomOnesWithoutLabels) {
  constexpr HostId kHostCount = 2000;
  const NodeOptions options = MakeOptions(kHostCount);
  size_t failure_count = 0;
  for (HostId owner = 0; owner < kHostCount; ++owner) {
    const CandidateOrder order(options, owner, BaseOrder::kHash, kVoterCount);
    failure_count += GetMaxDomainSize(order.ListHosts(kVoterCount), kVoterCount,
                                      [](size_t host) { return host * 10 / kHostCount; }) >= 4;
  }
  EXPECT_LT(failure_count, 10 * kHostCount * 0.0027 * 1.5);
}

}  // namespace
}  // namespace coflow
