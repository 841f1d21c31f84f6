#include <sys/epoll.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "ipc/channel_setup.h"
#include "ipc/hostile_peer.h"
#include "ipc/messages.h"
#include "ipc/test_data.h"

namespace coflow::ipc {
namespace {

// The client writes numbered frames, and the daemon reads them as an event loop does.
class SharedChannelTest : public testing::Test {
 protected:
  struct Endpoint {
    Descriptor socket;
    FrameWriter writer;
    FrameReader reader;
  };

  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    client_.socket = Descriptor(sockets[0]);
    daemon_.socket = Descriptor(sockets[1]);
    ChannelOffer offer;
    offer.Send(client_.writer, sockets[0]);
    ASSERT_TRUE(daemon_.reader.Receive(sockets[1], scratch_, [&](Frame& frame) {
      // This is what a daemon of 0.6.0 makes of it.
      const RequestMessage message = DecodeRequest(frame, nullptr).value();
      EXPECT_TRUE(std::holds_alternative<StopRequest>(message.request.value()));
      EXPECT_EQ(message.request_id, 0);
      EXPECT_TRUE(IsChannelOffer(frame));
      daemon_.reader.SetChannel(AcceptChannelOffer(frame, daemon_.writer, sockets[1]));
      return Result<>();
    }));
    ASSERT_NE(daemon_.reader.GetChannel(), nullptr);
    for (int index = 0; index < 3; ++index) {
      ASSERT_TRUE(client_.reader.Receive(sockets[0], scratch_, [&](Frame& frame) {
        client_.writer.SetChannel(offer.HandleFrame(frame));
        return Result<>();
      }));
    }
    epoll_event socket_event{.events = EPOLLIN, .data = {.u32 = 0}};
    epoll_event channel_event{.events = EPOLLIN | EPOLLET, .data = {.u32 = 1}};
    epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, sockets[1], &socket_event);
    epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, daemon_.reader.GetChannel()->GetWakeDescriptor(),
              &channel_event);
    ASSERT_TRUE(HandleEvent(0));
    event_counts_ = {};
  }

  void WriteFrame(size_t size, bool has_descriptor = false) {
    client_.writer.BeginFrame(FrameType::kRequest, has_descriptor ? epoll_.Get() : -1)(
        written_count_, has_descriptor);
    const PayloadRef payload = MemoryPayload::Copy(MakeBytes(size, written_count_++));
    ASSERT_TRUE(client_.writer.AppendPayload(payload, 0, size));
    client_.writer.EndFrame();
  }
  void Flush() { ASSERT_TRUE(client_.writer.Flush(client_.socket.Get())); }

  // Returns false if there is no event, or at the end of the stream.
  bool HandleEvent(int timeout_ms, size_t max_size = 64 << 10) {
    epoll_event event{};
    if (epoll_wait(epoll_.Get(), &event, 1, timeout_ms) != 1) return false;
    ++event_counts_[event.data.u32];
    const auto check_frame = [this](Frame& frame) {
      Decoder decoder(frame.body);
      uint64_t index = 0;
      bool has_descriptor = false;
      decoder(index, has_descriptor);
      EXPECT_EQ(index, read_count_++);
      EXPECT_EQ(has_descriptor, frame.descriptor.has_value());
      const Bytes bytes = decoder.GetRaw(decoder.GetRemainingSize());
      EXPECT_TRUE(std::ranges::equal(bytes, MakeBytes(bytes.size(), index)));
      return Result<>();
    };
    FrameReader& reader = daemon_.reader;
    const Result<> received =
        event.data.u32 == 1 ? reader.ReceiveFromChannel(max_size, check_frame)
                            : reader.Receive(daemon_.socket.Get(),
                                             std::span(scratch_).first(max_size), check_frame);
    if (reader.GetChannel()->HasInput()) reader.GetChannel()->ScheduleRead();
    return received.has_value();
  }

  void WriteRandomFrames(std::mt19937_64& random) {
    for (int count = random() % 3; count >= 0; --count)
      WriteFrame(random() % (size_t{4} << random() % 17), random() % 32 == 0);
    Flush();
  }

  Endpoint client_;
  Endpoint daemon_;
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<std::byte> scratch_ = std::vector<std::byte>(64 << 10);
  uint64_t written_count_ = 0;
  uint64_t read_count_ = 0;
  std::array<int, 2> event_counts_{};  // Of the socket and of the channel.
};

TEST_F(SharedChannelTest, FramesKeepTheirOrderAcrossTheSocketAndTheChannel) {
  std::mt19937_64 random(1);
  for (int step = 0; step < 1000; ++step) {
    WriteRandomFrames(random);
    for (int count = random() % 24; count > 0; --count) HandleEvent(0, 1 + random() % 30'000);
  }
  while (HandleEvent(0)) Flush();
  EXPECT_EQ(read_count_, written_count_);
  EXPECT_GT(std::ranges::min(event_counts_), 100);
}

TEST_F(SharedChannelTest, ConcurrentReaderMissesNoSignal) {
  std::atomic<uint64_t> handled_count = 0;
  std::thread reader([&] {
    while (HandleEvent(60'000)) handled_count = read_count_;
  });
  std::mt19937_64 random(2);
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    WriteRandomFrames(random);
    for (int count = random() % 8; count > 0; --count) {
      WriteFrame(8);
      Flush();
    }
    const Time deadline = Clock::now() + std::chrono::seconds(60);
    for (; handled_count < written_count_ && Clock::now() < deadline; std::this_thread::yield())
      Flush();
    EXPECT_EQ(handled_count, written_count_);
  }
  shutdown(client_.socket.Get(), SHUT_RDWR);
  reader.join();
}

TEST_F(SharedChannelTest, ReaderWithUnreadFramesIsNotSignalledAgain) {
  WriteFrame(1000);
  Flush();
  epoll_event event{};
  ASSERT_EQ(epoll_wait(epoll_.Get(), &event, 1, 0), 1);
  for (int index = 0; index < 100; ++index) {
    WriteFrame(1000);
    Flush();
  }
  EXPECT_EQ(epoll_wait(epoll_.Get(), &event, 1, 0), 0);
}

TEST_F(SharedChannelTest, FramesPrecedeTheEndOfTheStream) {
  for (int index = 0; index < 10; ++index) WriteFrame(1000);
  Flush();
  client_ = Endpoint();
  while (HandleEvent(0, 1)) continue;
  EXPECT_EQ(read_count_, 10);
}

TEST(HostileChannelTest, PositionsAndSizesOutsideTheBufferAreErrors) {
  constexpr uint64_t kSize = SharedChannel::kBufferBytes;
  const auto fail_test = [](Frame& /*frame*/) {
    ADD_FAILURE();
    return Result<>();
  };
  // The write position, the buffer's position and the first frame's body size.
  const std::vector<std::array<uint64_t, 3>> cases{
      {kSize + 1, 0, 0}, {UINT64_MAX, 0, 0}, {5, 1, 0},           {5, -kSize, 0},
      {4, 0, 0},         {100, 0, 96},       {100, 0, UINT32_MAX}};
  for (const auto& [write_position, buffer_position, body_size] : cases) {
    HostilePeer peer;
    peer.region->positions.write_position = write_position;
    peer.region->positions.buffer_position = buffer_position;
    std::memcpy(peer.region->buffer.data(), &body_size, sizeof(uint32_t));
    EXPECT_TRUE(HasError(peer.reader.ReceiveFromChannel(SIZE_MAX, fail_test),
                         ErrorCode::kInvalidArgument, "channel"));
  }
}

TEST(HostileChannelTest, HandlerSeesNoLaterChange) {
  for (const uint32_t body_size : {100, 100'000}) {
    HostilePeer peer;
    std::memcpy(peer.region->buffer.data(), &body_size, sizeof body_size);
    peer.region->positions.write_position = kFrameHeaderBytes + body_size;
    size_t zero_count = 0;
    EXPECT_TRUE(peer.reader.ReceiveFromChannel(SIZE_MAX, [&](Frame& frame) {
      peer.region->buffer.fill(std::byte{0xff});
      zero_count = std::ranges::count(frame.body, std::byte{0});
      return Result<>();
    }));
    EXPECT_EQ(zero_count, body_size);
  }
}

TEST(HostileChannelTest, RegionThatCanLoseOrHoldOtherPagesIsRefused) {
  constexpr int kAllSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE;
  constexpr int kSize = SharedChannel::kRegionBytes;
  // The seals, the size, and the bytes that are allocated without changing the size.
  const std::vector<std::array<int, 3>> cases{{kAllSeals & ~F_SEAL_SHRINK, kSize, 1},
                                              {kAllSeals & ~F_SEAL_FUTURE_WRITE, kSize, 1},
                                              {kAllSeals, kSize / 2, 1},
                                              {kAllSeals, kSize, 4 << 20}};
  for (const auto& [seals, size, allocated_size] : cases) {
    const Descriptor file(memfd_create("test", MFD_ALLOW_SEALING));
    ASSERT_EQ(ftruncate(file.Get(), size), 0);
    ASSERT_EQ(fallocate(file.Get(), FALLOC_FL_KEEP_SIZE, 0, allocated_size), 0);
    ASSERT_EQ(fcntl(file.Get(), F_ADD_SEALS, seals), 0);
    EXPECT_TRUE(HasError(SharedChannel().MapPeerRegion(file.Get()), ErrorCode::kInvalidArgument));
  }
}

TEST(HostileChannelTest, PeerCannotChangeARegion) {
  SharedChannel channel;
  const Descriptor file = channel.CreateRegion().value();
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file.Get(), 0), MAP_FAILED);
  EXPECT_NE(write(file.Get(), "x", 1), 1);
  EXPECT_NE(ftruncate(file.Get(), 0), 0);
  EXPECT_NE(fallocate(file.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096), 0);
}

}  // namespace
}  // namespace coflow::ipc
