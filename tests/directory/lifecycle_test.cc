// What the directory shows of a host that starts, drains, stops or is removed.
#include "directory/directory_fixture.h"

namespace coflow {
namespace {

// K1858.
TEST_F(DirectoryTest, ServiceCountsAsPublishedOnlyOnceTheOtherHostsHaveIt) {
  Start({.listed_count = 3}, 20);
  ServeOwnShards();
  network->RunFor(5s);
  Machine& joiner = GetMachine(10);
  const auto is_published = [&] {
    return joiner.GetNode().IsServicePublished(AddressedNetwork::kService);
  };
  joiner.Stop();
  network->RunFor(100ms);
  joiner.Join(&GetMachine(0));
  ASSERT_TRUE(network->RunUntil(is_published, 3s));
  EXPECT_TRUE(HasConverged());
  Serve(10, {10, 100});
  EXPECT_TRUE(is_published());
}

// K1773.
TEST_F(DirectoryTest, DrainedJoinerStaysAJoiner) {
  Start({.listed_count = 1}, 1);
  GetMachine(1).GetMutableNode().SetDraining(true);
  network->RunFor(100ms);
  EXPECT_EQ(std::ranges::count_if(GetMachine(0).ListHosts(),
                                  [](const ListedHost& host) { return host.record.is_joiner; }),
            1);
}

// K1776.
TEST_F(DirectoryTest, GathersAvoidAVersionThatOnlyAStoppingHostServes) {
  Start({.listed_count = 3});
  GetMachine(1).Serve({0}, "v1");
  GetMachine(2).Serve({0}, "v2");
  network->RunFor(1s);
  GetMachine(2).GetMutableNode().RefuseNewCalls();
  for (int count = 0; count < 20; ++count) {
    network->RunFor(10ms);
    const auto replies = GetMachine(0).Gather({0}, "query", 100ms);
    network->RunFor(10ms);
    ASSERT_EQ(SummarizeGather(*replies).replies[0], "v1/0/query");
  }
}

// K1777.
TEST_F(DirectoryTest, JoinersThatStopTogetherLeaveAtOnce) {
  Start({.listed_count = 3}, 30);
  ServeOwnShards();
  network->RunFor(5s);
  for (size_t index = 3; index < 33; ++index) GetMachine(index).GetMutableNode().RefuseNewCalls();
  network->RunFor(300us);
  for (size_t index = 3; index < 33; ++index) GetMachine(index).Stop();
  network->RunFor(500ms);
  EXPECT_TRUE(HasConverged()) << DescribeViews();
}

// K1883.
TEST_F(DirectoryTest, JoinersThatHaveLeftAreForgotten) {
  Start({.listed_count = 3});
  for (const bool is_clean : {true, false}) {
    for (int count = 0; count < 40; ++count) {
      Machine& joiner = network->AddMachine();
      joiner.Join(&GetMachine(0));
      network->RunFor(100ms);
      is_clean ? joiner.Stop() : joiner.Kill();
    }
    network->RunFor(is_clean ? 10s : 11min);
    EXPECT_EQ(SumMetric(&NodeMetrics::verified_peers), 3 * 2);
  }
  GetMachine(3).Join(&GetMachine(0));
  Serve(3, {3});
  network->RunFor(1s);
  ExpectCompleteGather(GetMachine(0), {3});
}

// K1747.
TEST_F(DirectoryTest, JoinerGivesUpARemovedId) {
  Start({.listed_count = 3}, 1);
  ServeOwnShards();
  for (const bool restarts : {false, true}) {
    network->RunFor(1s);
    const HostId id = GetMachine(3).GetHostId();
    const auto membership = std::make_shared<Membership>(
        Membership{.link_mbps = std::vector(3, 10'000.0), .removed_hosts = {id}});
    for (size_t index = 0; index < 3; ++index) {
      if (restarts) {
        GetMachine(index).Kill();
        GetMachine(index).StartListed();
      }
      GetMachine(index).GetMutableNode().SetMembership(network->GetTime(), membership);
    }
    ASSERT_TRUE(network->RunUntil([&] { return GetMachine(3).GetHostId() != id; }, 3s));
    ASSERT_TRUE(WaitUntilConverged(20s)) << DescribeViews();
    ExpectCompleteGather(GetMachine(0), {3});
  }
}

}  // namespace
}  // namespace coflow
