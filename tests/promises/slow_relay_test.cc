// P3: a sender learns of a demotion although its receiver gets no CPU time.
#include "core/scenario.h"

namespace coflow {
namespace {

// The parameter tells whether Open lists the second sender.
class SlowRelayTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr HostId kLead = 0;
  static constexpr HostId kSlowReceiver = 2;
  static constexpr HostId kFirstSender = 4;
  static constexpr HostId kSecondSender = 5;

  // The flow to host 3 is not sent, so the coflow stays pending.
  void StartCoflow(Duration timeout, uint64_t flow_size) {
    Start({.host_count = 8, .fabric = {.link_mbps = 20}});
    cluster->RunFor(1s);
    coflow = Create(kLead, {.timeout = timeout,
                            .flows = {{0, 1, kFirstSender},
                                      {1, kSlowReceiver, GetParam() ? kSecondSender : kUnknownHost},
                                      {2, 3, kFirstSender}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], flow_size);
    Send(coflow, {1, kSlowReceiver, kSecondSender}, flow_size);
    cluster->RunFor(timeout / 200);
    GetHost(kSlowReceiver).Pause();
  }
  bool IsDemoted(HostId host) {
    const Log log = GetHost(host).Submit(ListRequest{{.id = coflow.spec.id}});
    cluster->RunFor(1ms);
    return Finish(log).GetLast<ReportList>()->reports.at(0).update.status == Status::kDemoted;
  }
  void ExpectOnePriority() {
    while (!IsDemoted(kFirstSender))
      ASSERT_LT(cluster->GetTime(), coflow.deadline - coflow.spec.timeout * 9 / 10);
    cluster->RunFor(190ms);
    EXPECT_TRUE(IsDemoted(kSecondSender));
  }

  Coflow coflow;
};

TEST_P(SlowRelayTest, DemotionOfAQuery) {
  StartCoflow(900ms, 500'000);
  Send(coflow, coflow.flows[2], 5'000'000);
  ExpectOnePriority();
}

TEST_P(SlowRelayTest, DemotionOfAShortQuery) {
  StartCoflow(340ms, 200'000);
  Send(coflow, coflow.flows[2], 2'000'000);
  ExpectOnePriority();
}

TEST_P(SlowRelayTest, DemotionByAPort) {
  StartCoflow(100s, 24'000'000);
  Send(coflow, coflow.flows[2], 250'000'000);
  ExpectOnePriority();
}

TEST_P(SlowRelayTest, DemotionByARestartOfTheLead) {
  StartCoflow(100s, 24'000'000);
  Restart(kLead);
  ExpectOnePriority();
}

INSTANTIATE_TEST_SUITE_P(Listed, SlowRelayTest, testing::Bool());

}  // namespace
}  // namespace coflow
