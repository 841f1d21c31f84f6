#include "cli/admin.h"
#include "cli/fixture.h"
#include "config/cluster_config.h"

namespace coflow {
namespace {

using testing::HasSubstr;

class CliAdministrationTest : public CliClusterTest {
 protected:
  // "severity: message" of each finding of `check`, on host0.
  std::string RunDoctor(const std::string& check, Arguments arguments = {}) {
    arguments.insert(arguments.begin(), {"doctor", "--json", "--timeout", "3s"});
    const nlohmann::json json = RunOn(0, std::move(arguments)).ParseJson();
    std::string text;
    for (const nlohmann::json& finding : json.at("findings")) {
      if (finding["check"] != check) continue;
      text += finding["severity"].get<std::string>() + ": " + finding["message"].get<std::string>();
    }
    return text;
  }

  ClusterConfig LoadConfig() { return LoadClusterConfig(cluster_->GetClusterFile()).value(); }

  // Traffic must pass after each host's reload.
  void ReloadEachHost() {
    for (const HostId host : cluster_->GetHosts()) {
      EXPECT_THAT(RunOn(host, {"reload"}), Succeeds());
      ExpectTransfer();
    }
  }
};

TEST_F(CliAdministrationTest, RotatesTheKeyWithoutDowntime) {
  const std::string path = LoadConfig().GetKeyFilePath();
  const nlohmann::json added = RunCli({"key", "add", path, "--json"}).ParseJson();
  EXPECT_THAT(RunOn(0, {"reload"}), Succeeds());
  EXPECT_THAT(RunDoctor("keys"), HasSubstr("warning: host1, host2"));
  ReloadEachHost();
  EXPECT_THAT(RunCli({"key", "activate", path, added["added_id"].dump()}), Succeeds());
  ReloadEachHost();
  EXPECT_THAT(RunCli({"key", "remove", path, added["active_id"].dump()}), Succeeds());
  ReloadEachHost();
  EXPECT_THAT(RunDoctor("keys"),
              HasSubstr("ok: every answering peer has keys " + added["added_id"].dump() + " with"));
  for (const HostId host : cluster_->GetHosts()) {
    EXPECT_EQ(
        RunOn(host, {"metrics", "--json"}).ParseJson()["link"]["link_unauthenticated_datagrams"],
        0);
  }
}

TEST_F(CliAdministrationTest, KeepsServingAfterABadReload) {
  WriteText(cluster_->GetClusterFile(), "mtu = \"large\"\n");
  EXPECT_THAT(RunOn(0, {"reload"}), FailsWith(ExitCode::kUsage, "mtu"));
  EXPECT_THAT(RunDoctor("cluster_file", {"--cluster", cluster_->GetClusterFile()}),
              HasSubstr("failure"));
  ExpectTransfer();
}

TEST_F(CliAdministrationTest, ReportsThatAChangeNeedsARestart) {
  EXPECT_EQ(RunOn(0, {"reload", "--json"}).ParseJson()["needs_restart"], false);
  ClusterConfig config = LoadConfig();
  config.node.mtu = 1400;
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  EXPECT_EQ(RunOn(0, {"reload", "--json"}).ParseJson()["needs_restart"], true);
}

TEST_F(CliAdministrationTest, DrainsUntilTheHostHoldsNoWork) {
  const std::string spec = OpenOn(2, {"--flow", "0:host0"});
  EXPECT_THAT(RunOn(2, {"drain", "--timeout", "0"}), ExitsWith(ExitCode::kCheckFailed));
  EXPECT_THAT(RunOn(2, {"open"}), FailsWith(ExitCode::kUnavailable, "draining"));
  EXPECT_THAT(RunOn(2, {"status"}).output, HasSubstr("draining"));
  EXPECT_THAT(StartSend(1, spec, 0, "bytes", {"--to", "host0"}).Wait(), Succeeds());
  EXPECT_THAT(RunOn(2, {"drain"}), Succeeds());
  EXPECT_THAT(RunOn(2, {"undrain"}), Succeeds());

  EXPECT_EQ(RunOn(0, {"drain", "--timeout", "0", "--json"}).ParseJson()["stored_bytes"], 5);
  EXPECT_THAT(RunOn(0, {"undrain"}), Succeeds());
  // Only host2 can take over the second copy.
  cluster_->StopHost(2);
  EXPECT_EQ(RunOn(1, {"drain", "--timeout", "0", "--json"}).ParseJson()["outbound_coflows"], 1);
  ASSERT_TRUE(cluster_->StartHost(2));
  EXPECT_THAT(RunOn(1, {"undrain"}), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), Succeeds());
  for (const HostId host : cluster_->GetHosts()) {
    EXPECT_THAT(RunOn(host, {"drain"}), Succeeds());
    EXPECT_THAT(RunOn(host, {"undrain"}), Succeeds());
  }
  ExpectTransfer();
}

TEST_F(CliAdministrationTest, DoctorPassesAHealthyCluster) {
  const ProcessResult result =
      RunOn(0, {"doctor", "--timeout", "30s", "--cluster", cluster_->GetClusterFile()});
  EXPECT_THAT(result, Succeeds());
  for (const char* check : {"daemon", "cluster_file", "peers", "settings", "keys", "mtu", "dscp"}) {
    EXPECT_THAT(result.output, testing::ContainsRegex(std::string("ok +") + check));
  }
  EXPECT_THAT(result.output, HasSubstr("sync_latency"));
  EXPECT_EQ(RunOn(1, {"metrics", "--json"}).ParseJson()["node"]["malformed_datagrams"], 0);
}

TEST_F(CliAdministrationTest, DoctorNamesEverySettingThatTheDaemonHasNotLoaded) {
  const auto check_file = [&] {
    return RunDoctor("cluster_file", {"--cluster", cluster_->GetClusterFile(), "--peer", "host0"});
  };
  const auto expect_warning = [&](const ClusterConfig& config, const char* text, bool can_reload) {
    ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
    EXPECT_THAT(check_file(), testing::AllOf(testing::StartsWith("warning"), HasSubstr(text)));
    EXPECT_THAT(RunOn(0, {"reload"}), Succeeds());
    EXPECT_THAT(check_file(), testing::StartsWith(can_reload ? "ok" : "warning")) << text;
  };
  ClusterConfig config = LoadConfig();
  std::swap(config.hosts[1].address, config.hosts[2].address);
  expect_warning(config, "address of id 2", true);
  config.removed_host_ids.insert(7);
  expect_warning(config, "removed_host_ids", true);

  const std::string key_path = config.GetKeyFilePath();
  const std::string other_key_path = key_path + ".other";
  std::filesystem::copy_file(key_path, other_key_path);
  const auto key_id = RunCli({"key", "add", key_path, "--json"}).ParseJson()["added_id"].dump();
  expect_warning(config, "the key ids", true);
  EXPECT_THAT(RunCli({"key", "add", other_key_path}), Succeeds());
  std::filesystem::rename(other_key_path, key_path);
  expect_warning(config, "the secrets", true);
  EXPECT_THAT(RunCli({"key", "activate", key_path, key_id}), Succeeds());
  expect_warning(config, "the active key", true);

  config.hosts[0].link_mbps = 123;
  expect_warning(config, "link_mbps of id 0", false);
  config.node.mtu = 1400;
  expect_warning(config, "mtu", false);
}

TEST_F(CliAdministrationTest, DoctorNamesAStoppedPeer) {
  cluster_->KillHost(2);
  EXPECT_THAT(RunOn(0, {"doctor"}), ExitsWith(ExitCode::kCheckFailed));
  EXPECT_EQ(RunDoctor("peers"), "failure: no answer from 1 of 2: host2");
  EXPECT_THAT(RunDoctor("peers", {"--peer", "host1"}), HasSubstr("ok: 1 of 1"));
  EXPECT_THAT(RunOn(0, {"doctor", "--peer", "elsewhere"}),
              FailsWith(ExitCode::kUsage, "elsewhere"));
}

TEST_F(CliAdministrationTest, DoctorFindsThePathMtu) {
  ClusterConfig config = LoadConfig();
  config.shaping.impairments.path_mtu = 1460;
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  cluster_->StopHost(2);
  ASSERT_TRUE(cluster_->StartHost(2));
  EXPECT_EQ(RunDoctor("mtu"), "failure: host2: packets of 1500 bytes are lost; 1460 bytes pass");
}

TEST_F(CliAdministrationTest, ProbesOnlyMembers) {
  auto admin = AdminClient::Connect(cluster_->GetSocketPath(0), std::chrono::seconds(60));
  ASSERT_TRUE(admin);
  const auto result =
      ExecuteAdmin(*admin, AdminCommand::kProbe,
                   R"({"token": 1, "hosts": [3], "queue": 7, "packet_bytes": 0})"_json);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "host 3 is not in the cluster file");
}

}  // namespace
}  // namespace coflow
