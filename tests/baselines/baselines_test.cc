#include "baselines/baselines.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/units.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using enum ServiceClass;
using enum PortSide;
using testing::ElementsAre;

constexpr double kLinkMbps = 100;
constexpr Time kStart = Time{} + 1s;

class BaselinesTest : public testing::Test {
 protected:
  // Adds a coflow of one flow from each sender to `receiver`, each taking about `flow_work`.
  // Add coflows in deadline order.
  void AddCoflow(Duration timeout, const std::vector<HostId>& senders, HostId receiver,
                 Duration flow_work) {
    const uint64_t bytes = 1'000'000 * flow_work / GetWork(1'000'000);
    std::vector<TraceFlow> flows;
    flows.reserve(senders.size());
    for (const HostId sender : senders) flows.push_back({bytes, 0, sender, receiver});
    specs_.push_back({.id = trace_.coflows.size(), .lead = receiver, .timeout = timeout});
    trace_.AddCoflow({}, timeout, 1, flows);
  }

  static Duration GetWork(uint64_t bytes) {
    return ComputeWireTime(EstimateWireBytes(bytes), kLinkMbps);
  }

  // Plans a port at which nothing has been served, and returns each coflow's service class.
  std::vector<ServiceClass> PlanClasses(Policy& policy, HostId host, PortSide side,
                                        Duration elapsed = {}) {
    jobs_.clear();
    for (const CoflowSpec& spec : specs_) {
      Duration work{};
      for (const TraceFlow& flow : trace_.GetFlows(spec.id)) {
        if ((side == kEgress ? flow.sender : flow.receiver) == host) work += GetWork(flow.bytes);
      }
      if (work == Duration::zero()) continue;
      jobs_.push_back({.key = spec.id,
                       .spec = &spec,
                       .deadline = kStart + spec.timeout,
                       .total_work = work,
                       .remaining_work = work,
                       .announced_work = work});
    }
    policy.PlanPort(host, side, kStart + elapsed, jobs_);
    std::vector<ServiceClass> classes;
    classes.reserve(jobs_.size());
    for (const PortJob& job : jobs_) classes.push_back(job.service_class);
    return classes;
  }

  Trace trace_{.host_count = 10};
  std::deque<CoflowSpec> specs_;
  std::vector<PortJob> jobs_;
  std::vector<std::pair<HostId, HostId>> datagrams_;
  BaselineContext context_{trace_, kLinkMbps, [](HostId /*host*/, Time time) { return time; },
                           [this](HostId source, HostId destination, size_t /*size*/) {
                             datagrams_.emplace_back(source, destination);
                           }};
};

TEST_F(BaselinesTest, PerFlowPoliciesServeAnInfeasibleCoflowUntilItsDeadline) {
  AddCoflow(10ms, {1}, 0, 50ms);
  const auto policy = CreatePerFlowPolicy(FlowOrder::kShortestFirst);
  EXPECT_LT(policy->ComputeFlowOrder({.remaining_size = 10, .sequence = 2}),
            policy->ComputeFlowOrder({.remaining_size = 20, .sequence = 1}));
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress, 9ms), ElementsAre(kDeadline));
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress, 10ms), ElementsAre(kScavenger));
}

TEST_F(BaselinesTest, EdfDropsOnlyWhatCannotFinishAlone) {
  AddCoflow(50ms, {1}, 0, 40ms);
  AddCoflow(60ms, {2}, 0, 40ms);
  const auto policy = CreateEdfDropPolicy();
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress), ElementsAre(kDeadline, kDeadline));
  EXPECT_LT(jobs_[0].order, jobs_[1].order);
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress, 15ms), ElementsAre(kScavenger, kDeadline));
  EXPECT_TRUE(jobs_[0].propose_demotion);
}

TEST_F(BaselinesTest, D2casIgnoresAnOverloadedReceiver) {
  AddCoflow(50ms, {1, 2}, 0, 20ms);
  AddCoflow(60ms, {3, 4}, 0, 20ms);
  const auto policy = CreateD2casPolicy(context_, 0ms);
  for (const HostId sender : {1, 2, 3, 4}) PlanClasses(*policy, sender, kEgress);
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress), ElementsAre(kDeadline, kDeadline));
  EXPECT_TRUE(datagrams_.empty());
}

TEST_F(BaselinesTest, D2casSpreadsOneSendersRejectionAndRevokesIt) {
  AddCoflow(20ms, {1}, 0, 15ms);
  AddCoflow(70ms, {1, 2}, 3, 60ms);
  const auto policy = CreateD2casPolicy(context_, 0ms);
  EXPECT_THAT(PlanClasses(*policy, 1, kEgress), ElementsAre(kDeadline, kDemoted));
  EXPECT_THAT(PlanClasses(*policy, 2, kEgress), ElementsAre(kDemoted));
  specs_.pop_front();  // The first coflow finishes.
  EXPECT_THAT(PlanClasses(*policy, 1, kEgress, 1ms), ElementsAre(kDeadline));
  EXPECT_THAT(PlanClasses(*policy, 2, kEgress, 1ms), ElementsAre(kDeadline));
}

TEST_F(BaselinesTest, PeriodicD2casChargesOneExchangePerReceiverAndPeriod) {
  AddCoflow(100ms, {1}, 0, 10ms);
  AddCoflow(200ms, {1}, 0, 10ms);
  const auto policy = CreateD2casPolicy(context_, 10ms);
  for (Duration elapsed{}; elapsed < 20ms; elapsed += 500us)
    PlanClasses(*policy, 1, kEgress, elapsed);
  const std::pair<HostId, HostId> announcement{1, 0}, reply{0, 1};
  EXPECT_THAT(datagrams_, ElementsAre(announcement, reply, announcement, reply));
}

TEST_F(BaselinesTest, VarysRejectsWhenReservedRatesExceedAPort) {
  // Deadline order would finish all three; the rates are 0.6, 0.5 and 0.3 of the receiver's port.
  AddCoflow(50ms, {1}, 0, 30ms);
  AddCoflow(100ms, {2}, 0, 50ms);
  AddCoflow(200ms, {3}, 0, 60ms);
  const auto policy = CreateVarysPolicy(context_);
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress), ElementsAre(kDeadline, kDemoted, kDeadline));
  EXPECT_THAT(PlanClasses(*policy, 2, kEgress), ElementsAre(kDemoted));
}

TEST_F(BaselinesTest, VarysDoesNotGrowTheReservationOfADelayedCoflow) {
  AddCoflow(50ms, {1}, 0, 20ms);
  AddCoflow(140ms, {2}, 0, 50ms);
  const auto policy = CreateVarysPolicy(context_);
  const CoflowSpec later_arrival = specs_.back();
  specs_.pop_back();
  PlanClasses(*policy, 0, kIngress);
  specs_.push_back(later_arrival);
  EXPECT_THAT(PlanClasses(*policy, 0, kIngress, 40ms), ElementsAre(kDeadline, kDeadline));
}

TEST_F(BaselinesTest, DcoflowRejectsTheCoflowThatOverloadsSeveralPorts) {
  // The first coflow conflicts with the second at one sender, and with the third at the other.
  AddCoflow(70ms, {1, 2}, 0, 30ms);
  AddCoflow(71ms, {1}, 3, 45ms);
  AddCoflow(72ms, {2}, 4, 45ms);
  const auto policy = CreateDcoflowPolicy(context_);
  PlanClasses(*policy, 1, kEgress);
  EXPECT_THAT(PlanClasses(*policy, 2, kEgress), ElementsAre(kDemoted, kDeadline));
  EXPECT_THAT(PlanClasses(*policy, 1, kEgress), ElementsAre(kDemoted, kDeadline));
}

}  // namespace
}  // namespace coflow
