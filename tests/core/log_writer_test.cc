#include "core/replication/log_writer.h"

#include <gtest/gtest.h>

#include "sim/disk_model.h"
#include "sim/timing_store.h"

namespace coflow {
namespace {

class LogWriterTest : public testing::Test, public Environment {
 protected:
  void RunFor(Duration duration) {
    for (const Time end = queue.GetTime() + duration; queue.RunNext(end);) {
      services.now = queue.GetTime();
      disk.RunCompletions();
      log.RunCallbacks();
    }
    services.now = queue.GetTime();
  }
  void StartSync(Duration latency) {
    disk.SetOptions({.sync_latency = latency});
    log.AppendRecord({}, ClockRecord{});
    log.WaitUntilDurable(0s, [] {});
  }
  void RunSyncs(int count, Duration latency) {
    for (int index = 0; index < count; ++index) {
      StartSync(latency);
      RunFor(2 * latency);
    }
  }

  EventQueue queue;
  DiskModel disk{queue, {}, [] {}};
  TimingStore store{disk};
  NodeServices services{{}, *this, Time()};
  LogWriter log{services, store};

 private:
  MutableBytes ReserveDatagram() override { return {}; }
  void CommitDatagram(const DatagramHeader& /*header*/, size_t /*size*/) override {}
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
};

TEST_F(LogWriterTest, WaitForARunningSyncDoesNotLowerTheMinimumLatency) {
  RunSyncs(40, 2ms);
  StartSync(2ms);
  RunFor(1900us);
  log.WaitUntilDurable(0s, [] {});
  RunFor(1ms);
  RunSyncs(8, 2ms);
  EXPECT_GT(log.GetMinSyncLatency(), 1900us);
}

}  // namespace
}  // namespace coflow
