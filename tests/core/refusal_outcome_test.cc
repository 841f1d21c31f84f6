// What a lead refuses for a limit has an outcome, which the metrics and the alerts count.
#include "core/scenario.h"

namespace coflow {
namespace {

class RefusalOutcomeTest : public ScenarioTest {
 protected:
  void StartWithLimits(NodeOptions limits) {
    Start({.host_count = 3,
           .node = std::move(limits),
           .on_outcome = [count = refusal_count](HostId /*host*/, const OutcomeRecord& record) {
             *count += record.miss_reason == MissReason::kRefused ? 1 : 0;
           }});
    cluster->RunFor(1s);
  }
  void ExpectOutcomeForEachRefusal(const std::function<Log()>& submit) {
    int error_count = 0;
    for (int index = 0; index < 20; ++index) {
      const Log log = submit();
      cluster->RunFor(1ms);
      const auto* error = log->GetLast<Error>();
      error_count += error != nullptr && error->code == ErrorCode::kResourceExhausted ? 1 : 0;
    }
    EXPECT_GT(error_count, 0);
    EXPECT_EQ(*refusal_count, error_count);
  }

  const std::shared_ptr<int> refusal_count = std::make_shared<int>();
};

TEST_F(RefusalOutcomeTest, GatherBeyondALimit) {
  for (const NodeOptions& limits :
       {NodeOptions{.max_coflow_count = 4}, NodeOptions{.memory_quota_bytes = 100'000}}) {
    StartWithLimits(limits);
    *refusal_count = 0;
    GetHost(2).Kill();
    ExpectOutcomeForEachRefusal([&] {
      return GetHost(0).Submit(
          GatherRequest{.service = "search",
                        .deadline = GetHost(0).GetLocalTime() + 10s,
                        .timeout = 10s,
                        .shards = {{2}},
                        .requests = {MemoryPayload::Copy(std::vector<std::byte>(50'000))}});
    });
  }
}

TEST_F(RefusalOutcomeTest, StoredCoflowBeyondTheTableOfItsLead) {
  StartWithLimits({.max_coflow_count = 1});
  ExpectOutcomeForEachRefusal([&] {
    const Coflow coflow = Create(0, {.timeout = 10s});
    return GetHost(0).Submit(OpenRequest{coflow.spec, coflow.flows});
  });
}

}  // namespace
}  // namespace coflow
