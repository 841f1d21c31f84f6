#include "cli/fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;
using testing::Not;
using CliTransferTest = CliClusterTest;

TEST_F(CliTransferTest, ReceivesAFanInAndReleasesIt) {
  const std::string large = MakeRandomText(700'000, 1);
  WriteText(directory_ / "input", "from stdin");
  CliProcess receiver = StartOn(0, {"recv", "--flows", "3", "-o", "nested/results"});
  const std::string spec = receiver.WaitForFirstLine();
  CliProcess file_sender = StartSend(1, spec, 0, large);
  CliProcess stdin_sender = StartOn(2, {"send", spec, "1"}, "input");
  CliProcess empty_sender = StartSend(0, spec, 2, "");

  const ProcessResult result = receiver.Wait();
  EXPECT_THAT(result, Succeeds());
  EXPECT_THAT(result.output, HasSubstr("complete; wrote 3 flows"));
  for (CliProcess* sender : {&file_sender, &stdin_sender, &empty_sender}) {
    EXPECT_THAT(sender->Wait(), Succeeds());
  }
  const std::filesystem::path results = directory_ / "nested/results";
  EXPECT_TRUE(ReadText(results / "flow-0") == large);
  EXPECT_EQ(ReadText(results / "flow-1"), "from stdin");
  EXPECT_EQ(file_size(results / "flow-2"), 0);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(results), {}), 3);
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "again"}), ExitsWith(ExitCode::kNotFound));
}

TEST_F(CliTransferTest, SpoolsStdinBeyondTheMemoryLimit) {
  const std::string text = MakeRandomText((16 << 20) + 1, 2);
  WriteText(directory_ / "input", text);
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartOn(1, {"send", spec, "0", "-"}, "input").Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), Succeeds());
  EXPECT_TRUE(ReadText(directory_ / "out/flow-0") == text);
}

TEST_F(CliTransferTest, DeliversToSeveralReceivers) {
  const std::string spec = OpenOn(0, {"--flow", "7:host1", "--flow", "8-9:2", "--weight", "5"});
  CliProcess first = StartSend(0, spec, 7, "seven", {"--to", "host1"});
  CliProcess second = StartSend(1, spec, 8, "eight", {"--to", "host2"});
  CliProcess third = StartSend(0, spec, 9, "nine", {"--to", "host2"});
  const nlohmann::json json = RunOn(1, {"recv", spec, "-o", "one", "--json"}).ParseJson();
  EXPECT_EQ(json["status"], "complete");
  EXPECT_EQ(json["weight"], 5);
  EXPECT_EQ(json["flows"], R"([{"id": 7, "path": "one/flow-7", "bytes": 5}])"_json);

  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "none"}), FailsWith(ExitCode::kNotFound, "host0"));
  EXPECT_THAT(RunOn(2, {"recv", spec, "-o", "two", "--only", "9"}), Succeeds());
  EXPECT_FALSE(exists(directory_ / "two/flow-8"));
  EXPECT_THAT(RunOn(2, {"recv", spec, "-o", "two"}), Succeeds());
  EXPECT_EQ(ReadText(directory_ / "two/flow-8"), "eight");
  EXPECT_EQ(ReadText(directory_ / "two/flow-9"), "nine");
}

TEST_F(CliTransferTest, KeepsAnExistingFileAndTheFlow) {
  create_directory(directory_ / "out");
  WriteText(directory_ / "out/flow-0", "old");
  EXPECT_THAT(RunOn(0, {"recv", "-o", "out"}), FailsWith(ExitCode::kConflict, "--overwrite"));
  EXPECT_EQ(RunOn(0, {"metrics", "--json"}).ParseJson()["node"]["coflows_opened"], 0);

  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(1, spec, 0, "new").Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), FailsWith(ExitCode::kConflict, spec));
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "old");
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out/flow-0"}),
              FailsWith(ExitCode::kUsage, "out/flow-0"));
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out", "--overwrite"}), Succeeds());
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "new");
}

TEST_F(CliTransferTest, KeepsFlowsUntilTheRelease) {
  const std::string spec = OpenOn(0, {"--id", "42"});
  EXPECT_THAT(StartSend(1, spec, 0, "kept").Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", "42", "-o", "out", "--keep"}), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", "42", "-o", "out", "--keep"}), Succeeds());
  EXPECT_THAT(RunOn(0, {"cancel", "42"}), ExitsWith(ExitCode::kConflict));
  EXPECT_THAT(RunOn(1, {"release", spec}), FailsWith(ExitCode::kNotFound, "receives no flow"));
  EXPECT_THAT(RunOn(0, {"release", "42"}), Succeeds());
  EXPECT_THAT(RunOn(0, {"release", spec}), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), ExitsWith(ExitCode::kNotFound));
}

TEST_F(CliTransferTest, ResumesAfterTheReceiverAndItsDaemonAreKilled) {
  const std::string spec = StartOn(0, {"recv", "-o", "out"}).WaitForFirstLine();
  EXPECT_THAT(StartSend(1, spec, 0, "survives").Wait(), Succeeds());
  cluster_->KillHost(0);
  ASSERT_TRUE(cluster_->StartHost(0));
  const ProcessResult result = RunOn(0, {"recv", spec, "-o", "out"});
  EXPECT_THAT(result, Succeeds());
  EXPECT_THAT(result.errors, Not(HasSubstr("at risk")));
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "survives");
}

TEST_F(CliTransferTest, WarnsOfAnUnreachableLeadWhileItWaits) {
  const std::string spec = OpenOn(0, {"--flow", "0:host1"});
  cluster_->KillHost(0);
  CliProcess receiver = StartOn(1, {"recv", spec, "-o", "out"});
  EXPECT_TRUE(
      WaitUntil([&] { return receiver.ReadErrors().find("at risk") != std::string::npos; }));
}

TEST_F(CliTransferTest, WritesPartialResultsOnlyOnRequest) {
  const std::string spec = OpenOn(0, {"--flows", "2"});
  CliProcess sender = StartSend(1, spec, 0, "arrived");
  ASSERT_TRUE(WaitUntil([&] {
    return RunOn(0, {"explain", spec, "--json"}).ParseJson()["verified_flow_count"] == 1;
  }));
  EXPECT_THAT(RunOn(2, {"cancel", spec}).output, HasSubstr("missed (cancelled)"));
  EXPECT_THAT(sender.Wait(), ExitsWith(ExitCode::kMissed));

  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), FailsWith(ExitCode::kMissed, "--partial"));
  EXPECT_TRUE(is_empty(directory_ / "out"));
  const ProcessResult result = RunOn(0, {"recv", spec, "-o", "out", "--partial", "--json"});
  EXPECT_THAT(result, ExitsWith(ExitCode::kMissed));
  EXPECT_EQ(result.ParseJson()["missing_flows"], "[1]"_json);
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "arrived");
}

TEST_F(CliTransferTest, SendsAByteRange) {
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(1, spec, 0, "abcdef", {"--offset", "2", "--size", "3"}).Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "out"}), Succeeds());
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "cde");
}

TEST_F(CliTransferTest, MovesListsAndPrunesACoflow) {
  const std::string spec = OpenOn(0, {"--id", "4711", "--flow", "0:host1", "--retention", "1h"});
  EXPECT_THAT(RunOn(0, {"move", spec, "host1", "host2"}), Succeeds());
  EXPECT_THAT(StartSend(0, spec, 0, "moved", {"--to", "host2"}).Wait(), Succeeds());
  EXPECT_THAT(RunOn(2, {"prune"}), FailsWith(ExitCode::kUsage, "--older-than"));
  EXPECT_THAT(RunOn(2, {"prune", "--older-than", "0s", "--owner", ""}),
              FailsWith(ExitCode::kUsage, "--owner"));
  EXPECT_THAT(RunOn(2, {"prune", "--older-than", "1h"}).output, Not(HasSubstr("4711")));
  EXPECT_THAT(RunOn(2, {"recv", spec, "-o", "out", "--keep"}), Succeeds());
  EXPECT_EQ(RunOn(2, {"list", "--older-than", "0s", "--json"}).ParseJson()["retention_ms"], 3.6e6);
  EXPECT_THAT(RunOn(2, {"prune", "--older-than", "0s"}).output, HasSubstr("4711"));
  EXPECT_THAT(RunOn(2, {"recv", spec, "-o", "out"}), ExitsWith(ExitCode::kNotFound));
}

TEST_F(CliTransferTest, FinishesLate) {
  const std::string spec = OpenOn(0, {"--timeout", "1500ms", "--finish-late"});
  ASSERT_TRUE(WaitUntil([&] { return RunOn(0, {"status", spec}).code == ExitCode::kMissed; }));
  EXPECT_THAT(StartSend(1, spec, 0, "late").Wait(), Succeeds());
  const ProcessResult result = RunOn(0, {"recv", spec, "-o", "out"});
  EXPECT_THAT(result, ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(result.output, HasSubstr("finished late"));
  EXPECT_EQ(ReadText(directory_ / "out/flow-0"), "late");
}

TEST_F(CliTransferTest, RejectsAnotherAttemptOfAFlow) {
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(1, spec, 0, "first").Wait(), Succeeds());
  EXPECT_THAT(StartSend(2, spec, 0, "first").Wait(), Succeeds());
  EXPECT_THAT(StartSend(1, spec, 0, "second").Wait(), ExitsWith(ExitCode::kConflict));
}

TEST_F(CliTransferTest, ExplainsALateSender) {
  const std::string spec = OpenOn(0, {"--id", "5", "--timeout", "1s", "--flow", "3-4::host2"});
  EXPECT_THAT(RunOn(0, {"status", spec, "--wait"}), ExitsWith(ExitCode::kMissed));
  const ProcessResult result = RunOn(0, {"explain", "5"});
  EXPECT_THAT(result, Succeeds());
  EXPECT_THAT(result.output, HasSubstr("Timeline"));
  EXPECT_THAT(result.output, testing::ContainsRegex("host2 +host0 +3-4"));
  EXPECT_THAT(result.output, HasSubstr("No sender announced"));
  EXPECT_THAT(RunOn(0, {"explain", "6"}), FailsWith(ExitCode::kNotFound, "id 6"));
}

TEST_F(CliTransferTest, ExplainsASlowDisk) {
  ExpectTransfer();
  ASSERT_TRUE(cluster_->BeginFault({.kind = FaultKind::kSlowDisk, .hosts = {2}, .intensity = 6}));
  const std::string spec = OpenOn(0, {"--timeout", "4s", "--flow", "0:host2:host1"});
  EXPECT_THAT(StartSend(1, spec, 0, "unsynced", {"--to", "host2"}).Wait(),
              ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(RunOn(0, {"status", spec, "--wait"}), ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(RunOn(0, {"explain", spec}).output, HasSubstr("the disk of host2"));
}

TEST_F(CliTransferTest, ExplainsADemotion) {
  // The flow needs over 20 s at 100 Mbps.
  WriteText(directory_ / "large", "");
  resize_file(directory_ / "large", 250'000'000);
  const std::string spec = OpenOn(0, {"--timeout", "15s"});
  CliProcess sender = StartOn(1, {"send", spec, "0", "large"});
  ASSERT_TRUE(WaitUntil([&] {
    return RunOn(0, {"status", spec, "--json"}).ParseJson()["status"] != "pending";
  }));
  EXPECT_THAT(RunOn(0, {"explain", spec}).output,
              testing::ContainsRegex("(ingress port of host0|egress port of host1)"));
}

TEST_F(CliTransferTest, ListsRunningCoflows) {
  OpenOn(0, {"--id", "1001"});
  EXPECT_THAT(RunOn(0, {"cancel", OpenOn(0, {"--id", "1002"})}), Succeeds());
  const std::string table = RunOn(0, {"top"}).output;
  EXPECT_THAT(table, HasSubstr("1001"));
  EXPECT_THAT(table, Not(HasSubstr("1002")));
  EXPECT_EQ(RunOn(0, {"top", "--all", "--json"}).ParseJson()["coflows"].size(), 2);
  OpenOn(0, {"--id", "1001"});
  EXPECT_THAT(RunOn(0, {"cancel", "1001"}), FailsWith(ExitCode::kConflict, "2 coflows"));
}

TEST_F(CliTransferTest, NamesTheBadArgument) {
  const std::string spec = OpenOn(0, {});
  const std::vector<std::pair<Arguments, std::string>> cases{
      {{"open", "--timeout", "0"}, "timeout"},
      {{"open", "--timeout", "25h"}, "timeout"},
      {{"open", "--flow", "1:nowhere"}, "nowhere"},
      {{"open", "--flow", "5-2"}, "5-2"},
      {{"open", "--flow", "0-18446744073709551615"}, "1000000"},
      {{"open", "--flow", "1", "--flow", "0-2"}, "flow"},
      {{"open", "--id", "0x10"}, "--id"},
      {{"recv", "-o", "out", "--flow", "0:host1"}, "receiver"},
      {{"recv", spec, "-o", "out", "--weight", "2"}, "--weight"},
      {{"send", spec + "x", "0"}, "spec"},
      {{"send", spec, "1.5"}, "FLOW_ID"},
      {{"send", spec, "0", "--to", "9"}, "host"},
      {{"send", spec, "0", "."}, "regular file"},
      {{"status", ""}, "spec"}};
  for (const auto& [arguments, text] : cases) {
    EXPECT_THAT(RunOn(0, arguments), FailsWith(ExitCode::kUsage, text))
        << testing::PrintToString(arguments);
  }
}

// K1876
TEST_F(CliTransferTest, StatusOfAnUnknownIdNamesTheCommandForGathers) {
  EXPECT_THAT(RunOn(0, {"status", "77"}), FailsWith(ExitCode::kNotFound, "`coflow explain 77`"));
}

}  // namespace
}  // namespace coflow
