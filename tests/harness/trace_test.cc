#include <gmock/gmock.h>

#include <sstream>

#include "harness/content.h"
#include "harness/faults.h"
#include "harness/workloads.h"

namespace coflow {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

const std::string kHeader = "coflow,start_us,deadline_us,weight,sender,receiver,bytes,ready_us\n";
const std::string kRows = "7,10,50000,1,1,0,100,5\n7,10,50000,1,2,0,0,3\n9,20,100000,4,3,1,300,0\n";

Result<Trace> ParseText(const std::string& text, uint32_t host_count = 4) {
  std::istringstream input(text);
  return ParseTrace(input, "trace.csv", host_count);
}

TEST(TraceTest, ReadsCoflowsAndSortsFlowsByReadyTime) {
  const Trace trace = ParseText(kHeader + kRows).value();
  ASSERT_EQ(trace.coflows.size(), 2);
  EXPECT_THAT(trace.GetFlows(0),
              testing::ElementsAre(TraceFlow{0, 3, 2, 0}, TraceFlow{100, 5, 1, 0}));
  EXPECT_EQ(trace.coflows[1].GetDeadline(), std::chrono::microseconds(100'020));
  EXPECT_EQ(trace.coflows[1].weight, 4);
  EXPECT_EQ(trace.coflows[0].lead, 0);
}

TEST(TraceTest, OmittedColumnsHaveDefaults) {
  const auto trace =
      ParseText("coflow,start_us,deadline_us,sender,receiver,bytes\n7,10,900,1,0,5\n");
  EXPECT_EQ(trace.value().ComputeFingerprint(),
            ParseText(kHeader + "7,10,900,1,1,0,5,0\n")->ComputeFingerprint());
}

Result<Trace> ParseBenchmarkText(const std::string& text) {
  std::istringstream input(text);
  return ParseBenchmarkTrace(input, "trace.txt", 4, 100, {.size_scale = 0.5, .deadline_factor = 3});
}

TEST(BenchmarkTraceTest, SplitsReducersAmongMappersAndDerivesDeadlines) {
  const Trace trace =
      ParseBenchmarkText("4 2\r\n1 0 1 0 1 1:1.0\r\n\n2 800 2 0 1 2 2:4.0 3:1\n").value();
  ASSERT_EQ(trace.coflows.size(), 2);
  EXPECT_THAT(trace.GetFlows(1),
              testing::ElementsAre(TraceFlow{1 << 20, 0, 0, 2}, TraceFlow{1 << 18, 0, 0, 3},
                                   TraceFlow{1 << 20, 0, 1, 2}, TraceFlow{1 << 18, 0, 1, 3}));
  EXPECT_EQ(trace.coflows[1].start, std::chrono::milliseconds(400));
  const double wire_time_s = 2.0 * EstimateWireBytes(1 << 20) * 8 / 100e6;
  EXPECT_NEAR(ToSeconds(trace.coflows[1].timeout), 3 * wire_time_s + 0.005, 2e-6);
}

TEST(BenchmarkTraceTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"150 1\n", "line 1: the trace has 150 ports, so --hosts must be at least 150, got 4"},
      {"4 2\n1 0 1 0 1 1:1.0\n", "has 1 coflows, but line 1 announces 2"},
      {"4 1\n1 0 1 4 1 1:1.0\n", "line 2: mapper_port must be an integer from 0 to 3, got \"4\""},
      {"4 1\n1 1.000 1 0 1 1:1.0\n", "arrival_ms must be an integer"},
      {"4 1\n1 0 1 0 1 1:1,5\n", "megabytes must be a number"},
      {"4 1\n1 0 1 0 2 1:1.0\n", "reducer_port must be"},
      {"4 1\n1 0 1 0 1 1:1.0 2:1.0\n", "expected the end of the line"}};
  for (const auto& [text, expected] : cases) {
    const auto trace = ParseBenchmarkText(text);
    EXPECT_THAT(trace ? "" : trace.error().message, HasSubstr(expected));
  }
}

TEST(TraceTest, SoleSenderLeadsOneToMany) {
  EXPECT_EQ(ParseText(kHeader + "0,0,9,1,3,0,1,0\n0,0,9,1,3,1,1,0\n")->coflows[0].lead, 3);
}

TEST(TraceTest, OtherFormsGiveTheSameTrace) {
  const uint64_t expected = ParseText(kHeader + kRows)->ComputeFingerprint();
  const std::vector<std::string> texts{
      "\xEF\xBB\xBF" + kHeader + kRows,
      "My trace, v2\n\n" + kHeader + "\n,,,,,,,\n# note\n" + kRows + kHeader,
      kHeader + "7,10,5e+04,1,2,0,0,3\r9,20,1E5,4,3,1,300.0,0\r7,10,50000,1,1,0,100,5",
      "Bytes;\"COFLOW\";note;Start_us;deadline_us;weight;sender;receiver;ready_us\r\n"
      "300;9;\"a;b\";20;100000;4;3;1;0\r\n\"100\";7;;10;50000;1;1;0; 5\r\n"
      "0;7;;10;50000;1;2;0;3\r\n"};
  for (const std::string& text : texts) {
    const auto trace = ParseText(text);
    ASSERT_TRUE(trace) << trace.error().message;
    EXPECT_EQ(trace->ComputeFingerprint(), expected) << text;
  }
}

TEST(TraceTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "line 1: expected the CSV header coflow,"},
      {"title\ncoflow,start_us,deadline_us\n", "line 2: the header has no column sender"},
      {"coflow,start_us,deadline_us,sender,receiver,bytes,ready_ms\n", "resembles ready_us"},
      {std::string("c\0o\0", 4), "UTF-16"},
      {kHeader, "no rows"},
      {kHeader + "\r\n\r\n1,0,9,1,4,0,1,0\r\n", "line 4: sender must be an integer from 0 to 3"},
      {kHeader + "1,0,0,1,1,0,1,0\n", "line 2: deadline_us must be"},
      {kHeader + "1,0,9,1,1,0,-1,0\n", "line 2: bytes must be"},
      {kHeader + "1,0,9,1,1,0,1.000,0\n", "got \"1.000\""},
      {kHeader + "1,0,9,1,1,0,1.5e0,0\n", "got \"1.5e0\""},
      {kHeader + "#REF!,0,9,1,1,0,1,0\n", "line 2: coflow must be"},
      {"coflow,start_us,deadline_us,sender,receiver,bytes,work_ms\n", "resembles work_us"},
      {kHeader + "1,0,9,1,1,0,1\n", "line 2: ready_us is missing"},
      {kHeader + "1,0,9,1,1,0,1,000,0\n", "line 2: the row has more"},
      {kHeader + kRows + "7,11,50000,1,1,0,1,0\n",
       "line 5: start_us, deadline_us, weight or user"}};
  for (const auto& [text, expected] : cases) {
    const auto trace = ParseText(text);
    ASSERT_FALSE(trace) << text;
    EXPECT_THAT(trace.error().message, HasSubstr(expected));
  }
}

TEST(WorkloadTest, EveryWorkloadIsSeededAndSurvivesARoundTrip) {
  for (const auto& [name, summary] : ListWorkloads()) {
    for (const uint32_t host_count : {2, 24}) {
      WorkloadOptions options{.name = std::string(name), .host_count = host_count, .duration_s = 1};
      const Trace trace = LoadWorkload(options).value();
      std::ostringstream text;
      WriteTrace(trace, text);
      EXPECT_EQ(ParseText(text.str(), host_count).value().ComputeFingerprint(),
                trace.ComputeFingerprint());
      EXPECT_EQ(LoadWorkload(options)->ComputeFingerprint(), trace.ComputeFingerprint());
      options.seed = 2;
      EXPECT_NE(LoadWorkload(options)->ComputeFingerprint(), trace.ComputeFingerprint()) << name;
    }
  }
}

TEST(WorkloadTest, FanInOffersItsStatedLoad) {
  const Trace trace = LoadWorkload({.name = "fanin", .host_count = 32, .duration_s = 100}).value();
  double bits = 0;
  for (const TraceFlow& flow : trace.flows) {
    if (flow.receiver == 0) bits += 8.0 * EstimateWireBytes(flow.bytes);
  }
  EXPECT_NEAR(bits / 100 / 100e6, 1.3, 0.25);
}

TEST(WorkloadTest, RepetitionKeepsTheRateAndSharesFlows) {
  const Trace once = LoadWorkload({.name = "fanin", .duration_s = 2}).value();
  const Trace repeated = LoadWorkload({.name = "fanin", .duration_s = 2, .repeat_s = 20}).value();
  EXPECT_EQ(repeated.flows.size(), once.flows.size());
  EXPECT_NEAR(repeated.coflows.size(), 10.0 * once.coflows.size(), 0.5 * once.coflows.size());
}

TEST(WorkloadTest, RefusesBadOptions) {
  EXPECT_THAT(LoadWorkload({.name = "none"}).error().message, HasSubstr("got \"none\""));
  EXPECT_THAT(LoadWorkload({.host_count = 1}).error().message, HasSubstr("hosts"));
  EXPECT_THAT(LoadWorkload({.load = NAN}).error().message, HasSubstr("load"));
  EXPECT_THAT(LoadWorkload({.load = 1000, .duration_s = 80'000}).error().message,
              HasSubstr("limits"));
}

TEST(FaultScheduleTest, NeverOverlapsOnOneHostAndHealsBeforeTheEnd) {
  const Trace trace = LoadWorkload({.duration_s = 20}).value();
  const auto faults = GenerateFaults(trace, {.mean_interval = std::chrono::milliseconds(50)});
  std::vector<Duration> healed(trace.host_count, Duration::min());
  std::set<FaultKind> kinds;
  for (const Fault& fault : faults) {
    kinds.insert(ParseFaultKind(GetName(fault.kind)).value());
    EXPECT_LT(fault.start + fault.duration, seconds(17));
    for (const HostId host : fault.hosts) {
      EXPECT_LT(std::exchange(healed[host], fault.start + fault.duration), fault.start);
    }
  }
  EXPECT_EQ(kinds.size(), kFaultKindCount);
}

TEST(ContentTest, VerifiesEveryByteOfAFlowLongerThanThePeriod) {
  const Trace trace = ParseText(kHeader + "0,0,9,1,1,0,9000000,0\n").value();
  const FlowContent content = FlowContent::Select(1, 0, 0, 9'000'000);
  const auto copy = MemoryPayload::Allocate(content.size);
  ASSERT_TRUE(content.MakePayload()->Read(0, copy->GetMutableBytes()));
  EXPECT_EQ(content.ComputeChecksum(), ComputeChecksum(copy->GetResidentBytes()));
  const StoredFlow flow{.payload = copy};
  const auto verify = [&](uint64_t seed, HostId host, std::vector<StoredFlow> flows) {
    return VerifyRead(trace, seed, 0, host, FlowData{.flows = std::move(flows)});
  };
  EXPECT_TRUE(verify(1, 0, {flow}).has_all_flows);
  EXPECT_TRUE(verify(1, 0, {{.payload = content.MakePayload()}}).has_all_flows);
  EXPECT_FALSE(verify(1, 0, {}).has_all_flows);
  EXPECT_TRUE(verify(1, 0, {flow, flow}).has_duplicate);
  EXPECT_TRUE(verify(2, 0, {flow}).has_wrong_bytes);
  EXPECT_TRUE(verify(1, 1, {flow}).has_wrong_bytes);
  copy->GetMutableBytes().back() ^= std::byte{1};
  EXPECT_TRUE(verify(1, 0, {flow}).has_wrong_bytes);
}

}  // namespace
}  // namespace coflow
