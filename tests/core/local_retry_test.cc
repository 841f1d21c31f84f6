// Retransmissions from one role of a host to another.
#include <gtest/gtest.h>

#include <deque>

#include "core/peer/peers.h"

namespace coflow {
namespace {

class LocalRetryTest : public testing::Test, public Environment {
  MutableBytes ReserveDatagram() override { return {}; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
};

TEST_F(LocalRetryTest, ManyRetriesArePacedButAnUrgentOneIsNot) {
  NodeServices services(
      {.host = 0, .membership = std::make_shared<Membership>(Membership{.link_mbps = {100}})},
      *this, Time(1h));
  RttEstimator rtt(services);
  Transmitter transmitter(services, rtt);
  Peers peers(services, transmitter, [](HostId /*peer*/, bool /*has_restarted*/) {});
  const Time end_time = services.now + 1s;
  std::vector<int> attempt_counts(5000);
  std::deque<Retry> retries;
  for (int& count : attempt_counts) {
    const Urgency urgency{retries.empty() ? end_time : end_time + 10min};
    retries.emplace_back(peers, [&count] { ++count; }).AwaitAnswer(0, 1ms, urgency);
  }
  while ((services.now = services.timers.GetNextTime()) < end_time)
    services.timers.FireNext(services.now);
  EXPECT_GE(attempt_counts.front(), 25);
  const auto [fewest, most] = std::minmax_element(attempt_counts.begin() + 1, attempt_counts.end());
  EXPECT_GE(*fewest, 1);
  EXPECT_LE(*most, 4);
}

}  // namespace
}  // namespace coflow
