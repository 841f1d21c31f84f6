#include "core/port/cpu_meter.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

class CpuMeterTest : public testing::Test, public Environment {
 protected:
  static constexpr PortWork kBatch{.wire_bytes = 100'000, .datagram_count = 70};

  // In each iteration the loop sleeps for 9 ms, and then handles `kBatch` in 1 ms.
  void RunIterations(Duration socket_delay) {
    for (int index = 0; index < 20; ++index) {
      services.now += 10ms;
      services.socket_delay = socket_delay;
      meter.NoteSocketDelay();
      meter.NoteDatagrams(kBatch);
      meter.NoteBusyTime(1ms);
    }
  }

  NodeServices services{{}, *this, Time(1h)};
  CpuMeter meter{services};

 private:
  MutableBytes ReserveDatagram() override { return {}; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
};

TEST_F(CpuMeterTest, LoopThatWakesUpAtOnceIsNotSaturated) {
  RunIterations(/*socket_delay=*/50us);
  EXPECT_FALSE(meter.IsBusy());
  EXPECT_EQ(meter.GetTime(kBatch), Duration::zero());
}

TEST_F(CpuMeterTest, WaitForACoreSaturatesTheLoopButIsNoCostOfItsDatagrams) {
  RunIterations(/*socket_delay=*/9ms);
  EXPECT_TRUE(meter.IsBusy());
  EXPECT_NEAR(1.0 * meter.GetTime(kBatch) / 1ms, 1, 0.01);
}

}  // namespace
}  // namespace coflow
