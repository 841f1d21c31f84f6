#include <gmock/gmock.h>

#include <csignal>

#include "daemon/cluster_fixture.h"
#include "runtime/node_runtime.h"

namespace coflow {
namespace {

using EmbeddedTest = ClusterTest;

TEST_F(EmbeddedTest, RunsStoredCoflowsAndKeepsThemAcrossARestart) {
  StartEmbeddedCluster(3, true);
  RunCoflow(MakeAllToAll(3, 5000));
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 100}, {1, 2, 0, 3 << 20}});
  OpenCoflow(coflow);
  SendFlows(coflow);
  ExpectComplete(coflow);
  clients_[0].reset();
  clients_[0] = Client::StartEmbedded(GetEmbeddedOptions(0, true)).value();
  ExpectBytes(coflow);
}

TEST_F(EmbeddedTest, RecoversARestoredDirectoryThroughItsSocket) {
  StartEmbeddedCluster(1, true);
  TestCoflow coflow = CreateCoflow({{0, 0, 0, 100}});
  OpenCoflow(coflow);
  SendFlows(coflow);
  ExpectComplete(coflow);
  clients_[0].reset();
  const EmbeddedOptions options = GetEmbeddedOptions(0, true);
  ASSERT_TRUE(
      std::filesystem::remove(std::filesystem::path(options.data_directory) / "directory_id"));
  clients_[0] = Client::StartEmbedded(options).value();
  ASSERT_TRUE(WaitUntil([&] { return GetMetric(0, "/node/needs_recovery") == 1; }));
  EXPECT_TRUE(HasError(GetClient(0).Read(coflow.spec), ErrorCode::kUnavailable, "coflow recover"));
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kRecoverHistory, R"({"assume_current": true})")));
  ExpectBytes(coflow);
}

TEST_F(EmbeddedTest, RefusesStoredCoflowsWithoutADataDirectory) {
  StartEmbeddedCluster(1);
  const TestCoflow coflow = CreateCoflow({{0, 0, 0, 100}});
  const auto opened = GetClient(0).Open(coflow.spec, coflow.expected_flows);
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, testing::ContainsRegex("data.directory"));
}

TEST_F(EmbeddedTest, ServesOtherClientsOnItsSocket) {
  StartEmbeddedCluster(2);
  const auto other_client = Client::Connect(GetSocketPath(1)).value();
  EXPECT_EQ(other_client->GetHostId(), 1);
  EXPECT_EQ(other_client->ListHosts().value().size(), 2);
  EXPECT_EQ(GetClient(1).ListHosts().value().at(1).name, "host1");
  EXPECT_EQ(GetMetric(1, "/pid"), getpid());
}

// K1795. The first gather to end cancels the others.
TEST_F(EmbeddedTest, HandlesRepliesDuringABurstOfItsJobsGathers) {
  constexpr int kGatherCount = 5000;
  StartEmbeddedCluster(1);
  Client& client = GetClient(0);
  ASSERT_TRUE(IsOk(client.Serve("test", [](const Request& request) { request.Reply("reply"); })));
  std::vector<GatherHandle> handles;
  std::atomic<int> ended_count = 0;
  const auto on_update = [&](const Result<GatherUpdate>& update) {
    if (!IsTerminal(update.value().status)) return;
    for (GatherHandle& handle : std::exchange(handles, {})) handle.Cancel();
    ++ended_count;
  };
  client.RunAt(Clock::now(), [&] {
    for (int count = 0; count < kGatherCount; ++count) {
      handles.push_back(client.GatherAsync(
          {.service = "test", .timeout = kMaxGatherTimeout, .shards = {{0}}}, nullptr, on_update));
    }
  });
  ASSERT_TRUE(WaitUntil([&] { return ended_count == kGatherCount; }));
  EXPECT_LT(GetMetric(0, "/node/gathers_started"), kGatherCount / 2);
}

// K2143. Host 1 is told only of ready clients, and must still answer.
TEST_F(EmbeddedTest, ReadsDatagramsWhileClientsFillTheListOfEvents) {
  StartEmbeddedCluster(2);
  clients_[1].reset();
  const EmbeddedOptions options = GetEmbeddedOptions(1);
  const ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  NodeRuntime runtime(
      {.cluster_file = options.cluster_file, .host = options.host, .is_embedded = true},
      epoll.Get());
  ASSERT_TRUE(IsOk(runtime.Start()));
  const std::vector<epoll_event> events(64, {EPOLLIN, {.u64 = ClientServer::kFirstToken + 1}});
  std::atomic<bool> has_result = false;
  GetClient(0).GatherAsync(
      {.service = "absent", .timeout = kMaxGatherTimeout, .shards = {{1}}},
      [&](const Reply& /*reply*/) { has_result = true; }, nullptr);
  EXPECT_TRUE(WaitUntil([&] {
    runtime.RunIteration(events);
    return has_result.load();
  }));
  clients_[0].reset();
}

TEST_F(EmbeddedTest, RetainedReplyDoesNotKeepItsOwner) {
  StartEmbeddedCluster(2);
  const auto owner = std::make_shared<std::string>(1 << 20, 'x');
  const auto reply_with_prefix = [&owner](const Request& request) {
    request.Reply(Buffer::Borrow(std::as_bytes(std::span(*owner)).first(10), owner));
  };
  ASSERT_TRUE(IsOk(GetClient(1).Serve("test", reply_with_prefix)));
  std::string text;
  const auto update =
      GetClient(0).Gather({.service = "test", .timeout = kMaxGatherTimeout, .shards = {{1}}},
                          [&](const Reply& reply) { text = reply.payload.GetText(); });
  GetClient(1).StopServing("test");
  EXPECT_EQ(update.value().status, Status::kComplete);
  EXPECT_EQ(text, std::string(10, 'x'));
  EXPECT_EQ(GetMetric(1, "/node/cached_reply_bytes"), 10);
  EXPECT_EQ(owner.use_count(), 1);
}

TEST_F(EmbeddedTest, ReportsEachBadOption) {
  StartEmbeddedCluster(1);
  EmbeddedOptions options = GetEmbeddedOptions(0);
  EXPECT_FALSE(Client::StartEmbedded(options));  // The host's port is in use.
  EXPECT_TRUE(HasError(Client::StartEmbedded(options, {.event_loop = CreateEventLoop().value()}),
                       ErrorCode::kInvalidArgument, "event_loop"));
  options.host = "absent";
  EXPECT_THAT(Client::StartEmbedded(options).error().message, testing::HasSubstr("absent"));
  EXPECT_TRUE(IsOk(Client::Connect(GetSocketPath(0))));
}

// A signal for the process goes to any thread that does not block it, and this one would be fatal.
TEST_F(EmbeddedTest, LeavesSignalsToTheApplication) {
  StartEmbeddedCluster(1, true);
  sigset_t signals;
  pthread_sigmask(SIG_SETMASK, nullptr, &signals);
  EXPECT_FALSE(sigismember(&signals, SIGTERM));
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  kill(getpid(), SIGTERM);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  EXPECT_EQ(signal_number, SIGTERM);
}

}  // namespace
}  // namespace coflow
