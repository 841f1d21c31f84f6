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

TEST(LoadMeterTest, TellsBulkFromSmallMessages) {
  LoadMeter meter(1us);
  meter.Record(Time(1s), 100, 6'400'000);
  EXPECT_TRUE(meter.HasLargeMessages());
  meter.Record(Time(2s), 2000, 3'000'000);
  EXPECT_FALSE(meter.HasLargeMessages());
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
    } while (thread.Deliver(kNever, record));
  }
  EXPECT_EQ(sequences, MakeSequence(50));
  EXPECT_EQ(poll(&event, 1, 0), 0);
  close(event.fd);
}

// The ring wraps twice, unless the machine is so slow that the thread ends and is started again.
TEST_F(IoThreadTest, ReceiveThreadKeepsPlaintextsIntactAroundItsRing) {
  constexpr uint32_t kRoundSize = 40;  // Fits in the default socket buffer.
  constexpr uint32_t kDatagramCount = 600 * kRoundSize;
  const auto get_size = [](uint32_t sequence) { return kFullPlaintextBytes - sequence / 20 % 99; };
  peer.peers.addresses[0] = socket->GetBoundAddress();
  peer.link->SetPeers(peer.peers);
  DatagramReceiver receiver(*socket, 0);
  receiver.SetPeers(peer.peers);
  uint32_t received_count = 0;
  const auto verify = [&](const ReceivedDatagram& datagram) {
    std::vector<std::byte> expected(get_size(received_count),
                                    static_cast<std::byte>(received_count));
    std::memcpy(expected.data(), &received_count, sizeof received_count);
    EXPECT_TRUE(std::ranges::equal(datagram.plaintext, expected)) << received_count;
    ++received_count;
  };
  pollfd event{.fd = eventfd(0, EFD_NONBLOCK), .events = POLLIN};
  std::optional<ReceiveThread> thread;
  const Time deadline = Clock::now() + 120s;
  for (uint32_t sent_count = 0; received_count < kDatagramCount && Clock::now() < deadline;) {
    for (; sent_count < std::min(received_count + kRoundSize, kDatagramCount); ++sent_count) {
      peer.Commit({0}, sent_count, get_size(sent_count));
    }
    peer.link->Flush(Clock::now());
    if (!thread) thread.emplace(*socket, receiver, event.fd);
    ASSERT_TRUE(thread->HasUndelivered() || poll(&event, 1, 30'000) == 1);
    if (!thread->Deliver(kNever, verify)) thread.reset();
  }
  EXPECT_EQ(received_count, kDatagramCount);
  thread.reset();
  close(event.fd);
}

}  // namespace
}  // namespace coflow
