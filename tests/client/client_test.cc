// The library against the daemon's ClientServer, with scripted replies in place of the core.
#include "coflow/client.h"

#include <sys/epoll.h>

#include "client/client_impl.h"
#include "client/connection.h"
#include "client/request_header.h"
#include "ipc/payloads.h"
#include "ipc/test_data.h"
#include "runtime/client_server.h"
#include "store/threaded_executor.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Holds the first thread that asks for its bytes, as if the scheduler had descheduled it.
class BlockingPayload final : public Payload {
 public:
  [[nodiscard]] uint64_t GetSize() const override { return bytes_.size(); }
  Result<> Read(uint64_t /*offset*/, MutableBytes /*destination*/) const override { return {}; }
  [[nodiscard]] Bytes GetResidentBytes() const override {
    is_entered = true;
    is_released.wait(false);
    return bytes_;
  }

  mutable std::atomic<bool> is_entered = false;
  std::atomic<bool> is_released = false;

 private:
  std::array<std::byte, 8> bytes_{};
};

class ClientTest : public testing::Test, private RequestHandler {
 protected:
  ClientTest() { StartServer(); }

  void StartServer() {
    ++server_options_.boot_id;
    server_.emplace(server_options_, Listener::Open(socket_path_).value(), epoll_.Get(),
                    static_cast<RequestHandler&>(*this));
  }
  // The server runs only inside this call.
  bool ServeUntil(const std::function<bool()>& condition) {
    return WaitUntil([&] {
      epoll_event event{};
      server_->Flush();
      while (epoll_wait(epoll_.Get(), &event, 1, 0) == 1) {
        socket_event_count_ += event.data.u64 == ClientServer::kFirstToken + 1;
        server_->HandleEvent(event.data.u64, event.events);
        server_->Flush();
      }
      return condition();
    });
  }
  template <typename T>
  T ServeUntilReady(std::future<T> future) {
    EXPECT_TRUE(ServeUntil([&] { return future.wait_for(0s) == std::future_status::ready; }));
    return future.get();
  }
  Result<std::unique_ptr<Client>> Connect(const ClientOptions& options = {}) {
    return ServeUntilReady(
        std::async(std::launch::async, [&] { return Client::Connect(socket_path_, options); }));
  }
  static CoflowSpec MakeSpec(const Client& client, Duration timeout = 60s) {
    return client.CreateSpec({.id = 1, .timeout = timeout, .flows = {{0}}}).value();
  }

  TemporaryDirectory directory_;
  std::filesystem::path socket_path_ = directory_.GetPath() / "socket";
  ipc::Descriptor epoll_{epoll_create1(0)};
  ClientServerOptions server_options_{.host = 3};
  std::optional<ClientServer> server_;
  std::vector<std::pair<RequestHandle, ClientRequest>> requests_;
  int disconnect_count_ = 0;
  int socket_event_count_ = 0;  // Of the first connection.

 private:
  void HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) override {
    EXPECT_EQ(uid, geteuid());
    requests_.emplace_back(handle, std::move(request));
  }
  void HandleAdminRequest(RequestHandle, uint32_t, AdminCommand, const std::string&) override {}
  void HandleDisconnect(ClientId /*client*/) override { ++disconnect_count_; }
};

TEST_F(ClientTest, ConnectNamesAMissingSocket) {
  EXPECT_TRUE(HasError(Client::Connect(directory_.GetPath() / "absent"), ErrorCode::kUnavailable,
                       "absent"));
  EXPECT_TRUE(HasError(Client::Connect(std::string(200, 'x')), ErrorCode::kInvalidArgument));
}

TEST_F(ClientTest, RefusesBadArgumentsLocally) {
  const auto client = Connect().value();
  CoflowSpec spec = MakeSpec(*client);
  EXPECT_TRUE(
      HasError(client->Send(spec, 0, FlowSource()).get(), ErrorCode::kInvalidArgument, "source"));
  spec.timeout = Duration::max();
  EXPECT_TRUE(HasError(client->Wait(spec), ErrorCode::kInvalidArgument, "timeout"));
  EXPECT_TRUE(
      HasError(FlowSource::OpenFile(directory_.GetPath()), ErrorCode::kInvalidArgument, "regular"));
  EXPECT_TRUE(HasError(FlowSource::OpenFile(directory_.GetPath() / "absent"), ErrorCode::kNotFound,
                       "absent"));
}

TEST_F(ClientTest, ExtremeMinAgeReachesTheNode) {
  const auto client = Connect().value();
  for (const Duration min_age : {Duration::max(), Duration::min()}) {
    auto reports =
        std::async(std::launch::async, [&] { return client->FindCoflows({.min_age = min_age}); });
    EXPECT_TRUE(ServeUntil([&] { return !requests_.empty() || disconnect_count_ > 0; }));
    if (disconnect_count_ > 0) Client::Impl::Get(*client).CancelRequests();
    ASSERT_EQ(requests_.size(), 1);
    const auto [handle, request] = std::exchange(requests_, {}).front();
    EXPECT_EQ(std::get<ListRequest>(request).filter.min_age > 50 * 365 * 24h, min_age > 0s);
    server_->SendReply(handle, ReportList{});
    EXPECT_TRUE(ServeUntilReady(std::move(reports)));
  }
}

TEST_F(ClientTest, ShedsByTheNodesLimitsAndDoesNotPassOnAShedSend) {
  const auto client = Connect().value();
  client->OpenWithoutWatchAsync(MakeSpec(*client, 1s), {{0}}, nullptr);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  const RequestHandle handle{requests_[0].first.client, kAdmissionNoticeId};
  server_->SendReply(handle, AdmissionLimits{geteuid(), Clock::now() + 1h, {{3, INT32_MIN}}});
  ASSERT_TRUE(ServeUntil([&] { return MakeSpec(*client, 1s).is_shed; }));
  EXPECT_FALSE(MakeSpec(*client, 2s).is_shed);
  // U25: a job that connects for each coflow is shed too.
  EXPECT_TRUE(MakeSpec(*Connect().value(), 1s).is_shed);
  EXPECT_TRUE(
      HasError(client->Send(MakeSpec(*client, 1s), 0, FlowSource::Copy(MakeBytes(9, 1))).get(),
               ErrorCode::kMissed, "shed"));
  // The AdmissionGate skips an update while CreateSpec reads it, so a node repeats its limits.
  EXPECT_TRUE(ServeUntil([&] {
    server_->SendReply(handle, AdmissionLimits{geteuid(), Clock::now() + 1h, {}});
    return !MakeSpec(*client, 1s).is_shed;
  }));
  EXPECT_EQ(requests_.size(), 1);
}

TEST_F(ClientTest, WatchOfAShedCoflowGetsOneUpdateAlthoughTheNodeIsLate) {
  auto client = Connect().value();
  CoflowSpec spec = MakeSpec(*client, 20ms);
  spec.is_shed = true;
  std::vector<Result<StatusUpdate>> updates;
  std::atomic<size_t> update_count = 0;
  const auto record_update = [&](Result<StatusUpdate> update) {
    updates.push_back(std::move(update));
    ++update_count;
  };
  client->OpenAsync(spec, {{0}}, record_update);
  ASSERT_TRUE(WaitUntil([&] { return update_count == 1; }));
  client->Watch(spec, record_update);
  ASSERT_TRUE(WaitUntil([&] { return update_count == 2; }));
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  server_->SendReply(requests_[0].first, MakeShedUpdate());
  server_->Flush();
  client.reset();
  ASSERT_EQ(updates.size(), 2);
  for (const Result<StatusUpdate>& update : updates) {
    EXPECT_EQ(update.value().status, Status::kMissed);
    EXPECT_EQ(update.value().miss_reason, MissReason::kRefused);
  }
  EXPECT_EQ(updates[0].value().late_flows.size(), 1);
}

TEST_F(ClientTest, RepeatsASendToTheNextIncarnation) {
  const auto client = Connect().value();
  const auto bytes = MakeBytes(3 << 20, 1);
  const CoflowSpec spec = MakeSpec(*client);
  auto sent = client->Send(spec, 0, FlowSource::Copy(bytes));
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  server_.reset();
  StartServer();
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  const auto& request = std::get<SendRequest>(requests_[1].second);
  EXPECT_EQ(request.checksum, ComputeChecksum(bytes));
  EXPECT_TRUE(std::ranges::equal(request.payload->GetResidentBytes(), bytes));
  EXPECT_NE(MakeSpec(*client).lead_boot_id, spec.lead_boot_id);
  server_->SendReply(requests_[1].first, Done{});
  EXPECT_TRUE(IsOk(ServeUntilReady(std::move(sent))));
}

TEST_F(ClientTest, FailsAfterTheReconnectTimeout) {
  const auto client = Connect({.reconnect_timeout = 20ms}).value();
  auto sent = client->Send(MakeSpec(*client, 10ms), 0, FlowSource::Copy({}));
  server_.reset();
  EXPECT_TRUE(HasError(sent.get(), ErrorCode::kOutcomeUnknown, "reconnect_timeout"));
  EXPECT_TRUE(HasError(client->CreateSpec({.timeout = 1s}), ErrorCode::kUnavailable));
}

TEST_F(ClientTest, AStalledDaemonCausesAtRiskAndBackpressure) {
  const auto client = Connect({.reconnect_timeout = 10ms, .max_queued_bytes = 100'000}).value();
  const FlowSource source = FlowSource::Copy(MakeBytes(500'000, 1));
  const CoflowSpec spec = MakeSpec(*client, 20ms);
  for (FlowId flow = 0; flow < 5; ++flow) client->SendAsync(spec, flow, source, 0, nullptr);
  client->ReadAsync(spec, std::vector<FlowId>(100'000), nullptr);
  EXPECT_TRUE(HasError(client->Send(spec, 5, source).get(), ErrorCode::kResourceExhausted,
                       "max_queued_bytes"));
  const auto is_at_risk = std::make_shared<std::atomic<bool>>(false);
  client->Watch(spec,
                [=](Result<StatusUpdate> update) { *is_at_risk = update && update->at_risk; });
  EXPECT_TRUE(WaitUntil([&] { return is_at_risk->load(); }));
}

TEST_F(ClientTest, AThreadThatStopsInSubmitDelaysNoNoticeAndReordersNothing) {
  const auto event_loop = CreateEventLoop().value();
  const auto connection =
      ServeUntilReady(std::async(std::launch::async, [&] {
        return DaemonConnection::Open(socket_path_, event_loop->GetDispatcher(), {});
      })).value();
  const CoflowOptions options{.id = 1, .timeout = 20ms, .flows = {{0}}};
  const CoflowSpec spec = BuildSpec(options, *connection->GetIdentity(), Clock::now()).value();
  const auto payload = std::make_shared<BlockingPayload>();
  const auto ignore_reply = [](const NodeReply& /*reply*/) {};
  std::jthread sender([&] {
    connection->Submit(SendRequest{spec, 0, 0, 0, payload}, ignore_reply);
  });
  EXPECT_TRUE(WaitUntil([&] { return payload->is_entered.load(); }));

  std::atomic<bool> is_at_risk = false;
  std::jthread watcher([&] {
    connection->Submit(WatchRequest{spec}, [&](const NodeReply& reply) {
      const auto* update = std::get_if<StatusUpdate>(&reply);
      if (update == nullptr || !update->at_risk) return;
      connection->Submit(CancelRequest{spec}, ignore_reply);
      is_at_risk = true;
    });
  });
  EXPECT_TRUE(WaitUntil([&] { return is_at_risk.load(); }));
  payload->is_released = true;
  payload->is_released.notify_all();
  sender.join();
  connection->Submit(StatusRequest{spec}, ignore_reply);

  EXPECT_TRUE(ServeUntil([&] { return requests_.size() == 4; }));
  connection->Close();
  ASSERT_EQ(requests_.size(), 4);
  EXPECT_TRUE(std::holds_alternative<SendRequest>(requests_[0].second));
  EXPECT_TRUE(std::holds_alternative<WatchRequest>(requests_[1].second));
  EXPECT_TRUE(std::holds_alternative<CancelRequest>(requests_[2].second));
  EXPECT_TRUE(std::holds_alternative<StatusRequest>(requests_[3].second));
}

TEST_F(ClientTest, EachThreadsRequestsStayInOrderAcrossRestarts) {
  constexpr size_t kThreadCount = 4;
  constexpr size_t kFlowCount = 3000;
  const auto client = Connect().value();
  const CoflowSpec spec = MakeSpec(*client);
  const FlowSource source = FlowSource::Copy(MakeBytes(1000, 1));
  std::atomic<size_t> success_count = 0;
  std::vector<std::jthread> threads;
  for (HostId thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread] {
      for (FlowId flow = 0; flow < kFlowCount; ++flow) {
        client->SendAsync(spec, flow, source, thread,
                          [&](const Result<>& result) { success_count += result.has_value(); });
      }
    });
  }
  for (int restart = 0; restart < 3; ++restart) {
    EXPECT_TRUE(ServeUntil([&] { return !requests_.empty(); }));
    server_.reset();
    requests_.clear();
    StartServer();
  }
  std::array<FlowId, kThreadCount> next_flows{};
  EXPECT_TRUE(ServeUntil([&] {
    for (const auto& [handle, request] : std::exchange(requests_, {})) {
      const auto& send = std::get<SendRequest>(request);
      EXPECT_EQ(send.flow_id, next_flows.at(send.receiver)++);
      server_->SendReply(handle, Done{});
    }
    return success_count == kThreadCount * kFlowCount;
  }));
}

TEST_F(ClientTest, OnlyQueriesOvertakeBulkSendsAlsoAfterARestart) {
  constexpr size_t kFlowCount = 40;
  const auto client = Connect().value();
  const FlowSource source = FlowSource::Copy(MakeBytes(500'000, 1));
  const CoflowSpec bulk = MakeSpec(*client, 1h);
  const CoflowSpec query = MakeSpec(*client, 1s);
  client->SendAsync(query, 0, FlowSource::Copy({}), 0, nullptr);
  for (FlowId flow = 0; flow < kFlowCount; ++flow)
    client->SendAsync(bulk, flow, source, 0, nullptr);
  client->ReadAsync(bulk, {}, nullptr);
  client->SendAsync(query, 1, FlowSource::Copy({}), 0, nullptr);
  const auto receive_requests = [&] {
    ASSERT_TRUE(ServeUntil([&] { return requests_.size() == kFlowCount + 3; }));
    FlowId next_flow = 0;
    for (const auto& [handle, request] : requests_) {
      const auto* send = std::get_if<SendRequest>(&request);
      if (send == nullptr) {
        EXPECT_EQ(next_flow, kFlowCount);
      } else if (send->spec == bulk) {
        EXPECT_EQ(send->flow_id, next_flow++);
      }
    }
  };
  receive_requests();
  EXPECT_EQ(
      std::ranges::count_if(std::span(requests_).first(kFlowCount / 2),
                            [&](const auto& entry) { return *FindSpec(entry.second) == query; }),
      2);

  for (int restart = 0; restart < 2; ++restart) {
    EXPECT_TRUE(ServeUntil([&] { return requests_.size() > 2; }));
    server_.reset();
    requests_.clear();
    StartServer();
  }
  receive_requests();
}

TEST_F(ClientTest, AReadThatIsBeingVerifiedIsNotRepeatedAfterARestart) {
  const auto client = Connect().value();
  const PayloadRef payload = MemoryPayload::Copy(std::vector<std::byte>(128 << 20));
  const CoflowSpec spec = MakeSpec(*client);
  auto read = std::async(std::launch::async, [&] { return client->Read(spec); });
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  const auto file = ipc::CreateSharedMemory(payload->GetSize(), [](int) { return Result<>(); });
  server_->SendReply(
      requests_[0].first,
      FlowData{Status::kComplete, {{0, ComputeChecksum(payload->GetResidentBytes()), *file}}});
  server_->Flush();
  server_.reset();
  StartServer();
  EXPECT_TRUE(IsOk(ServeUntilReady(std::move(read))));
  client->GetStatusAsync(spec, nullptr);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() >= 2; }));
  EXPECT_TRUE(std::holds_alternative<StatusRequest>(requests_[1].second));
}

TEST_F(ClientTest, RenewsAServiceWithTheTimeOfItsFirstRegistration) {
  const auto client = Connect().value();
  const Time start_time = Clock::now();
  client->ServeAsync(
      "test", [](const Request& /*request*/) {}, {}, nullptr);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  const Time restart_time = Clock::now();
  server_.reset();
  StartServer();
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  EXPECT_GE(GetServeTime(requests_[1].first.request_id), start_time);
  EXPECT_LE(GetServeTime(requests_[1].first.request_id), restart_time);
}

TEST_F(ClientTest, CancelCallbacksRunAtTheDeadlineWithoutTheDaemon) {
  std::atomic<int> cancelled_count = 0;
  std::vector<Request> held_requests;
  const auto client = Connect().value();
  client->ServeAsync(
      "test",
      [&](const Request& request) {
        held_requests.push_back(request);
        request.AddCancelCallback([&cancelled_count, deadline = request.GetDeadline()] {
          EXPECT_GE(Clock::now(), deadline);
          ++cancelled_count;
        });
      },
      {.thread_count = 1}, nullptr);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  uint64_t call_id = 0;
  for (const Duration timeout : {2500ms, 2000ms, 3000ms}) {
    server_->SendReply(requests_[0].first, ServiceCall{.call_id = ++call_id,
                                                       .deadline = Clock::now() + timeout,
                                                       .payload = MemoryPayload::Copy({})});
  }
  EXPECT_TRUE(ServeUntil([&] { return cancelled_count == 3; }));
}

TEST_F(ClientTest, VerifiesEveryLargeReadAndMayCloseMeanwhile) {
  constexpr size_t kReadCount = 20;  // More than there are verifier threads.
  auto client = Connect().value();
  const PayloadRef payload = MemoryPayload::Copy(MakeBytes(3 << 20, 1));
  const uint64_t checksum = ComputeChecksum(payload->GetResidentBytes());
  std::atomic<size_t> verified_count = 0;
  std::atomic<size_t> corrupt_count = 0;
  std::atomic<size_t> result_count = 0;
  const auto start_reads = [&] {
    for (size_t index = 0; index < kReadCount; ++index) {
      client->ReadAsync(MakeSpec(*client), {}, [&](const Result<ReadResult>& read) {
        verified_count += read && ComputeChecksum(read->flows.at(0).bytes) == checksum;
        corrupt_count += !read && read.error().code == ErrorCode::kDataLoss;
        ++result_count;
      });
    }
    EXPECT_TRUE(ServeUntil([&] { return requests_.size() == kReadCount; }));
    for (const auto& [handle, request] : std::exchange(requests_, {})) {
      server_->SendReply(
          handle, FlowData{Status::kComplete, {{0, checksum + handle.request_id % 2, payload}}});
    }
  };
  start_reads();
  // Each corrupt read is repeated once.
  EXPECT_TRUE(ServeUntil([&] { return requests_.size() == kReadCount / 2; }));
  for (const auto& [handle, request] : std::exchange(requests_, {})) {
    EXPECT_TRUE(std::get<ReadRequest>(request).verify_storage);
    server_->SendReply(handle, FlowData{Status::kComplete, {{0, checksum + 1, payload}}});
  }
  EXPECT_TRUE(ServeUntil([&] { return result_count == kReadCount; }));
  EXPECT_EQ(verified_count, kReadCount / 2);
  EXPECT_EQ(corrupt_count, kReadCount / 2);

  start_reads();
  EXPECT_TRUE(ServeUntil([&] { return result_count > kReadCount; }));
  client.reset();
  EXPECT_EQ(result_count, 2 * kReadCount);
}

TEST_F(ClientTest, RepliesStayIntactWhileTheExecutorWritesReads) {
  constexpr size_t kReadCount = 20;
  constexpr FlowId kFlowCount = 200;
  ThreadedExecutor executor([] {});
  server_.reset();
  server_options_.executor = &executor;
  server_options_.always_use_executor = true;
  StartServer();
  auto client = Connect().value();
  FlowData data{Status::kComplete};
  for (FlowId id = 0; id < kFlowCount; ++id) {
    const PayloadRef payload = MemoryPayload::Copy(MakeBytes(id * 100, id));
    data.flows.push_back({id, ComputeChecksum(payload->GetResidentBytes()), payload});
  }
  std::atomic<size_t> verified_count = 0;
  const auto start_reads = [&] {
    for (size_t index = 0; index < kReadCount; ++index) {
      client->ReadAsync(MakeSpec(*client), {}, [&](const Result<ReadResult>& read) {
        verified_count += read && read->flows.size() == kFlowCount;
      });
    }
    EXPECT_TRUE(ServeUntil([&] { return requests_.size() == kReadCount; }));
  };
  // Replies keep coming while jobs run.
  size_t job_count = 0;
  start_reads();
  ASSERT_TRUE(ServeUntil([&] {
    job_count += executor.RunCompletions();
    if (!requests_.empty()) {
      server_->SendReply(requests_.back().first, data);
      requests_.pop_back();
    }
    return verified_count == kReadCount;
  }));
  EXPECT_GT(job_count, 0);

  // A job can outlive the server.
  start_reads();
  for (const auto& [handle, request] : requests_) server_->SendReply(handle, data);
  server_->Flush();
  server_.reset();
  executor.RunCompletions();
  client.reset();
}

TEST_F(ClientTest, RepliesDoNotWaitForAReadFromAStalledDisk) {
  struct StalledExecutor final : Executor {
    void Submit(IoLane /*lane*/, Job /*job*/) override { has_job = true; }
    void StartTimer(Duration /*delay*/, std::function<void()> /*callback*/) override {}
    bool has_job = false;
  } executor;
  server_options_.executor = &executor;
  server_options_.always_use_executor = true;
  server_.reset();
  StartServer();
  std::atomic<bool> has_status = false;
  const auto client = Connect().value();
  client->ReadAsync(MakeSpec(*client), {}, nullptr);
  client->GetStatusAsync(MakeSpec(*client), [&](const Result<StatusUpdate>& update) {
    has_status = update.has_value();
  });
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  server_->SendReply(requests_[0].first, FlowData{});
  ASSERT_TRUE(ServeUntil([&] { return executor.has_job; }));
  server_->SendReply(requests_[1].first, StatusUpdate{});
  EXPECT_TRUE(ServeUntil([&] { return has_status.load(); }));
}

TEST_F(ClientTest, CallbacksMayNotBlockAndMayDestroyTheClient) {
  auto client = Connect().value();
  const CoflowSpec spec = MakeSpec(*client);
  auto unfinished = client->Send(spec, 0, FlowSource::Copy({}));
  std::atomic<bool> is_destroyed = false;
  client->GetStatusAsync(spec, [&](const Result<StatusUpdate>&) {
    EXPECT_TRUE(HasError(client->Wait(spec), ErrorCode::kInvalidArgument, "blocking"));
    client.reset();
    EXPECT_EQ(unfinished.wait_for(0s), std::future_status::ready);
    is_destroyed = true;
  });
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  server_->SendReply(requests_[1].first, StatusUpdate{});
  ASSERT_TRUE(ServeUntil([&] { return is_destroyed && disconnect_count_ == 1; }));
  EXPECT_TRUE(HasError(unfinished.get(), ErrorCode::kUnavailable));
}

TEST_F(ClientTest, AStandbysCallbackMayDestroyTheClientAndOverlapsNoOther) {
  auto event_loop = CreateEventLoop().value();
  auto client = Connect({event_loop}).value();
  const auto other_client = Connect({event_loop}).value();
  std::promise<void> release;
  event_loop->GetDispatcher()->Post([released = release.get_future().share()] { released.wait(); });
  event_loop.reset();
  std::vector<std::string> calls;  // Callbacks share it without a lock.
  std::atomic<bool> is_finished = false;
  const CoflowSpec spec = MakeSpec(*client, 20ms);
  std::atomic<bool> is_submitted = false;
  client->Watch(spec, [&](const Result<StatusUpdate>& update) {
    if (!update) return calls.push_back(update.error().message);
    EXPECT_TRUE(WaitUntil([&] { return is_submitted.load(); }));
    EXPECT_TRUE(HasError(client->Wait(spec), ErrorCode::kInvalidArgument, "blocking"));
    other_client->SendAsync(spec, 0, FlowSource(), 0, [&](const Result<>&) {
      calls.emplace_back("other");
      is_finished = true;
    });
    release.set_value();
    client.reset();
    calls.emplace_back("returned");
  });
  is_submitted = true;
  ASSERT_TRUE(WaitUntil([&] { return is_finished.load(); }));
  EXPECT_EQ(calls, (std::vector<std::string>{"the client was destroyed", "returned", "other"}));
}

// The blocked callback stands for one whose thread waits for a CPU.
TEST_F(ClientTest, AConcurrentNoticeOfAWatchDoesNotWaitForARunningCallback) {
  std::atomic<bool> is_blocked = false;
  std::atomic<int> notice_count = 0;
  const auto client = Connect().value();
  client->AllowConcurrentNotices();
  client->RunAt(Clock::now(), [&] {
    is_blocked = true;
    EXPECT_TRUE(WaitUntil([&] { return notice_count > 0; }));
    is_blocked = false;
  });
  ASSERT_TRUE(WaitUntil([&] { return is_blocked.load(); }));
  client->Watch(MakeSpec(*client, 20ms), [&](const Result<StatusUpdate>& update) {
    if (update && update->at_risk) ++notice_count;
  });
  ASSERT_TRUE(WaitUntil([&] { return !is_blocked; }));
  std::promise<void> is_idle;
  client->RunAt(Clock::now() + 20ms, [&] { is_idle.set_value(); });
  is_idle.get_future().wait();
  EXPECT_EQ(notice_count, 1);
}

TEST_F(ClientTest, AConcurrentNoticeMayDestroyTheClient) {
  auto event_loop = CreateEventLoop().value();
  auto client = Connect({event_loop}).value();
  client->AllowConcurrentNotices();
  std::promise<void> release;
  event_loop->GetDispatcher()->Post([released = release.get_future().share()] { released.wait(); });
  std::vector<std::string> calls;
  std::atomic<bool> is_submitted = false;
  std::atomic<bool> is_finished = false;
  client->Watch(MakeSpec(*client, 20ms), [&](const Result<StatusUpdate>& update) {
    if (!update) return calls.push_back(update.error().message);
    EXPECT_TRUE(WaitUntil([&] { return is_submitted.load(); }));
    release.set_value();
    client.reset();
    calls.emplace_back("returned");
    is_finished = true;
  });
  is_submitted = true;
  ASSERT_TRUE(WaitUntil([&] { return is_finished.load(); }));
  EXPECT_EQ(calls, (std::vector<std::string>{"the client was destroyed", "returned"}));
}

TEST_F(ClientTest, RequestsOfADepartedClientStillArrive) {
  auto client = Connect().value();
  const FlowSource source = FlowSource::Copy(MakeBytes(10'000, 1));
  for (FlowId flow = 0; flow < 10; ++flow)
    client->SendAsync(MakeSpec(*client), flow, source, 0, nullptr);
  client.reset();
  ASSERT_TRUE(ServeUntil([&] { return disconnect_count_ == 1; }));
  EXPECT_EQ(requests_.size(), 10);
}

TEST_F(ClientTest, ThreadsAndClientsShareOneEventLoop) {
  constexpr size_t kClientCount = 8;
  constexpr size_t kFlowCount = 500;
  const auto event_loop = CreateEventLoop().value();
  std::atomic<size_t> success_count = 0;
  std::vector<std::unique_ptr<Client>> clients(kClientCount);
  for (auto& client : clients) client = Connect({event_loop}).value();
  std::vector<std::jthread> threads(4);
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = 0; index < kClientCount * kFlowCount / 4; ++index) {
        Client& client = *clients[index % kClientCount];
        client.SendAsync(MakeSpec(client), index, FlowSource::Copy(MakeBytes(index * 9, index)), 0,
                         [&](const Result<>& result) { success_count += result.has_value(); });
      }
    });
  }
  EXPECT_TRUE(ServeUntil([&] {
    for (const auto& [handle, request] : std::exchange(requests_, {})) {
      const auto& send = std::get<SendRequest>(request);
      EXPECT_EQ(ComputeChecksum(send.payload->GetResidentBytes()), send.checksum);
      server_->SendReply(handle, Done{});
    }
    return success_count == kClientCount * kFlowCount;
  }));
}

TEST_F(ClientTest, TheDaemonEnforcesItsLimitsAndRecovers) {
  server_.reset();
  server_options_.max_connection_count = 2;
  server_options_.max_payload_descriptor_count = 1;
  server_options_.max_request_count = 2;
  StartServer();
  const auto client = Connect().value();
  EXPECT_TRUE(HasError(Connect(), ErrorCode::kResourceExhausted, "connections"));

  const CoflowSpec spec = MakeSpec(*client);
  const FlowSource large = FlowSource::Copy(MakeBytes(2 << 20, 1));
  client->SendAsync(spec, 0, large, 0, nullptr);
  EXPECT_TRUE(HasError(ServeUntilReady(client->Send(spec, 1, large)), ErrorCode::kResourceExhausted,
                       "files"));
  client->Watch(spec, nullptr);
  EXPECT_TRUE(HasError(ServeUntilReady(client->Send(spec, 2, FlowSource::Copy({}))),
                       ErrorCode::kResourceExhausted, "unanswered"));

  ASSERT_EQ(requests_.size(), 2);
  server_->SendReply(requests_[1].first, StatusUpdate{.status = Status::kComplete});
  requests_.clear();
  client->SendAsync(spec, 3, large, 0, nullptr);
  EXPECT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
}

TEST_F(ClientTest, AMalformedFrameClosesOnlyItsConnection) {
  const auto client = Connect().value();
  const ipc::Descriptor socket = ipc::ConnectSocket(socket_path_, 1s).value();
  const auto garbage = MakeBytes(1000, 1);
  ipc::FrameWriter writer;
  ipc::WriteClientHello(writer);
  writer.BeginFrame(ipc::FrameType::kRequest).PutRaw(garbage);
  writer.EndFrame();
  ASSERT_TRUE(IsOk(writer.Flush(socket.Get())));
  ASSERT_TRUE(ServeUntil([&] { return disconnect_count_ == 1; }));
  client->Watch(MakeSpec(*client), nullptr);
  EXPECT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
}

TEST_F(ClientTest, RenewsAServiceWithTheNewerAccessListOnceForEachIncarnation) {
  const auto client = Connect().value();
  auto served = std::async(
      std::launch::async, [&] { return client->Serve("test", [](const Request& /*request*/) {}); });
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  const AccessList list{Clock::now() + 1s, {7, 9}};
  server_->SendReply(requests_[0].first, list);
  server_->SendReply(requests_[0].first, Done{});
  ASSERT_TRUE(ServeUntilReady(std::move(served)));
  for (const std::optional<AccessList>& expected : {std::optional(list), {list}, {}}) {
    requests_.clear();
    if (!expected) --server_options_.boot_id;  // The same daemon has closed the connection.
    server_.reset();
    StartServer();
    ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
    EXPECT_EQ(std::get<ServeRequest>(requests_[0].second).newer_access_list, expected);
  }
}

TEST_F(ClientTest, ListHostsFailsInACallback) {
  const auto client = Connect().value();
  std::promise<Result<std::vector<HostInfo>>> hosts;
  client->RunAt(Clock::now(), [&] { hosts.set_value(client->ListHosts()); });
  EXPECT_TRUE(HasError(hosts.get_future().get(), ErrorCode::kInvalidArgument, "callback"));
}

TEST_F(ClientTest, ResultsWaitForABatchOnlyEarlyInTheirGather) {
  server_options_.result_interval = 1h;
  server_.reset();
  StartServer();
  const auto client = Connect().value();
  const auto start_gather = [&](Duration timeout) {
    client->GatherAsync(
        {.service = "test", .timeout = timeout, .shards = std::vector<std::vector<HostId>>(9, {3})},
        nullptr, nullptr);
    EXPECT_TRUE(ServeUntil([&] { return !requests_.empty(); }));
    return std::exchange(requests_, {}).front().first;
  };
  uint32_t shard_index = 0;
  const auto is_held = [&](RequestHandle gather, size_t size, std::optional<GatherUpdate> update) {
    const PayloadRef payload = MemoryPayload::Copy(MakeBytes(size, 1));
    server_->SendReply(gather, GatherProgress{{{.shard_index = shard_index++, .result = payload}},
                                              std::move(update)});
    const bool has_timeout = server_->Flush() != kNever;
    EXPECT_EQ(server_->HasUnwrittenReplies(), has_timeout);
    return has_timeout;
  };
  const RequestHandle gather = start_gather(60s);
  is_held(gather, 10, GatherUpdate{.status = Status::kAdmitted});
  EXPECT_FALSE(is_held(gather, 66'000, {}));
  EXPECT_TRUE(is_held(gather, 10, {}));
  EXPECT_TRUE(is_held(gather, 60'000, {}));
  EXPECT_FALSE(is_held(gather, 6'000, {}));
  EXPECT_TRUE(is_held(gather, 10, {}));
  EXPECT_FALSE(is_held(gather, 10, GatherUpdate{.status = Status::kDemoted}));

  is_held(start_gather(200ms), 10, {});
  EXPECT_TRUE(ServeUntil([&] { return !server_->HasUnwrittenReplies(); }));
}

// K1804
TEST_F(ClientTest, GathersThatTheDaemonHasNoRoomForAreNeverSent) {
  constexpr size_t kGatherCount = 3000;
  const auto client = Connect().value();
  std::atomic<size_t> ended_count = 0;
  for (size_t count = 0; count < kGatherCount; ++count) {
    client->GatherAsync({.service = "test", .timeout = 200ms, .shards = {{3}}}, nullptr,
                        [&](const Result<GatherUpdate>& update) {
                          ended_count += IsTerminal(update.value().status);
                        });
  }
  ASSERT_TRUE(WaitUntil([&] { return ended_count == kGatherCount; }));
  client->GatherAsync({.service = "last", .timeout = 60s, .shards = {{3}}}, nullptr, nullptr);
  ASSERT_TRUE(ServeUntil([&] {
    return !requests_.empty() && std::get<GatherRequest>(requests_.back().second).service == "last";
  }));
  EXPECT_LE(requests_.size(), kGatherCount / 4);
}

TEST_F(ClientTest, BurstOfGathersArrivesInOrderAlsoAfterARestart) {
  constexpr CoflowId kGatherCount = 2000;
  const auto client = Connect().value();
  std::vector<GatherHandle> handles;
  for (CoflowId id = 0; id <= kGatherCount; ++id) {
    handles.push_back(client->GatherAsync(
        {.service = "test", .timeout = 60s, .shards = {{3}}, .id = id}, nullptr, nullptr));
  }
  handles.back().Cancel();
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(ServeUntil([&] { return requests_.size() >= kGatherCount; }));
    for (CoflowId id = 0; id < kGatherCount; ++id)
      ASSERT_EQ(std::get<GatherRequest>(requests_[id].second).id, id);
    requests_.clear();
    server_->AnnounceRestart();
    server_.reset();
    StartServer();
  }
}

// K2222
TEST_F(ClientTest, WaitInTheClientCountsAsRequestDelay) {
  constexpr size_t kGatherCount = 3 * GatherQueue::kWindowSize;
  const auto client = Connect().value();
  std::promise<ReplyTiming> timing;
  for (size_t count = 0; count < kGatherCount; ++count) {
    client->GatherAsync(
        {.service = "test", .timeout = 60s, .shards = {{3}}},
        [&](const Reply& reply) { timing.set_value(reply.GetTiming()); }, nullptr);
  }
  std::this_thread::sleep_for(50ms);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == kGatherCount; }));
  ShardResult result{.result = tl::unexpected(Error{ErrorCode::kInternal, "failed"})};
  result.timing.attempt_count = 1;
  server_->SendReply(requests_.back().first, GatherProgress{{result}});
  EXPECT_GE(ServeUntilReady(timing.get_future()).request_delay, 50ms);
}

class ClientChannelTest : public ClientTest {
 protected:
  void StartService() {
    client_ = Connect().value();
    client_->ServeAsync(
        "test", [](const Request& request) { request.Reply(std::string(1000, 'x')); }, {}, nullptr);
    AcceptService();
  }
  void AcceptService() {
    ASSERT_TRUE(ServeUntil([&] { return !requests_.empty(); }));
    service_ = std::exchange(requests_, {}).front().first;
    server_->SendReply(service_, Done{});
  }
  void SendCall() {
    server_->SendReply(service_, ServiceCall{.call_id = ++last_call_id_,
                                             .deadline = Clock::now() + 1h,
                                             .payload = payload_});
  }
  void RunCalls(int count) {
    for (int index = 0; index < count; ++index) {
      SendCall();
      ASSERT_TRUE(ServeUntil([&] { return !requests_.empty(); }));
      ASSERT_EQ(std::get<AnswerRequest>(requests_[0].second).call_id, last_call_id_);
      requests_.clear();
    }
  }

  std::unique_ptr<Client> client_;
  RequestHandle service_;
  uint64_t last_call_id_ = 0;
  PayloadRef payload_ = EncodeRequests({.shards = {{3}}}, {}).value()[0];
};

TEST_F(ClientChannelTest, CallsOfABusyServiceBypassTheSocketAlsoAfterARestart) {
  StartService();
  for (int round = 0; round < 2; ++round) {
    RunCalls(30);
    socket_event_count_ = 0;
    RunCalls(30);
    EXPECT_EQ(socket_event_count_, 0);
    server_.reset();
    StartServer();
    AcceptService();
  }
}

TEST_F(ClientChannelTest, ClientKeepsItsSocketAtTheLimitOfChannels) {
  server_options_.max_channel_count = 0;
  server_.reset();
  StartServer();
  StartService();
  RunCalls(60);
  EXPECT_GE(socket_event_count_, 60);
}

TEST_F(ClientChannelTest, DeferredEventIsReportedAgain) {
  StartService();
  RunCalls(30);
  SendCall();
  server_->Flush();
  epoll_event event{};
  ASSERT_EQ(epoll_wait(epoll_.Get(), &event, 1, 60'000), 1);
  server_->DeferEvent(event.data.u64);
  EXPECT_TRUE(ServeUntil([&] { return !requests_.empty(); }));
}

TEST_F(ClientChannelTest, AnswersAreReadAfterAPauseForUnreadReplies) {
  server_options_.pause_bytes = 0;
  server_.reset();
  StartServer();
  StartService();
  RunCalls(30);
  payload_ = EncodeRequests({.request = std::string(60'000, 'x'), .shards = {{3}}}, {}).value()[0];
  for (int index = 0; index < 100; ++index) SendCall();
  EXPECT_TRUE(ServeUntil([&] { return requests_.size() == 100; }));
}

TEST_F(ClientTest, AnyExceptionOfAHandlerFailsItsRequest) {
  const auto client = Connect().value();
  client->ServeAsync(
      "test", [](const Request& /*request*/) { throw Error{}; }, {}, nullptr);
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 1; }));
  const auto payloads = EncodeRequests({.shards = {{3}}}, {}).value();
  server_->SendReply(requests_[0].first, Done{});
  server_->SendReply(
      requests_[0].first,
      ServiceCall{.call_id = 1, .deadline = Clock::now() + 1h, .payload = payloads[0]});
  ASSERT_TRUE(ServeUntil([&] { return requests_.size() == 2; }));
  EXPECT_TRUE(HasError(std::get<AnswerRequest>(requests_[1].second).result, ErrorCode::kInternal,
                       "exception"));
}

}  // namespace
}  // namespace coflow
