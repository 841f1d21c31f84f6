#include "net/port.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "net/shaped_port.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr Time kStart(1s);
constexpr size_t kFullPayloadBytes = 1472;
constexpr size_t kFullWireBytes = 1538;

std::vector<int> DrainPort(Port<int>& port) {
  std::vector<int> packets;
  while (!port.IsIdle()) packets.push_back(port.Dequeue());
  return packets;
}

TEST(PortTest, WireTimeIncludesFraming) {
  Port<int> port({.link_mbps = 100});
  EXPECT_EQ(port.GetNextDeparture(), kNever);
  ASSERT_TRUE(port.Enqueue(kStart, 0, kFullPayloadBytes, 1));
  EXPECT_EQ(port.GetNextDeparture(), kStart + 123'040ns);
}

TEST(PortTest, FractionalWireTimesDoNotAccumulateError) {
  constexpr int kPacketCount = 100'000;
  Port<int> port({.link_mbps = 40'000});  // 101 wire bytes take 20.2 ns.
  ASSERT_TRUE(port.Enqueue(kStart, 0, 35, 0));
  for (int index = 1; index < kPacketCount; ++index) {
    ASSERT_TRUE(port.Enqueue(port.GetNextDeparture() - 1ns, 0, 35, int{index}));
    port.Dequeue();
  }
  EXPECT_GE(port.GetNextDeparture() - kStart, 2'020'000ns);
  EXPECT_LE(port.GetNextDeparture() - kStart, 2'020'020ns);
}

TEST(PortTest, IdleTimeEarnsNoCredit) {
  Port<int> port({.link_mbps = 100});
  ASSERT_TRUE(port.Enqueue(kStart, 0, kFullPayloadBytes, 1));
  port.Dequeue();
  ASSERT_TRUE(port.Enqueue(kStart + 1s, 0, kFullPayloadBytes, 2));
  EXPECT_EQ(port.GetNextDeparture(), kStart + 1s + 123'040ns);
}

TEST(PortTest, PriorityIsStrictWithoutPreemption) {
  Port<int> port;
  int packet = 0;
  for (const uint8_t dscp : {0, 0, 8, 56, 24, 63, 7, 31}) {
    ASSERT_TRUE(port.Enqueue(kStart, dscp, 100, packet++));
  }
  EXPECT_THAT(DrainPort(port), ElementsAre(0, 3, 5, 4, 7, 2, 1, 6));
}

TEST(PortTest, SharedBufferDropsTheArrivalWhateverItsPriority) {
  Port<std::unique_ptr<int>> port;
  size_t accepted_count = 0;
  while (port.Enqueue(kStart, 0, kFullPayloadBytes, nullptr)) ++accepted_count;
  EXPECT_EQ(accepted_count, 85);
  auto packet = std::make_unique<int>(1);
  EXPECT_FALSE(port.Enqueue(kStart, 56, kFullPayloadBytes, std::move(packet)));
  ASSERT_NE(packet, nullptr);
  port.Dequeue();
  EXPECT_TRUE(port.Enqueue(kStart + 2us, 56, kFullPayloadBytes, std::make_unique<int>(2)));
}

TEST(PortTest, MatchesAReferenceModelOnRandomTraffic) {
  constexpr size_t kBufferBytes = 32 << 10;
  struct Packet {
    int id;
    size_t wire_bytes;
  };
  std::array<std::deque<Packet>, kQueueCount> queues;
  Packet current{};
  Time departure = kNever;
  size_t buffered_bytes = 0;
  const auto start_next = [&](Time time) {
    departure = kNever;
    for (int queue = kQueueCount - 1; queue >= 0 && departure == kNever; --queue) {
      if (queues[queue].empty()) continue;
      current = queues[queue].front();
      queues[queue].pop_front();
      departure = time + 8ns * current.wire_bytes;
    }
  };

  Port<int> port({.link_mbps = 1000, .buffer_bytes = kBufferBytes});
  std::mt19937 random(1);
  Time now = kStart;
  int drop_count = 0;
  for (int id = 0; id < 100'000; ++id) {
    now += Duration(random() % (id / 1000 % 2 == 0 ? 8'000 : 30'000));
    while (departure <= now) {
      ASSERT_EQ(port.GetNextDeparture(), departure);
      ASSERT_EQ(port.Dequeue(), current.id);
      buffered_bytes -= current.wire_bytes;
      start_next(departure);
    }
    const size_t payload_bytes = random() % kFullPayloadBytes;
    const uint8_t dscp = random() % 64;
    const bool has_room = buffered_bytes + payload_bytes + kFramingBytes <= kBufferBytes;
    ASSERT_EQ(port.Enqueue(now, dscp, payload_bytes, int{id}), has_room);
    drop_count += has_room ? 0 : 1;
    if (!has_room) continue;
    buffered_bytes += payload_bytes + kFramingBytes;
    queues[dscp / 8].push_back({id, payload_bytes + kFramingBytes});
    if (departure == kNever) start_next(now);
  }
  EXPECT_GT(drop_count, 1000);
}

class ShapedPortTest : public ::testing::Test {
 protected:
  static constexpr Duration kWireTime = ComputeWireTime(kFullWireBytes, 100);

  void Submit(ShapedPort<int>& port, Time arrival, int id, uint8_t dscp = 0) {
    const std::vector plaintext(kFullPayloadBytes - kEnvelopeBytes, static_cast<std::byte>(id));
    port.Submit(arrival, dscp, id, plaintext, record_release);
  }

  std::vector<int> released;
  std::function<void(const int&, Bytes)> record_release = [this](int id, Bytes plaintext) {
    EXPECT_EQ(plaintext.back(), static_cast<std::byte>(id));
    released.push_back(id);
  };
};

TEST_F(ShapedPortTest, TrafficBelowLineRateNeedsNoTimer) {
  ShapedPort<int> port({.link_mbps = 100}, {.quantum = 250us});
  for (int id = 0; id < 100; ++id) {
    Submit(port, kStart + id * kWireTime, id);
    EXPECT_EQ(released.size(), id + 1);
    EXPECT_EQ(port.GetTimeout(), kNever);
  }
}

TEST_F(ShapedPortTest, BacklogDrainsAtLineRateWithOneWakeUpPerQuantum) {
  ShapedPort<int> port({.link_mbps = 100}, {.quantum = 500us});
  for (int id = 0; id < 80; ++id) Submit(port, kStart, id);
  int wake_up_count = 0;
  for (Time now = port.GetTimeout(); now != kNever; now = port.GetTimeout()) {
    port.Advance(now, record_release);
    ++wake_up_count;
    EXPECT_EQ(released.size(), std::min<int64_t>(80, (now - kStart) / kWireTime + 1));
  }
  EXPECT_EQ(released.size(), 80);
  EXPECT_EQ(wake_up_count, 20);
}

TEST_F(ShapedPortTest, OrderAndDropsDoNotDependOnWakeUps) {
  const auto run = [&](bool is_punctual) {
    ShapedPort<int> port({.link_mbps = 100}, {.quantum = 250us});
    std::mt19937 random(2);
    Time now = kStart;
    for (int id = 0; id < 2000; ++id) {
      now += Duration(random() % 150'000);
      while (is_punctual && port.GetTimeout() < now)
        port.Advance(port.GetTimeout(), record_release);
      Submit(port, now, id, random() % 64);
    }
    port.Advance(now + 1s, record_release);
    EXPECT_GT(port.GetDropCount(), 0);
    EXPECT_EQ(released.size() + port.GetDropCount(), 2000);
    return std::exchange(released, {});
  };
  EXPECT_EQ(run(true), run(false));
}

TEST_F(ShapedPortTest, MaxLagBoundsTheBurstAfterALateWakeUp) {
  ShapedPort<int> port({.link_mbps = 100}, {.max_lag = 10 * kWireTime});
  for (int id = 0; id < 80; ++id) Submit(port, kStart, id);
  port.Advance(kStart + 1s, record_release);
  EXPECT_EQ(released.size(), 1 + 11);
  EXPECT_EQ(port.GetTimeout(), kStart + 1s + kWireTime);
}

TEST_F(ShapedPortTest, ArrivalTimeThatStepsBackwardEarnsNoCredit) {
  ShapedPort<int> port({.link_mbps = 100}, {});
  port.Advance(kStart + 2s, record_release);
  Submit(port, kStart, 0);
  Submit(port, kStart + 1s, 1);
  EXPECT_THAT(released, ElementsAre(0));
  EXPECT_EQ(port.GetTimeout(), kStart + 2s + kWireTime);
}

}  // namespace
}  // namespace coflow
