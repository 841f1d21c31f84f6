#include "cli/fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;
using testing::Not;
using CliReportTest = CliTest;

constexpr const char* kSmallResult = R"({"offered": 4, "on_time": 3})";

TEST_F(CliReportTest, ChartsASimulation) {
  const ProcessResult result =
      RunCli({"sim", "--hosts", "8", "--duration-s", "1", "--json", "--report", "sim.html"});
  ASSERT_THAT(result, Succeeds());
  WriteText(directory_ / "sim.json", result.output);
  WriteText(directory_ / "other.json", kSmallResult);
  ASSERT_THAT(RunCli({"report", "sim.json", "other.json", "-o", "both.html"}), Succeeds());
  const nlohmann::json json = result.ParseJson();
  for (const char* name : {"sim.html", "both.html"}) {
    const std::string page = ReadText(directory_ / name);
    EXPECT_THAT(page,
                HasSubstr(json["on_time"].dump() + " of " + json["offered"].dump() + " coflows"));
    for (const char* text :
         {"by coflow size", "by deadline", "ingress port", "<polyline", "<rect"}) {
      EXPECT_THAT(page, HasSubstr(text));
    }
    EXPECT_THAT(page,
                Not(testing::ContainsRegex("<script|://|src=|href=|[ \",]-?(nan|inf)[ \",]")));
  }
  EXPECT_THAT(ReadText(directory_ / "both.html"), HasSubstr("other<b>75.00%"));
}

TEST_F(CliReportTest, EscapesNamesKeysAndValues) {
  WriteText(directory_ / "<i>'&.json", R"({"offered": 1, "on_time": 1, "<u>": "\"<script>",
      "by_size": [{"max_bytes": 1000, "offered": 1, "on_time": 1}],
      "port_load": [{"time_s": 0, "ingress_load": 0, "on_time_ingress_load": 0, "egress_load": 0}]})");
  ASSERT_THAT(RunCli({"report", "<i>'&.json", "-o", "page.html"}), Succeeds());
  const std::string page = ReadText(directory_ / "page.html");
  EXPECT_THAT(page, Not(testing::ContainsRegex("<i>|<u>|<script")));
  EXPECT_THAT(page, HasSubstr("<title>&lt;i&gt;&#39;&amp;: 1 of 1 on time</title>"));
  EXPECT_THAT(page, HasSubstr("<th>&lt;u&gt;</th><td>&quot;&lt;script&gt;</td>"));
}

TEST_F(CliReportTest, ReplacesOnlyAnEarlierReport) {
  WriteText(directory_ / "a.json", kSmallResult);
  EXPECT_THAT(RunCli({"report", "a.json", "-o", "page.html"}), Succeeds());
  EXPECT_THAT(RunCli({"report", "a.json", "-o", "page.html"}), Succeeds());
  EXPECT_THAT(RunCli({"report", "a.json", "-o", "a.json"}), ExitsWith(ExitCode::kConflict));
  EXPECT_THAT(RunCli({"sim", "--report", "a.json"}),
              FailsWith(ExitCode::kUsage, "not a coflow report"));
  EXPECT_EQ(ReadText(directory_ / "a.json"), kSmallResult);
}

TEST_F(CliReportTest, RejectsOtherInput) {
  for (const std::string& text :
       Arguments{"", "[1]", "{", R"({"offered": "4", "on_time": 3})",
                 R"({"offered": 4, "on_time": 3, "by_size": [7]})",
                 R"({"offered": 4, "on_time": 3, "port_load": [{"time_s": 1e300}]})",
                 R"({"offered": )" + std::string(200'000, '[') + std::string(200'000, ']') + "}"}) {
    WriteText(directory_ / "input.json", text);
    EXPECT_THAT(RunCli({"report", "input.json", "-o", "page.html"}),
                FailsWith(ExitCode::kUsage, "input"));
  }
  EXPECT_THAT(RunCli({"report", "absent.json", "-o", "page.html"}),
              FailsWith(ExitCode::kUsage, "absent.json"));
  EXPECT_FALSE(exists(directory_ / "page.html"));
}

}  // namespace
}  // namespace coflow
