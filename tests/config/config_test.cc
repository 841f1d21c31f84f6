#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "absl/strings/str_replace.h"
#include "config/cluster_config.h"
#include "config/key_file.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
namespace fs = std::filesystem;

constexpr char kHost[] = "[[hosts]]\nid = 0\nname = \"a\"\naddress = \"127.0.0.1:7400\"\n";

constexpr char kFullFile[] = R"(link_mbps = 100
port_buffer_bytes = "32 KiB"
storage_quota_bytes = "1.5 TB"
copy_retention = "2h"
io_threads = 1

[transport]
spread_port_share = 0.5

[shaping]
enabled = true
delay = "250us"

[[hosts]]
id = 3
name = "search-3"
address = "127.0.0.1:7403"
link_mbps = 2500.5
ingress_limit_mbps = 800
data_directory = "data/3"

[[hosts]]
id = 1
name = "search-1"
address = "127.0.0.2:7401"
)";

template <typename T>
std::string GetErrorMessage(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

ClusterConfig ParseValid(std::string_view text) {
  const Result<ClusterConfig> config = ParseClusterConfig(text, "/etc/coflow/cluster.toml");
  EXPECT_TRUE(config) << GetErrorMessage(config);
  return config.value_or(ClusterConfig{});
}

TEST(ClusterConfigTest, LastInitialHostIdHasNoEffect) {
  EXPECT_EQ(FormatClusterConfig(ParseValid(std::string("last_initial_host_id = 3\n") + kFullFile)),
            FormatClusterConfig(ParseValid(kFullFile)));
}

TEST(ClusterConfigTest, DurabilitySettingsReachTheNode) {
  EXPECT_FALSE(BuildNodeOptions(ParseValid(kFullFile), 1)->allow_single_copy);
  const ClusterConfig config =
      ParseValid(std::string("allow_single_copy = true\norphan_retention = \"36h\"\n") + kFullFile);
  const NodeOptions options = BuildNodeOptions(ParseValid(FormatClusterConfig(config)), 1).value();
  EXPECT_TRUE(options.allow_single_copy);
  EXPECT_EQ(options.orphan_retention, std::chrono::hours(36));
}

TEST(ClusterConfigTest, HostsInheritTheTopLevel) {
  const ClusterConfig config = ParseValid(kFullFile);
  EXPECT_EQ(config.FindHostId("SEARCH-3").value(), 3);
  EXPECT_EQ(config.FindHostId("1").value(), 1);
  EXPECT_THAT(GetErrorMessage(config.FindHostId("2")), HasSubstr("\"2\""));
  EXPECT_EQ(config.GetEffectiveHost(3)->data_directory, "/etc/coflow/data/3");
  EXPECT_EQ(config.GetEffectiveHost(1)->data_directory, "/var/lib/coflow");
  EXPECT_EQ(config.GetKeyFilePath(), "/etc/coflow/cluster.key");

  const NodeOptions options = BuildNodeOptions(config, 3).value();
  EXPECT_EQ(options.host, 3);
  EXPECT_THAT(options.membership->link_mbps, ElementsAre(0, 100, 0, 2500.5));
  EXPECT_EQ(options.ingress_limit_mbps, 800);
  EXPECT_EQ(options.port_buffer_bytes, 32768);
  EXPECT_EQ(options.storage_quota_bytes, 1'500'000'000'000);
  EXPECT_EQ(options.copy_retention, 2h);
  EXPECT_EQ(options.transport.spread_port_share, 0.5);
  EXPECT_FALSE(BuildNodeOptions(config, 2));
}

TEST(ClusterConfigTest, ShapingIsOffByDefault) { EXPECT_FALSE(ParseValid(kHost).shaping.enabled); }

TEST(ClusterConfigTest, EditorVariantsGiveTheSameResult) {
  const std::string expected = FormatClusterConfig(ParseValid(kFullFile));
  for (const std::string& text :
       {"\xEF\xBB\xBF" + std::string(kFullFile), absl::StrReplaceAll(kFullFile, {{"\n", "\r\n"}}),
        absl::StrReplaceAll(kFullFile, {{"link_mbps", "Link_Mbps"},
                                        {"[hosts]", "[HOSTS]"},
                                        {"[shaping]", "[Shaping]"},
                                        {"32 KiB", "32kib"}})}) {
    EXPECT_EQ(FormatClusterConfig(ParseValid(text)), expected);
  }
}

TEST(ClusterConfigTest, FormatRoundTrips) {
  ClusterConfig config = ParseValid(kFullFile);
  config.key_file = "a \"quoted\"\\ \n[[hosts]] \xC3\xA9";
  config.shaping.enabled = false;
  config.shaping.impairments.loss = 1e-7;
  const ClusterConfig parsed = ParseValid(FormatClusterConfig(config));
  EXPECT_EQ(parsed.key_file, config.key_file);
  EXPECT_EQ(parsed.hosts, config.hosts);
  EXPECT_EQ(parsed.shaping.impairments, config.shaping.impairments);
  EXPECT_EQ(parsed.node.copy_retention, 2h);
  EXPECT_EQ(parsed.io_thread_count, 1);
}

TEST(ClusterConfigTest, ErrorsNameTheLineAndCause) {
  const std::string host = kHost;
  const auto replace = [&](const char* from, const char* to) {
    return absl::StrReplaceAll(kHost, {{from, to}});
  };
  std::string deep_key;
  for (int index = 0; index < 100'000; ++index) deep_key += "a.";
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"", "f:1: expected at least one [[hosts]]"},
           {"hosts = []", "f:1: expected at least one [[hosts]]"},
           {"\n\nmtu = = 1", "f:3: "},
           {"\xFF\xFEm", "UTF-16"},
           {deep_key + "a = 1", "f:1: the line has more than 256 dots"},
           {"version = 2\n" + host, "f:1: version must be"},
           {"\nmut = 1500\n" + host, "f:2: unknown key \"mut\" in the top level"},
           {host + "mtu = 1500", "f:5: unknown key \"mtu\" in [[hosts]] (a top-level key must"},
           {"mtu = 100\n" + host, "f:1: mtu must be an integer from 576 to 65535, not 100"},
           {"mtu = 1500.5\n" + host, "not 1500.5"},
           {"mtu = \"1500\"\n" + host, "not \"1500\""},
           {"mtu = 1500\nMTU = 9000\n" + host, "mtu is set twice"},
           {"link_mbps = nan\n" + host, "link_mbps must be a number"},
           {"link_mbps = 0\n" + host, "link_mbps must be a number"},
           {"retry_period = 60\n" + host, "retry_period must be a duration"},
           {"retry_period = \"inf\"\n" + host, "retry_period must be a duration"},
           {"memory_quota_bytes = -1\n" + host, "memory_quota_bytes must be"},
           {"memory_quota_bytes = \"5 XB\"\n" + host, "not \"5 XB\""},
           {"mtu = 9000\nport_buffer_bytes = 9000\n" + host, "f:2: port_buffer_bytes must hold"},
           {"shaping = true\n" + host, "expected a [shaping] section"},
           {"[shaping]\nloss = 0.1\n" + host, "[shaping] needs enabled"},
           {"[shaping]\nenabled = true\nloss = 5\n" + host, "f:3: loss must be"},
           {host + "socket_path = \"" + std::string(108, 'x') + "\"", "a path of 1 to 107 bytes"},
           {replace("id = 0\n", ""), "f:1: this host has no id"},
           {replace("id = 0", "id = 65535"), "f:2: id must be an integer from 0 to 65534"},
           {replace("\"a\"", "\"12\""), "f:3: name must be"},
           {replace("\"a\"", "\"\""), "f:3: name must be"},
           {replace(":7400", ""), "f:4: address is invalid: address \"127.0.0.1\" has no port"},
           {replace("7400", "70000"), "a port from 1 to 65535"},
           {replace("127.0.0.1", "127.0.0.256"), "not a valid IPv4 address"},
           {replace("127.0.0.1", "::1"), "needs brackets"},
           {replace("127.0.0.1", "[::g]"), "not a valid IPv6"},
           {replace("127.0.0.1", "0.0.0.0"), "peers can reach"},
           {host + host, "f:6: duplicate host id 0; first used on line 2"},
           {host + replace("0\nname = \"a\"", "1\nname = \"A\""), "f:7: duplicate host name A"},
           {host + replace("0\nname = \"a\"", "1\nname = \"b\""), "f:8: duplicate host address"}}) {
    EXPECT_THAT(GetErrorMessage(ParseClusterConfig(text, "f")), HasSubstr(expected));
  }
}

class ConfigFileTest : public ::testing::Test {
 protected:
  static fs::path CreateDirectory() {
    std::string pattern = ::testing::TempDir() + "coflow-config-XXXXXX";
    return mkdtemp(pattern.data());
  }
  ~ConfigFileTest() override { fs::remove_all(directory); }

  fs::path directory = CreateDirectory();
  fs::path cluster_path = directory / "cluster.toml";
  fs::path key_path = directory / "cluster.key";
};

TEST_F(ConfigFileTest, SavesAndLoadsTwoThousandHosts) {
  ClusterConfig config;
  for (HostId id = 0; id < 2000; ++id) {
    config.hosts.push_back({id, fmt::format("host{}", id), fmt::format("127.0.0.1:{}", 2000 + id)});
  }
  ASSERT_TRUE(SaveClusterConfig(config, cluster_path));
  EXPECT_EQ(LoadClusterConfig(cluster_path).value().hosts, config.hosts);

  config.hosts[1].id = 0;
  EXPECT_THAT(GetErrorMessage(SaveClusterConfig(config, cluster_path)), HasSubstr("duplicate"));
  EXPECT_EQ(LoadClusterConfig(cluster_path).value().hosts[1].id, 1);
}

TEST_F(ConfigFileTest, RefusesMissingOversizeAndIrregularFiles) {
  EXPECT_THAT(GetErrorMessage(LoadClusterConfig(cluster_path)), HasSubstr("No such file"));
  EXPECT_THAT(GetErrorMessage(LoadClusterConfig(directory)), HasSubstr("not a regular file"));
  std::ofstream(cluster_path) << kHost;
  fs::resize_file(cluster_path, kMaxClusterFileBytes + 1);
  EXPECT_THAT(GetErrorMessage(LoadClusterConfig(cluster_path)), HasSubstr("the limit is 16777216"));
}

TEST_F(ConfigFileTest, BuildsLinkOptions) {
  std::ofstream(cluster_path) << absl::StrReplaceAll(kFullFile, {{"127.0.0.1", "localhost"}});
  const ClusterConfig config = LoadClusterConfig(cluster_path).value();
  EXPECT_THAT(GetErrorMessage(BuildLinkOptions(config, 3, 9, {})), HasSubstr("cluster.key"));
  ASSERT_TRUE(CreateKeyFile(GenerateKeyring(), key_path));

  const LinkOptions options = BuildLinkOptions(config, 3, 9, {}).value();
  EXPECT_EQ(FormatAddress(options.bind_address), "127.0.0.1:7403");
  EXPECT_THAT(options.peers.addresses, ElementsAre(std::nullopt, SocketAddress{0x7F000002, 7401},
                                                   std::nullopt, options.bind_address));
  const ShapingOptions shaping = options.shaping.value_or(ShapingOptions{});
  EXPECT_EQ(shaping.ingress.link_mbps, 2500.5);
  EXPECT_EQ(shaping.ingress.buffer_bytes, 32768);
  EXPECT_EQ(shaping.egress.buffer_bytes, 4 << 20);
  EXPECT_EQ(shaping.impairments.delay, 250us);
}

TEST_F(ConfigFileTest, ChoosesTheBindAddress) {
  ASSERT_TRUE(CreateKeyFile(GenerateKeyring(), key_path));
  const auto build = [&](std::string address, std::string bind_address, std::string peer_address) {
    const ClusterConfig config{
        .hosts = {{.id = 0,
                   .name = "a",
                   .address = std::move(address),
                   .bind_address = std::move(bind_address)},
                  {.id = 1, .name = "b", .address = std::move(peer_address)}}};
    EXPECT_TRUE(SaveClusterConfig(config, cluster_path));
    const LinkOptions options =
        BuildLinkOptions(LoadClusterConfig(cluster_path).value(), 0, 9, {}).value();
    return FormatAddress(options.bind_address) + " " + std::to_string(options.mtu);
  };
  EXPECT_EQ(build("localhost:7400", "", "192.0.2.2:7400"), "0.0.0.0:7400 1500");
  EXPECT_EQ(build("192.0.2.1:7400", "", "192.0.2.2:7400"), "192.0.2.1:7400 1500");
  EXPECT_EQ(build("192.0.2.1:7400", "0.0.0.0", "192.0.2.2:7400"), "0.0.0.0:7400 1500");
  EXPECT_EQ(build("192.0.2.1:7400", "[::]:9", "192.0.2.2:7400"), "[::]:9 1480");
  EXPECT_EQ(build("[2001:db8::1]:7400", "::", "[2001:db8::2]:7400"), "[::]:7400 1480");
  EXPECT_EQ(build("[2001:db8::1]:7400", "", "[2001:db8::2]:7400"), "[2001:db8::1]:7400 1480");
}

TEST(BindAddressTest, ChangesOnlyIfTheSocketDoesNotServeTheNewAddress) {
  const ClusterConfig config{.hosts = {{.id = 0, .name = "a", .address = "a.test:7400"},
                                       {.id = 1, .name = "b", .address = "192.0.2.2:7400"}}};
  const SocketAddress loopback(0x7F000101, 7400);
  const SocketAddress first(0xC0000201, 7400);
  const SocketAddress second(0xC0000209, 7400);
  const SocketAddress wildcard(0, 7400);
  const auto find_address = [&](const SocketAddress& resolved, const SocketAddress& bound) {
    return FindNewBindAddress(config, config.hosts[0],
                              {.addresses = {resolved, SocketAddress(0xC0000202, 7400)}}, bound);
  };
  EXPECT_EQ(find_address(second, first), second);
  EXPECT_EQ(find_address(loopback, loopback), wildcard);
  EXPECT_EQ(find_address(first, first), std::nullopt);
  EXPECT_EQ(find_address(first, wildcard), std::nullopt);
  EXPECT_EQ(find_address(/*resolved=*/{}, first), std::nullopt);
}

TEST_F(ConfigFileTest, ReadsTheShareWeightsOfUsers) {
  const std::string user = "[[users]]\nuid = 7\nshare_weight = 2.5\n";
  const std::string text =
      FormatClusterConfig(ParseClusterConfig(user + kHost, cluster_path).value());
  const auto membership = BuildMembership(ParseClusterConfig(text, cluster_path).value());
  EXPECT_EQ(membership->GetShareWeight(7), 2.5);
  EXPECT_EQ(membership->GetShareWeight(8), 1);
  EXPECT_THAT(ParseClusterConfig(user + user + kHost, cluster_path).error().message,
              HasSubstr("duplicate user uid 7"));
}

TEST_F(ConfigFileTest, ReadsTheDscpMap) {
  const ClusterConfig config =
      ParseClusterConfig(std::string("[dscp]\nquery = 46\n") + kHost, cluster_path).value();
  EXPECT_THAT(config.dscp_map.values, ElementsAre(0, 8, 16, 46, 32, 40, 48, 56));
  EXPECT_THAT(FormatClusterConfig(config), HasSubstr("query = 46"));
}

TEST_F(ConfigFileTest, KeyFileIsPrivateAndNeverOverwrittenByCreate) {
  const Keyring keyring = GenerateKeyring();
  ASSERT_TRUE(CreateKeyFile(keyring, key_path));
  EXPECT_EQ(fs::status(key_path).permissions(), fs::perms{0600});
  EXPECT_NE(GenerateKeyring(), keyring);
  EXPECT_EQ(CreateKeyFile(GenerateKeyring(), key_path).error().code, ErrorCode::kConflict);
  EXPECT_EQ(LoadKeyFile(key_path).value(), keyring);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 1);

  for (const int mode : {0644, 0660, 0602}) {
    fs::permissions(key_path, static_cast<fs::perms>(mode));
    EXPECT_THAT(GetErrorMessage(LoadKeyFile(key_path)),
                HasSubstr(fmt::format("mode {:04o}", mode)));
  }
}

TEST_F(ConfigFileTest, RotationAddsActivatesAndRemoves) {
  Keyring keyring = GenerateKeyring();
  ASSERT_TRUE(CreateKeyFile(keyring, key_path));
  fs::permissions(key_path, fs::perms{0640});
  for (int rotation = 0; rotation < 20; ++rotation) {
    const uint8_t old_id = keyring.active_id;
    const uint8_t new_id = AddKey(keyring).value();
    EXPECT_EQ(keyring.active_id, old_id);
    EXPECT_FALSE(RemoveKey(keyring, old_id));
    ASSERT_TRUE(ActivateKey(keyring, new_id));
    ASSERT_TRUE(RemoveKey(keyring, old_id));
    EXPECT_FALSE(ActivateKey(keyring, old_id));
  }
  while (AddKey(keyring)) continue;
  EXPECT_EQ(keyring.keys.size(), kKeyIdCount);
  EXPECT_FALSE(ActivateKey(keyring, 256));
  ASSERT_TRUE(ReplaceKeyFile(keyring, key_path));
  EXPECT_EQ(LoadKeyFile(key_path).value(), keyring);
  EXPECT_EQ(fs::status(key_path).permissions(), fs::perms{0640});
}

TEST_F(ConfigFileTest, KeyFileErrorsNameTheLineButNotTheSecret) {
  const auto load = [&](const std::string& text) {
    std::ofstream(key_path) << absl::StrReplaceAll(text, {{"KEY", std::string(64, 'a')}});
    fs::permissions(key_path, fs::perms{0600});
    std::string message = GetErrorMessage(LoadKeyFile(key_path));
    EXPECT_THAT(message, ::testing::Not(HasSubstr("aaaaaaaa")));
    return message;
  };
  EXPECT_EQ(load("\xEF\xBB\xBF# note\r\ncoflow-keys 1\r\n\r\n5 KEY active\r\n"), "no error");
  EXPECT_THAT(load("KEY\n"), HasSubstr(":1: not a key file"));
  EXPECT_THAT(load("coflow-keys 1\n0 KEYa active\n"), HasSubstr(":2: expected an id"));
  EXPECT_THAT(load("coflow-keys 1\n16 KEY active\n"), HasSubstr(":2: expected an id"));
  EXPECT_THAT(load("coflow-keys 1\n0 KEY active\n0 KEY\n"), HasSubstr(":3: duplicate key id 0"));
  EXPECT_THAT(load("coflow-keys 1\n0 KEY\n"), HasSubstr("expected 1 active key, found 0"));
}

}  // namespace
}  // namespace coflow
