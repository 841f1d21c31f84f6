// The commands that act on a rack, or report on the racks.
#include "cli/fixture.h"
#include "coflow/client.h"
#include "config/cluster_config.h"
#include "doctor/checks.h"

namespace coflow {
namespace {

using testing::HasSubstr;

std::string JoinRackFindings(const std::vector<LabelledHost>& hosts, const HostReports& reports) {
  std::string text;
  for (const Finding& finding : CheckRacks(hosts, reports, /*local_host=*/0))
    text += (finding.severity == Severity::kOk ? "ok: " : "warning: ") + finding.message + "\n";
  return text;
}

TEST(RackCheckTest, OnlyRepairedAndPlacedDataSurvives) {
  const std::vector<LabelledHost> hosts{{0, "a", "r0"}, {1, "b", "r1"}, {2, "c", "r2"}};
  const auto check_last_host = [&](const HostReport& report) {
    return JoinRackFindings(hosts, {{0, {}}, {1, {}}, {2, report}});
  };
  EXPECT_THAT(check_last_host({}), HasSubstr("ok: the stored data of 3 hosts would survive"));
  EXPECT_THAT(check_last_host({.rack_exposed_flows = 7}), HasSubstr("warning: c: 7 of the stored"));
  EXPECT_THAT(check_last_host({.unrepaired_flows = 1}), HasSubstr("warning: c: a repair"));
  EXPECT_THAT(check_last_host({.labels_digest = 1}), HasSubstr("warning: c: other rack or zone"));
  EXPECT_THAT(JoinRackFindings(hosts, {{0, {}}}), HasSubstr("warning: b, c: no report"));
}

TEST(RackCheckTest, NamesTheOnlyHostOfOneOfThreeRacks) {
  std::vector<LabelledHost> hosts{
      {0, "a", "r0"}, {1, "b", "r0"}, {2, "c", "r1"}, {3, "d", "r1"}, {4, "e", "r2"}};
  const HostReports reports{{0, {}}, {1, {}}, {2, {}}, {3, {}}, {4, {}}};
  EXPECT_THAT(JoinRackFindings(hosts, reports), HasSubstr("warning: e: the only host"));
  hosts[3].rack = "r3";
  EXPECT_THAT(JoinRackFindings(hosts, reports), HasSubstr("ok: the stored data"));
}

TEST(RackCheckTest, NamesMissingLabelsAndTooFewRacks) {
  const HostReports reports{{0, {}}, {1, {}}};
  EXPECT_THAT(JoinRackFindings({{0, "a"}, {1, "b"}}, {}), HasSubstr("ok: no host has a rack"));
  // U37.
  EXPECT_THAT(JoinRackFindings({{0, "a"}, {1, "b"}}, {{0, {}}, {1, {.labels_digest = 1}}}),
              HasSubstr("warning: b: other rack or zone"));
  EXPECT_THAT(JoinRackFindings({{0, "a", "r"}, {1, "b"}}, reports),
              HasSubstr("warning: b: no rack label"));
  EXPECT_THAT(JoinRackFindings({{0, "a", "r"}, {1, "b", "R"}}, reports),
              HasSubstr("warning: the hosts are in 1 of the 3 racks"));
}

// Six hosts in the racks rack0 to rack2.
class CliRackTest : public CliClusterTest {
 protected:
  void SetUp() override {
    auto cluster = LocalCluster::Start(
        {.host_count = 6, .rack_count = 3, .zone_count = 3, .daemon_path = COFLOWD_PATH});
    ASSERT_TRUE(cluster) << cluster.error().message;
    cluster_ = std::move(*cluster);
  }
  nlohmann::json GetMetrics(HostId host) { return RunOn(host, {"metrics", "--json"}).ParseJson(); }
  bool WaitForRackFinding(const std::string& text) {
    return WaitUntil([&] {
      const nlohmann::json report = RunOn(0, {"doctor", "--json"}).ParseJson();
      return std::ranges::any_of(report.at("findings"), [&](const nlohmann::json& finding) {
        return finding["check"] == "racks" &&
               finding["message"].get<std::string>().find(text) != std::string::npos;
      });
    });
  }
};

TEST_F(CliRackTest, DrainsAndUndrainsARackFromAnyHost) {
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(2, spec, 0, "held in rack1").Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"drain", "--rack", "rack9"}), ExitsWith(ExitCode::kNotFound));

  const ProcessResult drained = RunOn(0, {"drain", "--rack", "RACK1", "--json"});
  ASSERT_THAT(drained, Succeeds());
  EXPECT_EQ(drained.ParseJson()["hosts"].size(), 2);
  for (const HostId host : cluster_->GetHosts()) {
    const nlohmann::json metrics = GetMetrics(host);
    EXPECT_EQ(metrics["process"]["is_draining"], host / 2 == 1 ? 1 : 0) << host;
    if (host < 4) {
      EXPECT_EQ(metrics["node"]["held_copies"], 0) << host;
    }
  }
  // Host 2 acts on itself and on host 3. Host 0 has an unreleased flow.
  EXPECT_TRUE(WaitUntil([&] {
    return RunOn(2, {"undrain", "--rack", "rack1"}).code == ExitCode::kSuccess;
  }));
  EXPECT_EQ(GetMetrics(3)["process"]["is_draining"], 0);
  const ProcessResult unfinished = RunOn(0, {"drain", "--rack", "rack0", "--timeout", "0"});
  EXPECT_THAT(unfinished, ExitsWith(ExitCode::kCheckFailed));
  EXPECT_THAT(unfinished.output, HasSubstr("host0: still draining"));
}

// K1744.
TEST_F(CliRackTest, DrainIncludesTheJoinersAndRunsOnOne) {
  const ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  const std::string socket_path = directory_ / "joiner.sock";
  const auto joiner = Client::JoinCluster({.seeds = config.hosts.at(0).address,
                                           .key_file = config.GetKeyFilePath(),
                                           .name = "joiner",
                                           .rack = "rack1",
                                           .bind_address = "127.0.0.1",
                                           .socket_path = socket_path})
                          .value();
  const auto run_on_joiner = [&](Arguments arguments) {
    arguments.insert(arguments.end(), {"--socket", socket_path, "--json"});
    return RunCli(std::move(arguments));
  };
  ASSERT_TRUE(WaitUntil([&] {
    return RunOn(0, {"hosts"}).output.find("joiner") != std::string::npos &&
           joiner->ListHosts().value().size() == 7;
  }));
  const ProcessResult drained = RunOn(0, {"drain", "--rack", "rack1", "--json"});
  ASSERT_THAT(drained, Succeeds());
  EXPECT_EQ(drained.ParseJson()["hosts"].size(), 3) << drained.output << RunOn(0, {"hosts"}).output;
  EXPECT_EQ(run_on_joiner({"status"}).ParseJson()["is_draining"], true);
  EXPECT_TRUE(WaitUntil([&] {
    return run_on_joiner({"undrain", "--rack", "rack1"}).code == ExitCode::kSuccess;
  }));
  EXPECT_EQ(run_on_joiner({"status"}).ParseJson()["is_draining"], false);
  EXPECT_EQ(GetMetrics(3)["process"]["is_draining"], 0);
}

// K1752. Only the relabelled host has reloaded at first.
TEST_F(CliRackTest, DrainFailsUntilEveryHostHasTheSameLabels) {
  ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  config.hosts[5].labels = config.hosts[3].labels;
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  ASSERT_THAT(RunOn(5, {"reload"}), Succeeds());
  ASSERT_TRUE(WaitForRackFinding("host5: other rack or zone labels"));
  EXPECT_THAT(RunOn(0, {"drain", "--rack", "rack1"}), ExitsWith(ExitCode::kConflict));
  EXPECT_EQ(GetMetrics(3)["process"]["is_draining"], 0);
  for (const HostId host : cluster_->GetHosts()) ASSERT_THAT(RunOn(host, {"reload"}), Succeeds());
  const ProcessResult drained = RunOn(0, {"drain", "--rack", "rack1", "--json"});
  ASSERT_THAT(drained, Succeeds());
  EXPECT_EQ(drained.ParseJson()["hosts"].size(), 3) << drained.output << RunOn(0, {"hosts"}).output;
}

TEST_F(CliRackTest, AReloadAppliesLabelsAndDoctorComparesThem) {
  EXPECT_TRUE(WaitForRackFinding("would survive the loss of any one of the 3 racks"));
  ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  config.hosts[5].labels.rack = "rack3";
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  EXPECT_EQ(RunOn(5, {"reload", "--json"}).ParseJson()["needs_restart"], false);
  EXPECT_TRUE(WaitForRackFinding("host5: other rack or zone labels"));
}

}  // namespace
}  // namespace coflow
