#include "grpc_bridge/backend_pool.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

namespace coflow {
namespace {

std::string EncodeHttp2Frame(uint8_t type, uint8_t flags, uint32_t stream_id,
                             std::string_view payload) {
  const std::array<uint32_t, 2> numbers{htonl(payload.size() << 8 | type), htonl(stream_id)};
  return std::string(reinterpret_cast<const char*>(numbers.data()), sizeof numbers)
      .insert(4, 1, static_cast<char>(flags))
      .append(payload);
}

std::string EncodeLiteralHeader(std::string_view name, std::string_view value) {
  return fmt::format("{}{}{}{}{}", '\0', static_cast<char>(name.size()), name,
                     static_cast<char>(value.size()), value);
}

void SendFrames(const ipc::Descriptor& socket, std::string_view frames) {
  ASSERT_EQ(send(socket.Get(), frames.data(), frames.size(), 0), std::ssize(frames));
}

TEST(BackendConnectionTest, ReadsTheResponseOfAServerThatHasClosed) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()), 0);
  ipc::Descriptor server(sockets[1]);
  BackendConnection connection(ipc::Descriptor{sockets[0]}, "localhost");
  connection.StartCall({.method = "/test.Index/Search", .deadline = Clock::now()});
  // The acknowledgement of the settings fails, and the response takes a second read.
  const std::string message(80'000, 'x');
  std::string frames =
      EncodeHttp2Frame(NGHTTP2_SETTINGS, 0, 0, "") +
      EncodeHttp2Frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0, "") +
      EncodeHttp2Frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, 1,
                       EncodeLiteralHeader(":status", "200") +
                           EncodeLiteralHeader("content-type", "application/grpc")) +
      EncodeHttp2Frame(NGHTTP2_DATA, 0, 1, EncodeMessagePrefix(message.size()) + message) +
      EncodeHttp2Frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, 1,
                       EncodeLiteralHeader("grpc-status", "0"));
  SendFrames(server, frames);
  server.Close();

  std::optional<BackendResult> result;
  while (!(result = connection.TakeResult())) connection.HandleSocketEvents();

  EXPECT_EQ(result->status.error_message(), "");
  EXPECT_EQ(result->message.GetText().size(), message.size());
  EXPECT_FALSE(connection.AcceptsCalls());
}

// A pool with one call whose request fills the window of a server that reads nothing.
class StalledBackend {
 public:
  StalledBackend() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    const int buffer_bytes = 2048;
    setsockopt(listener_.Get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
    EXPECT_EQ(bind(listener_.Get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(getsockname(listener_.Get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    EXPECT_EQ(listen(listener_.Get(), 64), 0);
    pool_ = BackendTarget::Parse(fmt::format("127.0.0.1:{}", ntohs(address.sin_port)))
                .and_then(BackendPool::Create)
                .value();
    // The pool abandons an attempt after its timeout.
    while (pool_->GetState() != BackendState::kReachable) {
      if (!ipc::WaitForSocket(listener_.Get(), POLLIN,
                              Clock::now() + std::chrono::milliseconds(10)))
        continue;
      server_ = ipc::Descriptor(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
      const std::string settings = EncodeHttp2Frame(NGHTTP2_SETTINGS, 0, 0, "");
      send(server_.Get(), settings.data(), settings.size(), MSG_NOSIGNAL);
    }
    first_call_ = StartCall();
  }

  std::shared_ptr<BackendPool::Call> StartCall() {
    auto call = std::make_shared<BackendPool::Call>();
    call->request = {.method = "/test.Index/Search",
                     .message = std::string(60'000, 'x'),
                     .deadline = Clock::now() + kMaxGatherTimeout};
    call->on_result = [this](const BackendResult& /*result*/) { ++result_count_; };
    pool_->StartCall(call);
    return call;
  }
  void CancelFirstCall() { pool_->CancelCall(first_call_); }
  void DropAllPackets() {
    sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
    const sock_fprog filter{.len = 1, .filter = &drop_packet};
    for (const ipc::Descriptor* socket : {&listener_, &server_})
      EXPECT_EQ(setsockopt(socket->Get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
  [[nodiscard]] bool IsReachable() const { return pool_->GetState() == BackendState::kReachable; }
  [[nodiscard]] int GetResultCount() const { return result_count_; }

 private:
  ipc::Descriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  ipc::Descriptor server_;
  std::atomic<int> result_count_ = 0;
  std::shared_ptr<BackendPool::Call> first_call_;
  std::unique_ptr<BackendPool> pool_;
};

TEST(BackendPoolTest, DetectsAServerThatIsLostWhileItsWindowIsFull) {
  StalledBackend idle;
  StalledBackend busy;
  StalledBackend paused;
  // The next three window probes then take over 40 s.
  std::this_thread::sleep_for(std::chrono::seconds(8));
  const Time deadline = Clock::now() + std::chrono::seconds(35);
  idle.DropAllPackets();
  busy.DropAllPackets();
  idle.CancelFirstCall();
  busy.StartCall();
  paused.StartCall();

  while ((idle.IsReachable() || busy.IsReachable()) && Clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(50));

  EXPECT_FALSE(idle.IsReachable());
  EXPECT_FALSE(busy.IsReachable());
  EXPECT_TRUE(paused.IsReachable());
  EXPECT_EQ(paused.GetResultCount(), 0);
}

}  // namespace
}  // namespace coflow
