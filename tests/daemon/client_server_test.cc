// The limits that keep one connection from harming others, or its own other requests.
#include "runtime/client_server.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

namespace coflow {
namespace {

class ClientServerLimitTest : public testing::Test, public RequestHandler {
 protected:
  static constexpr ClientId kClientId = ClientServer::kFirstToken + 1;

  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
              0);
    socket_ = ipc::Descriptor(sockets[0]);
    server_.AddConnection(ipc::Descriptor(sockets[1]));
    ipc::WriteClientHello(writer_);
  }
  void HandleRequest(RequestHandle /*handle*/, uint32_t /*uid*/,
                     ClientRequest /*request*/) override {}
  void HandleAdminRequest(RequestHandle /*handle*/, uint32_t /*uid*/, AdminCommand /*command*/,
                          const std::string& /*arguments_json*/) override {
    ++request_count_;
  }
  void HandleDisconnect(ClientId client) override { closed_clients_.push_back(client); }
  void SetClientSlow(ClientId client, bool is_slow) override { is_slow_[client] = is_slow; }

  void SendRequests(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id)
      ipc::WriteAdminMessage(writer_, ipc::FrameType::kAdminRequest,
                             {id, AdminCommand::kGetInfo, "{}"});
    ASSERT_TRUE(writer_.Flush(socket_.Get()));
  }
  void RunIteration() {
    epoll_event event{};
    if (epoll_wait(epoll_.Get(), &event, 1, 0) == 1)
      server_.HandleEvent(event.data.u64, event.events);
    server_.Flush();
  }

  ipc::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  ClientServer server_{{.disconnect_bytes = 1 << 20}, nullptr, epoll_.Get(), *this};
  ipc::Descriptor socket_;
  ipc::FrameWriter writer_;
  int request_count_ = 0;
  std::vector<ClientId> closed_clients_;
  std::map<ClientId, bool> is_slow_;
};

// K1803. Each client has one request, and reads nothing until ReadReplies.
class UnreadReplyTest : public ClientServerLimitTest {
 protected:
  void StartServer(Duration stall_timeout) {
    limited_server_.emplace(
        ClientServerOptions{.max_user_unread_bytes = 40 << 20, .stall_timeout = stall_timeout},
        nullptr, limited_epoll_.Get(), *this);
  }
  void RunServer() {
    limited_server_->Flush();
    for (epoll_event event{}; epoll_wait(limited_epoll_.Get(), &event, 1, 0) == 1;
         limited_server_->Flush())
      limited_server_->HandleEvent(event.data.u64, event.events);
  }
  ClientId AddClient(size_t reply_count) {
    std::array<int, 2> pair{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()), 0);
    const ClientId client = kClientId + sockets_.size();
    sockets_.emplace_back(pair[0]);
    limited_server_->AddConnection(ipc::Descriptor(pair[1]));
    ipc::FrameWriter writer;
    ipc::WriteClientHello(writer);
    ipc::WriteAdminMessage(writer, ipc::FrameType::kAdminRequest,
                           {1, AdminCommand::kGetInfo, "{}"});
    EXPECT_TRUE(writer.Flush(pair[0]));
    RunServer();
    if (reply_count == 0) return client;
    limited_server_->SendReply(
        {client, 1}, GatherProgress{std::vector(reply_count, ShardResult{.result = reply_})});
    RunServer();
    return client;
  }
  void ReadReplies(ClientId client) {
    std::vector<char> buffer(1 << 20);
    while (read(sockets_[client - kClientId].Get(), buffer.data(), buffer.size()) > 0) RunServer();
  }

  const PayloadRef reply_ = MemoryPayload::Copy(std::vector<std::byte>(1 << 20));
  ipc::Descriptor limited_epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::optional<ClientServer> limited_server_;
  std::vector<ipc::Descriptor> sockets_;
};

TEST_F(UnreadReplyTest, GathersOfAUserPauseUntilItIsBelowItsLimit) {
  StartServer(std::chrono::hours(1));
  const ClientId idle = AddClient(0);
  const ClientId first = AddClient(30);
  EXPECT_FALSE(is_slow_[idle]);
  const ClientId second = AddClient(30);
  for (const ClientId client : {idle, first, second}) EXPECT_TRUE(is_slow_[client]);
  ReadReplies(first);
  for (const ClientId client : {idle, first, second}) EXPECT_FALSE(is_slow_[client]);
  EXPECT_THAT(closed_clients_, testing::IsEmpty());
}

// K2143
TEST_F(UnreadReplyTest, ConnectionsOfOneUserShareOneTurnInAnIteration) {
  StartServer(Duration::zero());
  const ClientId first = AddClient(0);
  const ClientId second = AddClient(0);
  EXPECT_TRUE(limited_server_->TakeUserTurn(first, 1));
  EXPECT_FALSE(limited_server_->TakeUserTurn(second, 1));
  EXPECT_TRUE(limited_server_->TakeUserTurn(second, 2));
}

TEST_F(UnreadReplyTest, LongestStalledClientMakesRoom) {
  StartServer(Duration::zero());
  const ClientId idle = AddClient(0);
  const ClientId first = AddClient(30);
  const ClientId second = AddClient(30);
  const ClientId third = AddClient(30);
  EXPECT_THAT(closed_clients_, testing::ElementsAre(first, second));
  for (const ClientId client : {idle, third}) EXPECT_FALSE(is_slow_[client]);
}

TEST_F(ClientServerLimitTest, HandlesOneAdminRequestInAnIteration) {
  SendRequests(500);
  for (int count = 1; count <= 500; ++count) {
    RunIteration();
    ASSERT_EQ(request_count_, count);
  }
}

TEST_F(ClientServerLimitTest, LargeUnreadRepliesKeepTheConnection) {
  SendRequests(1);
  RunIteration();
  GatherProgress progress;
  progress.results.emplace_back().result =
      PayloadRef(MemoryPayload::Copy(std::vector<std::byte>(2 << 20)));
  server_.SendReply({kClientId, 1}, progress);
  RunIteration();
  EXPECT_EQ(server_.GetConnectionCount(), 1);
}

TEST_F(ClientServerLimitTest, RestartIsAnnouncedBeforeTheClientsHelloIsRead) {
  RunIteration();
  server_.AnnounceRestart();
  std::array<std::byte, 256> scratch{};
  std::vector<uint64_t> reply_ids;
  EXPECT_TRUE(ipc::FrameReader().Receive(socket_.Get(), scratch, [&](ipc::Frame& frame) {
    if (const auto message = ipc::DecodeReply(frame)) reply_ids.push_back(message->request_id);
    return Result<>();
  }));
  EXPECT_THAT(reply_ids, testing::ElementsAre(kRestartNoticeId));
}

// K1778.
TEST_F(ClientServerLimitTest, AGatherThatMustNotBeRepeatedEndsBeforeARestart) {
  SendRequests(1);
  const PayloadRef payload = MemoryPayload::Copy(std::vector<std::byte>(1));
  for (const uint64_t id : {2, 3}) {
    ipc::WriteRequest(writer_, id,
                      GatherRequest{.service = "search",
                                    .timeout = std::chrono::seconds(1),
                                    .shards = {{1}, {2}},
                                    .requests = {payload}});
  }
  ASSERT_TRUE(writer_.Flush(socket_.Get()));
  RunIteration();
  server_.SendReply({kClientId, 2}, GatherProgress{});
  server_.SendReply({kClientId, 3}, GatherProgress{.forbids_repetition = true});
  server_.AnnounceRestart();
  std::array<std::byte, 4096> scratch{};
  std::vector<uint64_t> ended_ids;
  EXPECT_TRUE(ipc::FrameReader().Receive(socket_.Get(), scratch, [&](ipc::Frame& frame) {
    const auto message = ipc::DecodeReply(frame);
    const auto* progress = message ? std::get_if<GatherProgress>(&message->reply) : nullptr;
    if (progress != nullptr && progress->update) ended_ids.push_back(message->request_id);
    return Result<>();
  }));
  EXPECT_THAT(ended_ids, testing::ElementsAre(3));
}

TEST_F(ClientServerLimitTest, RefusesClientsUntilItHasReadItsClockOffset) {
#ifdef __has_feature
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "UBSan needs descriptors for a pipe whenever it checks a new dynamic type";
#endif
#endif
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &no_descriptors);
  ClientServer server({}, nullptr, epoll.Get(), *this);
  server.AddConnection(ipc::Descriptor(sockets[0]));
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(server.GetConnectionCount(), 0);
  server.AddConnection(ipc::Descriptor(sockets[1]));
  EXPECT_EQ(server.GetConnectionCount(), 1);
}

TEST_F(ClientServerLimitTest, PartialFramesOfOneUserWaitForEachOther) {
  const ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  ClientServer server({.max_partial_frame_bytes = 1}, nullptr, epoll.Get(), *this);
  std::array<ipc::Descriptor, 2> sockets;
  std::array<ipc::FrameWriter, 2> writers;
  const auto run_server = [&] {
    server.Flush();
    for (epoll_event event{}; epoll_wait(epoll.Get(), &event, 1, 0) == 1; server.Flush())
      server.HandleEvent(event.data.u64, event.events);
  };
  for (size_t index = 0; index < sockets.size(); ++index) {
    std::array<int, 2> pair{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()), 0);
    sockets[index] = ipc::Descriptor(pair[0]);
    const int buffer_size = 32 << 10;
    setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof buffer_size);
    server.AddConnection(ipc::Descriptor(pair[1]));
    ipc::WriteClientHello(writers[index]);
    ipc::WriteAdminMessage(writers[index], ipc::FrameType::kAdminRequest,
                           {1, AdminCommand::kGetInfo, std::string(900'000, ' ')});
    ASSERT_TRUE(writers[index].Flush(pair[0]));
    run_server();
  }
  const auto write_frame = [&](size_t index) {
    for (int round = 0; round < 100; ++round) {
      ASSERT_TRUE(writers[index].Flush(sockets[index].Get()));
      run_server();
    }
  };
  write_frame(1);
  EXPECT_EQ(request_count_, 0);
  write_frame(0);
  write_frame(1);
  EXPECT_EQ(request_count_, 2);
}

TEST_F(ClientServerLimitTest, RootCanConnectAfterOtherUsersTookEveryConnection) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root to connect as other users";
  const ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  ClientServer server({.max_connection_count = 2}, nullptr, epoll.Get(), *this);
  std::vector<ipc::Descriptor> sockets;
  for (const uid_t uid : {1001, 1002, 1003, 0}) {
    std::array<int, 2> pair{};
    ASSERT_EQ(seteuid(uid), 0);
    const int result =
        socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data());
    ASSERT_EQ(seteuid(0), 0);
    ASSERT_EQ(result, 0);
    sockets.emplace_back(pair[0]);
    server.AddConnection(ipc::Descriptor(pair[1]));
  }
  EXPECT_EQ(server.GetConnectionCount(), 3);
}

}  // namespace
}  // namespace coflow
