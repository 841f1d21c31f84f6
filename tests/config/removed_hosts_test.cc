#include <gmock/gmock.h>

#include "config/cluster_config.h"

namespace coflow {
namespace {

Result<ClusterConfig> ParseRemovedHostIds(const std::string& value) {
  return ParseClusterConfig(
      "removed_host_ids = " + value + "\n[[hosts]]\nid = 1\nname = 'a'\naddress = '10.0.0.1:1'\n",
      "cluster.toml");
}

TEST(RemovedHostIdsTest, OnlyListedHostsAreRemoved) {
  const auto config = ParseRemovedHostIds("[7, 0, 7]");
  ASSERT_TRUE(config);
  const auto membership = BuildMembership(*config);
  EXPECT_TRUE(membership->IsRemoved(0));
  EXPECT_TRUE(membership->IsRemoved(7));
  EXPECT_FALSE(membership->IsRemoved(2));
  EXPECT_THAT(FormatClusterConfig(*config), testing::HasSubstr("removed_host_ids = [0, 7]\n"));
  EXPECT_TRUE(ParseRemovedHostIds("[]"));
}

TEST(RemovedHostIdsTest, ErrorsNameTheCause) {
  for (const auto& [value, message] : {std::pair("3", "must be an array of host ids"),
                                       {"['b']", "must be an integer from 0 to 65534"},
                                       {"[65535]", "not 65535"},
                                       {"[1]", "the id of host a"}}) {
    const auto config = ParseRemovedHostIds(value);
    ASSERT_FALSE(config) << value;
    EXPECT_THAT(config.error().message, testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace coflow
