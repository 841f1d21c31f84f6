// P3: a sender learns of a demotion although its receiver gets no CPU time.
#include "core/scenario.h"

namespace coflow {
namespace {

class SlowRelayTest : public ScenarioTest {
 protected:
  static constexpr HostId kLead = 0;
  static constexpr HostId kSlowReceiver = 2;
  static constexpr HostId kFirstSender = 4;
  static constexpr HostId kSecondSender = 5;

  // The flow to host 3 is not sent, so the coflow stays pending.
  void SetUp() override {
    Start({.host_count = 8, .fabric = {.link_mbps = 20}});
    cluster->RunFor(1s);
    coflow = Create(
        kLead,
        {.timeout = 100s,
         .flows = {{0, 1, kFirstSender}, {1, kSlowReceiver, kSecondSender}, {2, 3, kFirstSender}}});
    Open(coflow);
    for (const size_t index : {0, 1}) Send(coflow, coflow.flows[index], 24'000'000);
    cluster->RunFor(500ms);
    GetHost(kSlowReceiver).Pause();
  }
  bool IsDemoted(HostId host) {
    const Log log = GetHost(host).Submit(ListRequest{{.id = coflow.spec.id}});
    cluster->RunFor(1ms);
    return Finish(log).GetLast<ReportList>()->reports.at(0).update.status == Status::kDemoted;
  }
  void ExpectOnePriority() {
    while (!IsDemoted(kFirstSender)) ASSERT_LT(cluster->GetTime(), coflow.deadline - 90s);
    cluster->RunFor(190ms);
    EXPECT_TRUE(IsDemoted(kSecondSender));
  }

  Coflow coflow;
};

TEST_F(SlowRelayTest, DemotionByAPort) {
  Send(coflow, coflow.flows[2], 250'000'000);
  ExpectOnePriority();
}

TEST_F(SlowRelayTest, DemotionByARestartOfTheLead) {
  Restart(kLead);
  ExpectOnePriority();
}

}  // namespace
}  // namespace coflow
