// Numbers, durations and argument lists mean what the user typed.
#include "cli/fixture.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using CliLiteralArgumentsTest = CliClusterTest;

TEST(CliDurationUnitTest, MatchesWholeUnitNames) {
  for (const char* text : {"30mins", "30min", "30 minutes", " 30 Mins ", "0.5hr", "29m 60secs"}) {
    EXPECT_EQ(ParseDuration(text).value_or(0s), 30min) << text;
  }
  for (const char* text : {"30M", "3months", "1 5s", "1,5s", "1m30", "mins", "1.2.3s", " ", ".s"}) {
    EXPECT_FALSE(ParseDuration(text)) << text;
  }
}

TEST_F(CliTest, RefusesMalformedIntegers) {
  for (const char* text : {"", "-1", "18446744073709551616", "1e3"}) {
    EXPECT_THAT(RunCli({"gather", "test", "1", "--shard-ids", text}),
                FailsWith(ExitCode::kUsage, "--shard-ids"));
    EXPECT_THAT(RunCli({"prune", "--older-than", "1h", "--owner", text}),
                FailsWith(ExitCode::kUsage, "--owner"));
  }
  EXPECT_THAT(RunCli({"serve", "test", "--reply-file", ""}), ExitsWith(ExitCode::kUsage));
}

TEST_F(CliLiteralArgumentsTest, PassesArgumentsAndPaddedNumbersUnchanged) {
  CliProcess service(directory_,
                     {"serve", "test", "--socket", cluster_->GetSocketPath(1), "--", "sh", "-c",
                      R"sh(printf '<%s>' $COFLOW_REQUEST_SHARD_ID "$(cat)" "$@")sh", "sh", "[0-9]",
                      "[a,b]", "[]", "{}", "", "--", "--name="});
  service.WaitForFirstLine();
  for (const std::string request : {"", "[a,b]", "{}"}) {
    EXPECT_EQ(RunOn(0, {"gather", "test", "--request=" + request, "1", "--shard-ids", "010", "-o",
                        "-", "-t", "60s"})
                  .output,
              "<10><" + request + "><[0-9]><[a,b]><[]><{}><><--><--name=>");
  }
  EXPECT_EQ(RunOn(0, {"open", "--flows", "010", "--json"}).ParseJson()["flow_count"], 10);
}

TEST_F(CliLiteralArgumentsTest, ServeRefusesAnAmbiguousOptionAfterItsProgram) {
  for (const auto& [first, second] :
       {std::pair("--allow-all-users", "query"), std::pair("--threads=4", "query"),
        std::pair("--", "query"), std::pair("--socket", "echo")}) {
    CliProcess service(directory_, {"serve", "test", "echo", first, second});
    const auto result = service.Wait();
    EXPECT_EQ(result.code, ExitCode::kUsage) << first;
    EXPECT_THAT(result.errors, testing::HasSubstr("an option follows PROGRAM echo"));
  }
}

TEST_F(CliLiteralArgumentsTest, AcceptsValuesThatLookLikeOptions) {
  CliProcess service(directory_, {"serve", "test", "--socket", cluster_->GetSocketPath(1)});
  service.WaitForFirstLine();
  for (const char* request : {"--x=", "--request=", "--", "++", "-r", "--json", "-h", "%%"}) {
    for (const char* option : {"-r", "--request"}) {
      EXPECT_EQ(RunOn(0, {"gather", "test", option, request, "1", "-o", "-", "-t", "60s"}).output,
                request);
    }
  }
  EXPECT_EQ(RunOn(0, {"gather", "test", "-r", "--", "--request=", "1", "1", "-o-", "-t60s"}).output,
            "--");
  EXPECT_EQ(RunOn(0, {"gather", "test", "-r-r", "--request=", "1", "1", "-o-", "-t60s"}).output,
            "-r");
}

TEST_F(CliLiteralArgumentsTest, DoesNotDropAPositionalOfTwoPlusSigns) {
  EXPECT_THAT(RunCli({"gather", "--socket", cluster_->GetSocketPath(0), "test", "1", "++"}),
              FailsWith(ExitCode::kUsage, "++"));
  EXPECT_THAT(RunCli({"key", "generate", "--", "++"}), Succeeds());
}

}  // namespace
}  // namespace coflow
