// Drives the threads directly, so that they run however slow the machine is.
#include "net/io_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "net/test_host.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

TEST(LoadMeterTest, IsBusyFromATenthOfACoreUntilTheHoldTimeEnds) {
  LoadMeter meter(1us);
  Time now(1s);
  for (int step = 0; step < 100; ++step, now += 1ms) {
    meter.Record(now, 96, 0);
    ASSERT_FALSE(meter.IsBusy(now));
  }
  for (int step = 0; step < 10; ++step, now += 1ms) meter.Record(now, 104, 0);
  EXPECT_TRUE(meter.IsBusy(now + 40ms));
  EXPECT_FALSE(meter.IsBusy(now + 60ms));
}

class IoThreadTest : public ::testing::Test {
 protected:
  TestHost peer{1};
  std::unique_ptr<UdpSocket> socket =
      UdpSocket::Open({.bind_address = {INADDR_LOOPBACK, 0}}).value();
};

TEST_F(IoThreadTest, SendThreadSendsEveryQueuedBatchInOrderBeforeItStops) {
  DatagramSender sender(*socket, 0, 1, peer.peers.keyring.keys[0]);
  {
    SendThread thread(sender, 1472);
    SendBatch batch(1472);
    for (uint32_t sequence = 0; sequence < 100; ++sequence) {
      const MutableBytes plaintext = batch.ReservePlaintext();
      std::memcpy(plaintext.data(), &sequence, sizeof sequence);
      plaintext[4] = static_cast<std::byte>(sequence);
      batch.Commit({.peer = 1, .address = peer.link->GetBoundAddress()}, 5, std::nullopt);
      thread.Submit(batch);
      ASSERT_TRUE(batch.IsEmpty());
    }
  }
  EXPECT_EQ(peer.TakeSequences(100), MakeSequence(100));
}

TEST_F(IoThreadTest, ReceiveThreadHandsBackTheSocketWithoutLossOrReordering) {
  peer.peers.addresses[0] = socket->GetBoundAddress();
  peer.link->SetPeers(peer.peers);
  peer.SendSequence(0, 50);
  DatagramReceiver receiver(*socket, 0);
  receiver.SetPeers(peer.peers);
  std::vector<uint32_t> sequences;
  const auto record = [&](const ReceivedDatagram& datagram) {
    std::memcpy(&sequences.emplace_back(), datagram.plaintext.data(), sizeof(uint32_t));
  };
  pollfd event{.fd = eventfd(0, EFD_NONBLOCK), .events = POLLIN};
  for (const Time deadline = Clock::now() + 30s; sequences.size() < 50;) {
    ASSERT_LT(Clock::now(), deadline);
    socket->Wait(POLLIN, 1000ms);
    ReceiveThread thread(*socket, receiver, event.fd);
    do {
      ASSERT_TRUE(thread.HasUndelivered() || poll(&event, 1, 30'000) == 1);
    } while (thread.Deliver(record));
  }
  EXPECT_EQ(sequences, MakeSequence(50));
  EXPECT_EQ(poll(&event, 1, 0), 0);
  close(event.fd);
}

}  // namespace
}  // namespace coflow
