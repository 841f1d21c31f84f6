#include <csignal>

#include "cli/explanation.h"
#include "cli/fixture.h"
#include "runtime/outcome_history.h"

namespace coflow {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class CliGatherTest : public CliClusterTest {
 protected:
  void StartService(HostId host, const Arguments& options) {
    Arguments arguments{"serve", "test", "--socket", cluster_->GetSocketPath(host)};
    arguments.insert(arguments.end(), options.begin(), options.end());
    services_.push_back(std::make_unique<CliProcess>(directory_, arguments));
    ASSERT_THAT(services_.back()->WaitForFirstLine(), HasSubstr("serving \"test\""));
  }

  std::vector<std::unique_ptr<CliProcess>> services_;
};

TEST_F(CliGatherTest, PrintsEachReplyAsEscapedText) {
  StartService(1, {});
  StartService(2, {"--", "sh", "-c", "tr a-z A-Z; echo $COFLOW_REQUEST_SHARD_INDEX"});
  const ProcessResult result =
      RunOn(0, {"gather", "test", "host1", "2", "-r", "fox\x1b", "-t", "60s"});
  EXPECT_THAT(result, Succeeds());
  EXPECT_THAT(result.output, AllOf(HasSubstr(R"(shard 0 (host1): "fox\x1b")"),
                                   HasSubstr(R"(shard 1 (host2): "FOX\x1b1\n")")));
  EXPECT_THAT(result.errors, HasSubstr("complete; 2 of 2 shards replied"));
}

TEST_F(CliGatherTest, WritesTheExactBytesOfLargeReplies) {
  const std::string reply = MakeRandomText(3'000'000, 1);
  const std::string request = MakeRandomText(500'000, 2);
  WriteText(directory_ / "reply", reply);
  WriteText(directory_ / "request", request);
  StartService(1, {"--reply-file", "reply"});
  StartService(2, {"--", "cat"});
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "2", "-f", "/dev/null", "-f", "request", "-o", "out",
                        "-t", "60s"}),
              Succeeds());
  EXPECT_TRUE(ReadText(directory_ / "out/shard-0") == reply);
  EXPECT_TRUE(ReadText(directory_ / "out/shard-1") == request);
  EXPECT_TRUE(RunOn(0, {"gather", "test", "1", "-o", "-", "-t", "60s"}).output == reply);
  EXPECT_THAT(RunOn(0, {"gather", "test", "2", "-o", "out", "-t", "60s"}),
              FailsWith(ExitCode::kConflict, "--overwrite"));
}

TEST_F(CliGatherTest, FailedProgramIsAShardErrorThatAReplicaOrAMinimumCovers) {
  StartService(1, {"--", "sh", "-c", "exit 7"});
  StartService(2, {});
  const ProcessResult failed =
      RunOn(0, {"gather", "test", "1", "2", "-r", "hi", "-t", "60s", "--json"});
  EXPECT_THAT(failed, ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(failed.output,
              AllOf(HasSubstr("exit status 7"), HasSubstr(R"("payload_base64":"aGk=")")));
  EXPECT_THAT(failed.output, AllOf(HasSubstr(R"("attempt_count":1)"), HasSubstr("handler_time_ms"),
                                   testing::Not(HasSubstr(R"(_ms":null)"))));
  EXPECT_EQ(failed.ParseJson()["absent_shards"], nlohmann::json::array({0}));
  EXPECT_THAT(RunOn(0, {"gather", "test", "host1,host2", "-t", "60s"}), Succeeds());
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "2", "--min-replies", "1", "-t", "60s"}),
              Succeeds());
}

TEST_F(CliGatherTest, ProgramGetsTheShardIdAndTheMetadata) {
  StartService(1,
               {"--", "sh", "-c", "echo $COFLOW_REQUEST_SHARD_ID $COFLOW_REQUEST_METADATA_X_TAG"});
  EXPECT_EQ(RunOn(0, {"gather", "test", "--shard-ids", "4711", "1", "-m", "x-tag=a=b",
                      "--handler-time", "1ms", "--required-replies", "1", "-o", "-", "-t", "60s"})
                .output,
            "4711 a=b\n");
}

TEST_F(CliGatherTest, EndlessOutputFailsTheShard) {
  StartService(1, {"--", "yes"});
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "-t", "60s"}),
              FailsWith(ExitCode::kMissed, "at most 8388608 bytes"));
}

TEST_F(CliGatherTest, LateProgramIsKilledAndExplainNamesItsShard) {
  StartService(1, {});
  StartService(2, {"--", "sh", "-c", "echo $$ > process_id; exec sleep 100"});
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "2", "-t", "3s", "--id", "42"}),
              FailsWith(ExitCode::kMissed, "absent: 1"));
  const pid_t process_id = std::stoi(ReadText(directory_ / "process_id"));
  EXPECT_TRUE(WaitUntil([&] { return kill(process_id, 0) != 0; }));
  EXPECT_THAT(RunOn(0, {"explain", "42"}).output,
              AllOf(HasSubstr("gather 42: missed"), HasSubstr("service \"test\""),
                    HasSubstr("Shard 1 on host2: the handler")));
}

TEST_F(CliGatherTest, ExplainAndStatusTellQueueingFromRunningAndShowErrors) {
  StartService(1, {"--", "sleep", "100"});
  StartService(2, {"--", "sh", "-c", "exit 7"});
  CliProcess gather(directory_, {"gather", "test", "1", "1", "2", "-t", "3s", "--id", "42",
                                 "--socket", cluster_->GetSocketPath(0)});
  EXPECT_TRUE(WaitUntil([&] {
    const nlohmann::json service = RunOn(1, {"status", "--json"}).ParseJson()["services"][0];
    return service["workers"] == 1 && service["running_calls"] == 1 && service["queued_calls"] == 1;
  }));
  EXPECT_THAT(RunOn(1, {"status"}).output, AllOf(HasSubstr("HANDLER TIME"), HasSubstr("\"test\"")));
  EXPECT_THAT(gather.Wait(), ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(RunOn(0, {"explain", "42"}).output,
              AllOf(HasSubstr("on host1: the handler was still running"),
                    HasSubstr("on host1: the request was still waiting for a worker"),
                    HasSubstr("Last error: internal: \"the program ended with exit status 7\"")));
}

TEST_F(CliGatherTest, ExplainNamesADeadReplica) {
  StartService(2, {"--", "sleep", "100"});
  cluster_->KillHost(1);
  EXPECT_THAT(RunOn(0, {"gather", "test", "1,2", "-t", "3s", "--id", "42"}),
              ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(RunOn(0, {"explain", "42"}).output,
              HasSubstr("Replica host1 was asked too, and did not answer"));
}

TEST_F(CliGatherTest, ExplainBlamesNoHostForAnUnservedShard) {
  StartService(1, {"--shard-ids", "0"});
  EXPECT_THAT(RunOn(0, {"gather", "test", "--shard-ids", "0,2", "-t", "60s", "--id", "42"}),
              ExitsWith(ExitCode::kMissed));
  EXPECT_THAT(RunOn(0, {"explain", "42"}).output, HasSubstr("Shard 2: no host was known to"));
  EXPECT_THAT(RunOn(0, {"explain"}).output, HasSubstr("no host, failed"));
}

TEST(ExplanationTest, NamesAnInheritedDemotion) {
  OutcomeHistory history;
  history.AddOutcome(Time(), {.service = "leaf",
                              .timeout = std::chrono::seconds(1),
                              .status = Status::kMissed,
                              .miss_reason = MissReason::kDeadline,
                              .demoted_after = std::chrono::milliseconds(2),
                              .is_demotion_inherited = true});
  nlohmann::json outcome = history.ListOutcomes(Time(), 0, nlohmann::json::object())["outcomes"][0];
  outcome["is_lead"] = true;
  EXPECT_THAT(ExplainCoflow(outcome, {}),
              AllOf(HasSubstr("Demotion\n  Its parent call"), HasSubstr("leftover capacity")));
}

TEST_F(CliGatherTest, RejectsBadArguments) {
  EXPECT_THAT(RunOn(0, {"gather", "test", "host9"}), FailsWith(ExitCode::kUsage, "host9"));
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "-f", "/dev/zero"}),
              FailsWith(ExitCode::kUsage, "at most 1048576 bytes"));
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "-t", "2m"}),
              FailsWith(ExitCode::kUsage, "timeout"));
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "-m", "key"}),
              FailsWith(ExitCode::kUsage, "KEY=VALUE"));
  EXPECT_THAT(RunOn(0, {"gather", "test", "1", "--shard-ids", "1,2"}),
              FailsWith(ExitCode::kUsage, "shard_ids"));
  EXPECT_THAT(RunOn(0, {"gather", "test", "--shard-ids", "3-5,4", "--output", "/proc/absent"}),
              FailsWith(ExitCode::kUsage, "got 4 twice"));
}

}  // namespace
}  // namespace coflow
