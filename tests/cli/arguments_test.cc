// Commands and parsers that need no daemon.
#include "cli/description.h"
#include "cli/explanation.h"
#include "cli/fixture.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(CliQuantityTest, ParsesDurations) {
  EXPECT_EQ(ParseDuration("250ms").value(), 250ms);
  EXPECT_EQ(ParseDuration("1m30s").value(), 90s);
  EXPECT_EQ(ParseDuration("0").value(), 0s);
  for (const char* text : {"", "5", "-1s", "inf", "1d", "9999999999999h"}) {
    EXPECT_FALSE(ParseDuration(text)) << text;
  }
}

TEST(CliQuantityTest, ParsesSizes) {
  EXPECT_EQ(ParseSize("1500").value(), 1500);
  EXPECT_EQ(ParseSize("64KiB").value(), 65536);
  EXPECT_EQ(ParseSize("1.5gb").value(), 1'500'000'000);
  for (const char* text : {"", "KB", "-1", "1e3", "1.2.3", "1XB", "99999999TB"}) {
    EXPECT_FALSE(ParseSize(text)) << text;
  }
}

TEST(CliQuantityTest, FormatsQuantities) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(999'999), "1 MB");
  EXPECT_EQ(FormatDuration(12'500us), "12.5 ms");
  EXPECT_EQ(FormatDuration(90s), "1.5 min");
  EXPECT_EQ(ParseDuration(FormatDuration(5min, "")).value(), 5min);
  EXPECT_EQ(DescribeIds({7, 0, 1, 2, UINT64_MAX}), "0-2, 7, 18446744073709551615");
}

TEST(CliExplanationTest, NamesThePortAndTheCompetitors) {
  const CoflowReport report{
      .spec = {.id = 1, .lead = 0, .timeout = 50ms},
      .update = {.status = Status::kMissed, .miss_reason = MissReason::kDeadline},
      .is_lead = true,
      .demoted_after = 4ms,
      .demotion_cause = DemotionCause{1, PortSide::kEgress, {2, 3}}};
  const CoflowReport competitor{.spec = {.id = 2, .timeout = 20ms, .weight = 9},
                                .update = {.status = Status::kComplete}};
  const HostNames hosts({{0, "alpha"}, {1, "beta"}});
  const std::string text =
      ExplainCoflow(ToJson(report, hosts), std::vector(1, ToJson(competitor, hosts)));
  EXPECT_THAT(text, HasSubstr("4 ms  demoted\n      50 ms  deadline"));
  EXPECT_THAT(text, HasSubstr("egress port of beta"));
  EXPECT_THAT(text, HasSubstr("coflow 2 (weight 9, timeout 20 ms, complete)\n    coflow 3\n"));
}

TEST(HostNamesTest, NameMatchesInAnyLetterCase) {
  const HostNames hosts({{0, "alpha"}, {1, "Beta"}});
  for (const char* name : {"Beta", "beta", "BETA"}) EXPECT_EQ(hosts.Resolve(name).value_or(0), 1);
  EXPECT_EQ(hosts.GetName(1), "Beta");
}

TEST_F(CliTest, EveryCommandHasHelpAndJson) {
  const std::string overview = RunCli({"--help"}).output;
  for (const std::string name :
       {"open", "send", "recv", "cancel", "release", "status", "top", "explain", "metrics",
        "doctor", "reload", "drain", "undrain", "report"}) {
    EXPECT_THAT(overview, HasSubstr("  " + name + " "));
    const ProcessResult result = RunCli({name, "--help"});
    EXPECT_THAT(result, Succeeds());
    EXPECT_THAT(result.output, HasSubstr("--json"));
  }
}

TEST_F(CliTest, ReportsUsageErrors) {
  EXPECT_THAT(RunCli({}), FailsWith(ExitCode::kUsage, "recv"));
  EXPECT_THAT(RunCli({"key"}), FailsWith(ExitCode::kUsage, "generate"));
  EXPECT_THAT(RunCli({"receive"}), FailsWith(ExitCode::kUsage, "receive"));
  EXPECT_THAT(RunCli({"open", "--timeout", "5"}), FailsWith(ExitCode::kUsage, "--timeout"));
  EXPECT_THAT(RunCli({"open", "--flows", "-1"}), FailsWith(ExitCode::kUsage, "--flows"));
  EXPECT_EQ(RunCli({"recv", "--json"}).ParseJson()["error"]["code"], "invalid_argument");
}

TEST_F(CliTest, ReportsAnAbsentDaemon) {
  EXPECT_THAT(RunCli({"status"}), FailsWith(ExitCode::kUnavailable, "absent.sock"));
  EXPECT_EQ(RunCli({"open", "--json"}).ParseJson()["error"]["code"], "unavailable");
}

TEST_F(CliTest, NeverLosesAKey) {
  const nlohmann::json generated = RunCli({"key", "generate", "k", "--json"}).ParseJson();
  const std::string contents = ReadText(directory_ / "k");
  EXPECT_EQ(status(directory_ / "k").permissions(), std::filesystem::perms(0600));
  EXPECT_THAT(RunCli({"key", "generate", "k"}), ExitsWith(ExitCode::kConflict));
  EXPECT_THAT(RunCli({"key", "remove", "k", generated["active_id"].dump()}).errors,
              HasSubstr("active"));
  EXPECT_THAT(RunCli({"key", "activate", "k", "9"}), testing::Not(Succeeds()));
  EXPECT_EQ(RunCli({"key", "list", "k", "--json"}).ParseJson(), generated);
  EXPECT_EQ(ReadText(directory_ / "k"), contents);
}

}  // namespace
}  // namespace coflow
