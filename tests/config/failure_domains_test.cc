#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/cluster_config.h"

namespace coflow {
namespace {

// Host i has id 2 * i, and `host_lines[i]` as its further keys.
Result<ClusterConfig> ParseLabelledHosts(const std::vector<std::string>& host_lines) {
  std::string text;
  for (size_t index = 0; index < host_lines.size(); ++index) {
    text += fmt::format("[[hosts]]\nid = {0}\nname = 'h{0}'\naddress = '10.0.0.1:1{0}'\n{1}\n",
                        2 * index, host_lines[index]);
  }
  return ParseClusterConfig(text, "cluster.toml");
}

TEST(FailureDomainsTest, LabelsBecomeIds) {
  const auto config =
      ParseLabelledHosts({"rack = '7'\nzone = 'west'", "rack = 'b'\nzone = 'east'", "",
                          "rack = 'B'\nzone = 'East'", "zone = 'west'", "rack = 'c'"});
  ASSERT_TRUE(config) << config.error().message;
  const FailureDomains domains = BuildMembership(*config)->domains;
  std::vector<std::pair<RackId, ZoneId>> ids;
  for (const HostId host : {0, 2, 4, 6, 8, 10, 1, 500})
    ids.emplace_back(domains.GetRack(host), domains.GetZone(host));
  const decltype(ids) expected_ids{{0, 2}, {2, 1},        {4, kNoZone}, {2, 1},
                                   {8, 2}, {10, kNoZone}, {1, kNoZone}, {500, kNoZone}};
  EXPECT_EQ(ids, expected_ids);
  EXPECT_EQ(domains.GetZoneCount(), 2);
  EXPECT_EQ(ParseClusterConfig(FormatClusterConfig(*config), "copy.toml").value().hosts,
            config->hosts);
}

TEST(FailureDomainsTest, ErrorsNameTheCause) {
  for (const auto& [lines, message] :
       {std::pair("rack = 7", ":11: rack must be a string"),
        {"zone = ''", ":11: zone must be a string"},
        {"rack = 'a b'", "not \"a b\""},
        {"rack = 'A'\nzone = 'y'",
         ":12: rack \"A\" has zone \"y\" here, but zone \"x\" in host h0"},
        {"rack = 'a'", "rack \"a\" has zone \"\" here"}}) {
    const auto config = ParseLabelledHosts({"rack = 'a'\nzone = 'x'", lines});
    ASSERT_FALSE(config) << lines;
    EXPECT_THAT(config.error().message, testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace coflow
