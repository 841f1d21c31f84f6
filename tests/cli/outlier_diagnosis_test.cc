// The cause that `coflow peers` names for given symptoms.
#include "cli/outlier_diagnosis.h"

#include <gmock/gmock.h>

namespace coflow {
namespace {

using testing::ElementsAre;

constexpr int64_t kMillisecondNs = 1'000'000;

// Host 0 leads the gathers, and the hosts 1 to 8 serve them.
class OutlierDiagnosisTest : public testing::Test {
 protected:
  OutlierDiagnosisTest() {
    observations_.lead = 0;
    observations_.lead_report.summary = {.gather_count = 400, .max_shard_count = 8};
    observations_.hosts[0].state = ServiceSnapshot{.callback_delay_ns = kMillisecondNs / 10};
    for (HostId host = 1; host <= 8; ++host) {
      observations_.hosts[host] = {
          .round_trip = std::chrono::microseconds(100),
          .state = ServiceSnapshot{.worker_count = 4, .handler_time_ns = 2 * kMillisecondNs}};
      AddStraggler(host, LateReason::kNetwork, 2);
    }
  }

  ServiceSnapshot& GetState(HostId host) { return *observations_.hosts.at(host).state; }
  void AddStraggler(HostId host, LateReason reason, uint32_t gather_count) {
    observations_.lead_report.summary.stragglers.push_back({host, reason, gather_count});
  }
  [[nodiscard]] std::vector<std::string> ListCauses() const {
    std::vector<std::string> causes;
    for (const OutlierFinding& finding : FindOutliers(observations_)) {
      EXPECT_FALSE(finding.evidence.empty());
      causes.push_back(std::to_string(finding.host) + " " + std::string(GetName(finding.cause)));
    }
    return causes;
  }

  Observations observations_;
};

TEST_F(OutlierDiagnosisTest, EquallySlowHostsAreNoOutliers) {
  for (HostId host = 1; host <= 8; ++host) {
    GetState(host).handler_time_ns = (40 + host) * kMillisecondNs;
    GetState(host).node_delay_ns = (20 + host) * kMillisecondNs;
    AddStraggler(host, LateReason::kHandler, 30 + host);
  }
  EXPECT_THAT(ListCauses(), ElementsAre());
}

TEST_F(OutlierDiagnosisTest, EachCauseExplainsTheSymptomsOfTheLaterOnes) {
  observations_.hosts[3].round_trip = std::chrono::milliseconds(20);
  EXPECT_THAT(ListCauses(), ElementsAre("3 slow_link"));
  observations_.hosts[3].round_trip.reset();
  GetState(3).queue_time_ns = 30 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre("3 full_queue"));
  GetState(3).handler_time_ns = 20 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre("3 slow_handler"));
  GetState(3).stuck_worker_count = 1;
  EXPECT_THAT(ListCauses(), ElementsAre("3 stuck_service"));
  GetState(3).node_delay_ns = GetState(3).callback_delay_ns = 60 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre("3 paused_host"));
  observations_.hosts[3] = {.is_silent = true};
  EXPECT_THAT(ListCauses(), ElementsAre("3 no_response"));
}

TEST_F(OutlierDiagnosisTest, AnotherZoneIsNoSlowLink) {
  for (HostId host = 6; host <= 8; ++host) {
    observations_.hosts[host].zone = "far";
    observations_.hosts[host].round_trip = std::chrono::milliseconds(20);
  }
  EXPECT_THAT(ListCauses(), ElementsAre());
}

TEST_F(OutlierDiagnosisTest, TheLeadsOwnLinkIsSlowIfEveryHostIsFar) {
  for (HostId host = 1; host <= 8; ++host)
    observations_.hosts[host].round_trip = std::chrono::milliseconds(20);
  EXPECT_THAT(ListCauses(), ElementsAre("0 slow_link"));
}

TEST_F(OutlierDiagnosisTest, ASilenceThatTheHostDoesNotExplainIsTheLinks) {
  AddStraggler(3, LateReason::kNoResponse, 100);
  EXPECT_THAT(ListCauses(), ElementsAre("3 slow_link"));
  observations_.hosts[3].state.reset();
  EXPECT_THAT(ListCauses(), ElementsAre("3 late_responses"));
}

TEST_F(OutlierDiagnosisTest, TheGathersSufficeForHostsThatReportNothing) {
  for (HostId host = 1; host <= 8; ++host) observations_.hosts[host] = {};
  AddStraggler(2, LateReason::kHandler, 100);
  AddStraggler(5, LateReason::kQueue, 200);
  EXPECT_THAT(ListCauses(), ElementsAre("5 full_queue", "2 slow_handler"));
}

TEST_F(OutlierDiagnosisTest, ASlowCallerIsNamedOnAnyHost) {
  GetState(7).callback_delay_ns = 25 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre("7 slow_caller"));
}

TEST_F(OutlierDiagnosisTest, OneSevereCallbackDelayCountsUnlessEveryHostHasHadSuchAPause) {
  GetState(0).max_callback_delay_ns = 60 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre("0 slow_caller"));
  for (HostId host = 1; host <= 8; ++host) GetState(host).max_node_delay_ns = 50 * kMillisecondNs;
  EXPECT_THAT(ListCauses(), ElementsAre());
}

}  // namespace
}  // namespace coflow
