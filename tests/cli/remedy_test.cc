// The procedures of docs/operations.md that need `init`, `recover`, `adopt` or `orphans`.
#include <fmt/format.h>

#include <fstream>

#include "cli/admin.h"
#include "cli/fixture.h"
#include "config/cluster_config.h"

namespace coflow {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class CliRemedyTest : public CliClusterTest {
 protected:
  nlohmann::json GetInfo(HostId host) { return cluster_->GetMetrics(host).value(); }
  bool WaitForState(HostId host, const std::string& state) {
    return WaitUntil([&] { return GetInfo(host)["history"]["state"] == state; });
  }
  void StartHosts(std::initializer_list<HostId> hosts) {
    for (const HostId host : hosts) ASSERT_TRUE(cluster_->StartHost(host));
  }
  void EraseDisk(HostId host) {
    cluster_->KillHost(host);
    fs::remove_all(cluster_->GetDataDirectory(host));
  }
  void SetRecoveryId(RecoveryId id) {
    ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
    config.hosts[0].recovery_id = id;
    ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
    EXPECT_EQ(RunOn(0, {"reload", "--json"}).ParseJson()["needs_restart"], false);
  }
  // As a move to another disk does.
  void CopyDataDirectory(HostId host) {
    const fs::path data = cluster_->GetDataDirectory(host);
    fs::rename(data, data.parent_path() / "original");
    fs::create_directory(data, data.parent_path() / "original");
    fs::copy(data.parent_path() / "original", data);
    fs::remove_all(data.parent_path() / "original");
  }
  // Each running host is a witness of the others. A commit does not wait for every one.
  bool HaveWitnessesEveryFact() {
    uint64_t own_fact_count = 0;
    std::set<uint64_t> total_fact_counts;
    for (const HostId host : cluster_->GetHosts()) {
      const auto info = cluster_->GetMetrics(host);
      if (!info) continue;
      const nlohmann::json& node = info->at("node");
      if (node.at("lagging_witnesses") != 0) return false;
      own_fact_count += node.at("own_facts").get<uint64_t>();
      total_fact_counts.insert(node.at("own_facts").get<uint64_t>() +
                               node.at("witness_facts").get<uint64_t>());
    }
    return total_fact_counts == std::set{own_fact_count};
  }
  // Stores `text` as flow 0 from host1 to `receiver`, on every witness, and returns the spec.
  std::string StoreFlow(const std::string& text, HostId receiver = 0) {
    std::string spec = OpenOn(receiver, {});
    EXPECT_THAT(StartSend(1, spec, 0, text).Wait(), Succeeds());
    EXPECT_TRUE(WaitUntil([&] { return HaveWitnessesEveryFact(); }));
    return spec;
  }
  void ExpectFlow(const std::string& spec, const std::string& text) {
    EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "flow", "--keep", "--overwrite"}), Succeeds());
    EXPECT_TRUE(ReadText(directory_ / "flow/flow-0") == text);
  }
  // "severity: remedy".
  std::string GetFinding(HostId host, const std::string& check) {
    const nlohmann::json json =
        RunOn(host, {"doctor", "--json", "--peer", std::to_string(host)}).ParseJson();
    for (const nlohmann::json& finding : json.at("findings")) {
      if (finding["check"] == check)
        return finding["severity"].get<std::string>() + ": " + finding["remedy"].get<std::string>();
    }
    return "";
  }
};

TEST_F(CliRemedyTest, InitStartsNewHostsWhileAnotherIsDown) {
  for (const HostId host : cluster_->GetHosts()) EraseDisk(host);
  StartHosts({0});
  ASSERT_TRUE(WaitForState(0, "needs_init"));
  EXPECT_THAT(RunOn(0, {"init"}), ExitsWith(ExitCode::kUnavailable));
  StartHosts({1});
  EXPECT_THAT(GetFinding(0, "history"),
              testing::AllOf(testing::StartsWith("failure"), HasSubstr("coflow init")));
  EXPECT_EQ(RunOn(0, {"init", "--json"}).ParseJson(),
            R"({"host": "host0", "state": "ready"})"_json);
  EXPECT_THAT(RunOn(1, {"init"}), Succeeds());
  const std::string spec = StoreFlow("bytes");
  EXPECT_THAT(RunOn(0, {"init"}), Succeeds());
  StartHosts({2});
  ASSERT_TRUE(WaitForState(2, "ready"));
  ExpectFlow(spec, "bytes");
}

TEST_F(CliRemedyTest, RecoverResumesAHostThatInitRefuses) {
  const std::string text = MakeRandomText(5000, 1);
  // One of two witnesses commits a fact, so only without host2 is host1 sure to have the status.
  EraseDisk(2);
  const std::string spec = OpenOn(0, {});
  ASSERT_THAT(StartSend(1, spec, 0, text).Wait(), Succeeds());
  ASSERT_THAT(RunOn(0, {"status", spec, "--wait"}), Succeeds());
  EraseDisk(0);
  StartHosts({0});
  ASSERT_TRUE(WaitForState(0, "needs_recovery"));
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}),
              FailsWith(ExitCode::kUnavailable, "coflow recover"));
  EXPECT_THAT(GetFinding(0, "history"),
              testing::AllOf(testing::StartsWith("failure"), HasSubstr("coflow recover")));
  EXPECT_THAT(RunOn(0, {"status"}).output, HasSubstr("coflow recover"));
  EXPECT_THAT(RunOn(0, {"init"}), ExitsWith(ExitCode::kConflict));

  // An earlier recovery might have told only host2.
  const auto refused = RunOn(0, {"recover"});
  const std::string key = "`recovery_id = ";
  ASSERT_THAT(refused, FailsWith(ExitCode::kUnavailable, key));
  const RecoveryId id = std::stoul(refused.errors.substr(refused.errors.find(key) + key.size()));
  SetRecoveryId(id);
  const nlohmann::json summary = RunOn(0, {"recover", "--json"}).ParseJson();
  EXPECT_EQ(summary.at("is_new_history"), true);
  EXPECT_EQ(summary.at("is_quarantined"), true);
  EXPECT_THAT(summary.at("source_hosts"), testing::Contains("host1"));
  EXPECT_THAT(GetFinding(0, "quarantine"), testing::StartsWith("warning"));
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), ExitsWith(ExitCode::kOutcomeUnknown));
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out", "--partial", "--keep"}),
              ExitsWith(ExitCode::kOutcomeUnknown));
  EXPECT_TRUE(ReadText(directory_ / "out/flow-0") == text);

  EXPECT_EQ(RunOn(0, {"recover", "--assume-current", "--json"}).ParseJson().at("is_new_history"),
            false);
  EXPECT_THAT(GetFinding(0, "quarantine"), testing::StartsWith("ok"));
  for (const RecoveryId wrong_id : {RecoveryId{0}, id ^ 1}) {
    SetRecoveryId(wrong_id);
    EXPECT_THAT(GetFinding(0, "recovery_id"),
                testing::AllOf(testing::StartsWith("failure"),
                               HasSubstr(fmt::format("`recovery_id = {}`", id))));
  }
  ExpectFlow(spec, text);
}

TEST_F(CliRemedyTest, RecoverChangesNothingOnAHostWithAQuorum) {
  const std::string spec = StoreFlow("bytes");
  EXPECT_EQ(RunOn(0, {"recover"}).output, "host0: has a quorum, and keeps its history\n");
  ExpectFlow(spec, "bytes");
}

TEST_F(CliRemedyTest, CopiesOfEveryDirectoryNeedRecover) {
  const std::string spec = StoreFlow("bytes");
  const nlohmann::json id = GetInfo(0).at("directory_id");
  cluster_->StopAllHosts();
  for (const HostId host : cluster_->GetHosts()) CopyDataDirectory(host);
  StartHosts({0, 1, 2});
  EXPECT_NE(GetInfo(0).at("directory_id"), id);
  for (const HostId host : cluster_->GetHosts()) {
    ASSERT_TRUE(WaitForState(host, "needs_recovery"));
    EXPECT_THAT(RunOn(host, {"recover", "--assume-current"}), Succeeds());
  }
  ExpectFlow(spec, "bytes");
  ExpectTransfer();
}

TEST_F(CliRemedyTest, AdoptedDirectoriesKeepTheirQuorum) {
  const std::string spec = StoreFlow("bytes");
  const nlohmann::json id = GetInfo(0).at("directory_id");
  cluster_->StopAllHosts();
  for (const HostId host : cluster_->GetHosts()) {
    CopyDataDirectory(host);
    const ProcessResult result = RunCli({"adopt", cluster_->GetDataDirectory(host), "--json"});
    EXPECT_THAT(result, Succeeds());
    EXPECT_EQ(result.ParseJson().at("directory_id") == id, host == 0);
  }
  StartHosts({0, 1, 2});
  EXPECT_EQ(GetInfo(0).at("directory_id"), id);
  ExpectFlow(spec, "bytes");
}

TEST_F(CliRemedyTest, AdoptRefusesADirectoryThatWasNotStoppedCleanly) {
  const std::string data = cluster_->GetDataDirectory(0);
  EXPECT_THAT(RunCli({"adopt", data}), FailsWith(ExitCode::kUnavailable, "locked"));
  cluster_->KillHost(0);
  CopyDataDirectory(0);
  EXPECT_THAT(RunCli({"adopt", data}), FailsWith(ExitCode::kConflict, "clean stop"));
  EXPECT_THAT(RunCli({"adopt", "."}), FailsWith(ExitCode::kNotFound, "directory_id"));
  EXPECT_THAT(RunCli({"adopt", "absent"}), FailsWith(ExitCode::kNotFound, "absent"));
  EXPECT_FALSE(fs::exists(directory_ / "absent"));
}

TEST_F(CliRemedyTest, DrainOfTheLastWitnessFails) {
  const std::string spec = StoreFlow("bytes");
  EXPECT_THAT(RunOn(2, {"drain"}), Succeeds());
  EXPECT_THAT(RunOn(1, {"drain"}), FailsWith(ExitCode::kConflict, "last witness of host 0"));
  EXPECT_THAT(RunOn(1, {"undrain"}), Succeeds());
  ExpectFlow(spec, "bytes");
}

TEST_F(CliRemedyTest, SingleHostNeedsAllowSingleCopyOnlyForNewCoflows) {
  cluster_ = LocalCluster::Start({.host_count = 1, .daemon_path = COFLOWD_PATH}).value();
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(0, spec, 0, "bytes").Wait(), Succeeds());
  ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  config.node.allow_single_copy = false;
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  cluster_->StopHost(0);
  StartHosts({0});
  ExpectFlow(spec, "bytes");
  EXPECT_THAT(RunOn(0, {"open"}), FailsWith(ExitCode::kUnavailable, "allow_single_copy"));
  EXPECT_THAT(GetFinding(0, "history"),
              testing::AllOf(testing::StartsWith("warning"), HasSubstr("allow_single_copy")));
}

// host1 holds the copies of three coflows whose receiver, host2, has been removed.
class CliOrphanTest : public CliRemedyTest {
 protected:
  void SetUp() override {
    CliRemedyTest::SetUp();
    for (const std::string& text : texts) specs.push_back(StoreFlow(text, 2));
    EraseDisk(2);
    ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
    config.hosts.pop_back();
    config.removed_host_ids = {2};
    ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
    for (const HostId host : {0, 1}) ASSERT_THAT(RunOn(host, {"reload"}), Succeeds());
    ASSERT_TRUE(WaitUntil([&] { return RunOrphans({"list"}).size() == texts.size(); }));
  }

  // The printed orphans, by spec.
  std::map<std::string, nlohmann::json> RunOrphans(Arguments arguments,
                                                   ExitCode code = ExitCode::kSuccess) {
    arguments.insert(arguments.begin(), "orphans");
    arguments.emplace_back("--json");
    const ProcessResult result = RunOn(1, std::move(arguments));
    EXPECT_THAT(result, ExitsWith(code));
    std::map<std::string, nlohmann::json> orphans;
    std::istringstream lines(result.output);
    for (std::string line; std::getline(lines, line);) {
      const auto json = nlohmann::json::parse(line);
      if (!json.contains("error")) orphans[json.at("spec")] = json;
    }
    return orphans;
  }

  const std::vector<std::string> texts{"small", MakeRandomText(70'000, 1),
                                       MakeRandomText(2'500'000, 2)};
  std::vector<std::string> specs;
};

// K1743.
TEST_F(CliRemedyTest, OrphanCommandsFailWhileAHostWithFlowsHasNoQuorum) {
  StoreFlow("unreleased", 0);
  for (const HostId host : {0, 2}) cluster_->KillHost(host);
  StartHosts({0});
  EXPECT_THAT(GetFinding(0, "orphans"), HasSubstr("warning"));
  CliProcess list = StartOn(0, {"orphans", "list"});
  CliProcess prune = StartOn(0, {"orphans", "prune", "--all"});
  EXPECT_THAT(RunOn(0, {"orphans", "list", "--receiver", "1"}), Succeeds());
  EXPECT_THAT(list.Wait(), ExitsWith(ExitCode::kUnavailable));
  EXPECT_THAT(prune.Wait(), ExitsWith(ExitCode::kUnavailable));
  StartHosts({2});
  EXPECT_TRUE(WaitUntil([&] { return RunOn(0, {"orphans", "list"}).code == ExitCode::kSuccess; }));
}

TEST_F(CliOrphanTest, ExportsEveryByteAndKeepsTheOrphans) {
  EXPECT_THAT(GetFinding(1, "orphans"), HasSubstr("warning: See `coflow orphans list`"));
  EXPECT_THAT(RunOn(1, {"orphans", "list"}).output, HasSubstr("receiver_removed"));
  for (int pass = 0; pass < 2; ++pass) {
    const auto exported = RunOrphans({"export", "-o", "export", "--receiver", "2"});
    for (size_t index = 0; index < texts.size(); ++index) {
      const fs::path path = directory_ / exported.at(specs[index]).at("path").get<std::string>();
      EXPECT_TRUE(ReadText(path) == texts[index]) << index;
      EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    }
  }
  RunOrphans({"export", "-o", "export", "--receiver", "host0"}, ExitCode::kNotFound);
}

TEST_F(CliOrphanTest, ExportSkipsADamagedOrphan) {
  for (const auto& entry : fs::directory_iterator(cluster_->GetDataDirectory(1))) {
    if (!entry.path().filename().string().starts_with("blob-")) continue;
    std::fstream(entry.path()) << "damage";
  }
  const auto exported = RunOrphans({"export", "-o", "export"}, ExitCode::kDataLoss);
  EXPECT_TRUE(exported.at(specs[2]).contains("damage"));
  EXPECT_EQ(std::ranges::count_if(fs::recursive_directory_iterator(directory_ / "export"),
                                  [](const auto& entry) { return entry.is_regular_file(); }),
            2);
}

TEST_F(CliOrphanTest, PrunesOnlyWhatIsSelected) {
  for (const Arguments& arguments : {Arguments{"prune"},
                                     {"prune", "--coflow", ""},
                                     {"prune", "--receiver", ""},
                                     {"prune", "--all", "--receiver", "2"}}) {
    RunOrphans(arguments, ExitCode::kUsage);
  }
  const std::string id = RunOrphans({"list"}).at(specs[1]).at("id").dump();
  EXPECT_EQ(RunOrphans({"prune", "--coflow", specs[0]}).size(), 1);
  EXPECT_EQ(RunOrphans({"prune", "--coflow", id}).size(), 1);
  EXPECT_THAT(RunOrphans({"list"}), testing::ElementsAre(testing::Key(specs[2])));
  EXPECT_EQ(RunOrphans({"prune", "--all"}).size(), 1);
  EXPECT_TRUE(WaitUntil([&] { return GetInfo(1)["node"]["held_copy_bytes"] == 0; }));
}

TEST_F(CliOrphanTest, DrainWaitsUntilAnotherHostHasTheOrphans) {
  ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  config.node.allow_single_copy = true;
  ASSERT_TRUE(SaveClusterConfig(config, cluster_->GetClusterFile()));
  cluster_->StopAllHosts();
  StartHosts({0, 1});
  ASSERT_TRUE(WaitForState(0, "ready") && WaitForState(1, "ready"));
  cluster_->StopHost(0);
  const ProcessResult result = RunOn(1, {"drain", "--timeout", "1s"});
  EXPECT_THAT(result, ExitsWith(ExitCode::kCheckFailed));
  EXPECT_THAT(result.output, HasSubstr("3 orphans (see `coflow orphans`)"));
  StartHosts({0});
  EXPECT_THAT(RunOn(1, {"drain"}), Succeeds());
  cluster_->KillHost(1);
  EXPECT_TRUE(WaitUntil([&] { return GetInfo(0)["node"]["orphaned_flows"] == texts.size(); }));
}

TEST_F(CliOrphanTest, DaemonRefusesAReadBeyondAnOrphan) {
  AdminClient admin =
      AdminClient::Connect(cluster_->GetSocketPath(1), std::chrono::seconds(60)).value();
  const nlohmann::json orphan =
      ExecuteAdmin(admin, AdminCommand::kListOrphans)->at("orphans").at(0);
  for (const nlohmann::json& arguments : std::vector<nlohmann::json>{
           {{"copy", orphan["copy"]}, {"offset", orphan["size"]}, {"size", 1}},
           {{"copy", orphan["copy"]}, {"offset", 1}, {"size", -1}},
           {{"copy", "text"}, {"offset", 0}, {"size", 1}}}) {
    EXPECT_EQ(ExecuteAdmin(admin, AdminCommand::kReadOrphan, arguments).error().code,
              ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace coflow
