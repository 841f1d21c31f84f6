// Drives the threads directly, so that they run however slow the machine is.
#include "net/io_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <map>

#include "base/available_cpus.h"
#include "net/test_host.h"
#include "wire/frame_codec.h"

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

TEST(LoadMeterTest, SeparateBurstsAreNotASustainedLoad) {
  LoadMeter meter(1us);
  Time now(1s);
  for (int burst = 0; burst < 5; ++burst, now += 30ms) {
    meter.Record(now, 400, 5'000'000);
    ASSERT_TRUE(meter.IsBusy(now));
    ASSERT_FALSE(meter.IsSustained(now));
  }
  for (int burst = 0; burst < 3; ++burst, now += 10ms) meter.Record(now, 400, 5'000'000);
  EXPECT_TRUE(meter.IsSustained(now));
}

TEST(LoadMeterTest, TellsBulkFromSmallMessages) {
  LoadMeter meter(1us);
  meter.Record(Time(1s), 100, 6'400'000);
  EXPECT_TRUE(meter.HasLargeMessages());
  meter.Record(Time(2s), 2000, 3'000'000);
  EXPECT_FALSE(meter.HasLargeMessages());
}

TEST(SaturationMeterTest, DoesNotCompareTheClocksOfTwoThreads) {
  SaturationMeter meter(1ns, 0.8);
  std::thread([&] { meter.IsSaturated(Time(1s)); }).join();
  EXPECT_FALSE(meter.IsSaturated(Time(1s + 2ns)));
  for (const std::clock_t start = std::clock(); std::clock() < start + 2;) continue;
  EXPECT_TRUE(meter.IsSaturated(Time(1s + 4ns)));
}

// The threads are those of host 0, and hosts 1 to 3 are its peers.
class IoThreadsTest : public ::testing::Test {
 protected:
  static constexpr size_t kPartitionCount = 2;

  IoThreadsTest() {
    for (HostId host = 1; host <= 3; ++host) {
      TestHost& peer = peers.emplace_back(host);
      peer.peers.addresses[0] = socket->GetBoundAddress();
      peer.link->SetPeers(peer.peers);
    }
    config.keyring = peers[0].peers.keyring;
    sender.emplace(*socket, 0, 1, config.keyring.keys[0]);
    threads.emplace(*socket, *sender, 1472, event.fd, std::make_shared<ReceiverConfig>(config));
    EXPECT_TRUE(threads->Start(3, FindAvailableCpus().set));
    EXPECT_TRUE(socket->SetPartitioned(true));
  }
  ~IoThreadsTest() override {
    threads.reset();
    close(event.fd);
  }

  // Runs the event loop's part until `count` datagrams have arrived in all.
  void DeliverUntil(size_t count) {
    while (delivered_count < count) {
      ASSERT_TRUE(threads->HasUndelivered() || poll(&event, 1, 30'000) == 1);
      threads->Deliver(kNever, 7, [&](const ReceivedDatagram& datagram) {
        delivered_count += datagram.datagram_count;
        if (datagram.verified_reply != nullptr) return replies.push_back(*datagram.verified_reply);
        uint32_t& sequence = sequences[datagram.peer].emplace_back();
        std::memcpy(&sequence, datagram.plaintext.data(), sizeof sequence);
        const auto filler = datagram.plaintext.subspan(sizeof sequence);
        EXPECT_EQ(std::ranges::count(filler, static_cast<std::byte>(sequence)), std::ssize(filler));
        sizes[datagram.peer].push_back(datagram.plaintext.size());
      });
      threads->RunWaitingTask();
    }
  }
  template <typename Message>
  void CommitFrame(const Message& frame) {
    std::vector<std::byte> plaintext;
    EncodeFrame(plaintext, frame);
    CopyBytes(plaintext, peers[0].link->ReserveDatagram().data());
    peers[0].link->CommitDatagram({0}, plaintext.size());
  }
  void WaitUntil(const std::function<bool(const LinkCounters&)>& condition) {
    ASSERT_TRUE(peers[0].PollUntil([&] {
      LinkCounters counters;
      threads->AddCounters(counters);
      return condition(counters);
    }));
  }

  std::deque<TestHost> peers;
  std::unique_ptr<UdpSocket> socket =
      UdpSocket::Open({.bind_address = {INADDR_LOOPBACK, 0}}, kPartitionCount).value();
  ReceiverConfig config{.host = 0, .is_member = std::vector(4, true)};
  pollfd event{.fd = eventfd(0, EFD_NONBLOCK), .events = POLLIN};
  std::optional<DatagramSender> sender;
  std::optional<IoThreads> threads;
  size_t delivered_count = 0;
  std::map<HostId, std::vector<size_t>> sizes;
  std::map<HostId, std::vector<uint32_t>> sequences;
  std::vector<PayloadRef> replies;
};

TEST_F(IoThreadsTest, SendsEveryQueuedBatchInOrderBeforeItStops) {
  SendBatch batch(1472);
  for (uint32_t sequence = 0; sequence < 100; ++sequence) {
    const MutableBytes plaintext = batch.ReservePlaintext();
    std::memcpy(plaintext.data(), &sequence, sizeof sequence);
    plaintext[4] = static_cast<std::byte>(sequence);
    batch.Commit({.peer = 1, .address = peers[0].link->GetBoundAddress()}, 5, std::nullopt);
    threads->Submit(batch);
    ASSERT_TRUE(batch.IsEmpty());
    // A thread must send these without a further call.
    if (sequence < 50) {
      ASSERT_TRUE(peers[0].PollUntil([&] { return peers[0].sequences.size() > sequence; }));
    }
  }
  threads.reset();
  EXPECT_EQ(peers[0].TakeSequences(100), MakeSequence(100));
}

TEST_F(IoThreadsTest, KeepsTheDatagramsOfEachPeerIntactAndInOrder) {
  constexpr uint32_t kRoundSize = 15;  // Fits in the default socket buffer.
  constexpr uint32_t kDatagramCount = 534 * kRoundSize;
  const auto get_size = [](uint32_t sequence) { return kFullPlaintextBytes - sequence / 5 % 99; };
  for (uint32_t sequence = 0; sequence < kDatagramCount; ++sequence) {
    for (TestHost& peer : peers) peer.Commit({0}, sequence, get_size(sequence));
    if (sequence % kRoundSize != kRoundSize - 1) continue;
    for (TestHost& peer : peers) peer.link->Flush(Clock::now());
    ASSERT_NO_FATAL_FAILURE(DeliverUntil(peers.size() * (sequence + 1 - kRoundSize / 2)));
    // The partitions must keep their indexes among the sockets of the port.
    ASSERT_TRUE(socket->ReplaceSendSocket(0));
  }
  DeliverUntil(peers.size() * kDatagramCount);
  for (HostId host = 1; host <= 3; ++host) {
    ASSERT_EQ(sequences[host], MakeSequence(kDatagramCount));
    for (const uint32_t sequence : sequences[host])
      ASSERT_EQ(sizes[host][sequence], get_size(sequence)) << sequence;
  }
}

TEST_F(IoThreadsTest, FullQueueLeavesDatagramsInTheSocketUntilTheLoopCatchesUp) {
  constexpr uint32_t kCount = DatagramQueue::kMaxBatchCount + 20;
  for (uint32_t sequence = 0; sequence < kCount; ++sequence) {
    peers[0].Commit({0}, sequence, 10);
    peers[0].link->Flush(Clock::now());
    if (sequence >= DatagramQueue::kMaxBatchCount) continue;
    // Each datagram gets a batch of its own.
    WaitUntil(
        [&](const LinkCounters& counters) { return counters.link_datagrams_received > sequence; });
  }
  LinkCounters counters;
  threads->AddCounters(counters);
  EXPECT_LT(counters.link_datagrams_received, kCount);
  DeliverUntil(kCount);
  EXPECT_EQ(sequences[1], MakeSequence(kCount));
}

TEST_F(IoThreadsTest, MergesAndVerifiesAReply) {
  const std::vector bytes(2000, std::byte{7});
  CommitFrame(ReplyFrame{.size = bytes.size(),
                         .checksum = ComputeChecksum(bytes),
                         .payload = Bytes(bytes).first(1300)});
  CommitFrame(DataFrame{.offset = 1300, .payload = Bytes(bytes).subspan(1300)});
  peers[0].link->Flush(Clock::now());
  DeliverUntil(2);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(std::ranges::equal(replies[0]->GetResidentBytes(), bytes));
}

TEST_F(IoThreadsTest, ReplyWhoseRestIsLostArrivesWithoutAnotherDatagram) {
  CommitFrame(ReplyFrame{.size = 2000, .payload = std::vector(1300, std::byte{7})});
  peers[0].link->Flush(Clock::now());
  ASSERT_EQ(poll(&event, 1, 30'000), 1);
  size_t size = 0;
  threads->Deliver(kNever, 7,
                   [&](const ReceivedDatagram& datagram) { size += datagram.plaintext.size(); });
  EXPECT_GT(size, 1300);
}

TEST_F(IoThreadsTest, OnlyTheTimeBeyondThatOfTheLoopIsExcess) {
  const auto run_task = [&] {
    peers[0].SendSequence(0, 1);
    DeliverUntil(delivered_count + 1);
    ASSERT_TRUE(peers[0].PollUntil([&] { return threads->IsIdle(); }));
  };
  run_task();
  EXPECT_GT(threads->TakeExcessBusyTime(0s), 0s);
  EXPECT_EQ(threads->TakeExcessBusyTime(0s), 0s);
  run_task();
  EXPECT_EQ(threads->TakeExcessBusyTime(1h), 0s);
}

TEST_F(IoThreadsTest, RemovedHostIsRefused) {
  config.is_member[1] = false;
  threads->SetConfig(std::make_shared<ReceiverConfig>(config));
  peers[0].SendSequence(0, 1);
  WaitUntil(
      [](const LinkCounters& counters) { return counters.link_unauthenticated_datagrams > 0; });
  EXPECT_FALSE(threads->HasUndelivered());
}

TEST_F(IoThreadsTest, FirstSocketReceivesAgainAfterThePartitions) {
  ASSERT_TRUE(socket->SetPartitioned(false));
  peers[0].SendSequence(0, 1);
  pollfd first{.fd = socket->GetDescriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&first, 1, 30'000), 1);
}

}  // namespace
}  // namespace coflow
