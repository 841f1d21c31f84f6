// Gathers through real daemons and through embedded nodes.
#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "daemon/gather_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(, GatherApiTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Embedded" : "Daemon";
});

// The blocked callback stands for one whose thread waits for a CPU.
TEST_P(GatherApiTest, AConcurrentNoticeDoesNotWaitForAReplyCallback) {
  Serve(1, EchoRequest);
  const RequestCollector collector(GetClient(2), "test");
  GetClient(0).AllowConcurrentNotices();
  std::atomic<bool> has_notice = false;
  std::atomic<bool> has_ended = false;
  std::vector<GatherUpdate> updates;
  GetClient(0).GatherAsync(
      MakeGather({{1}, {2}}, 3s),
      [&](const Reply&) { EXPECT_TRUE(WaitUntil([&] { return has_notice.load(); })); },
      [&](const Result<GatherUpdate>& update) {
        updates.push_back(update.value());
        has_notice = has_notice || update->at_risk || update->status >= Status::kDemoted;
        has_ended = IsTerminal(update->status);
      });
  ASSERT_TRUE(WaitUntil([&] { return has_ended.load(); }));
  EXPECT_TRUE(std::ranges::is_sorted(updates, {}, &GatherUpdate::status));
  EXPECT_EQ(updates.back().status, Status::kMissed);
  EXPECT_EQ(updates.back().reply_count, 1);
}

TEST_P(GatherApiTest, DeliversEachShardsReplyOnce) {
  for (HostId host = 0; host < 3; ++host) Serve(host, EchoRequest);
  GatherOptions options{.service = "test", .timeout = kGatherTimeout};
  for (const size_t size : {0UL, 1UL, 1400UL, 20'000UL, 300'000UL, kMaxRequestBytes}) {
    options.shards.push_back({static_cast<HostId>(options.shards.size() % 3)});
    options.shard_requests.emplace_back(MakeBytes(size, size));
  }
  GatherLog log(GetClient(0), options);
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
  ASSERT_EQ(log.replies.size(), options.shards.size());
  std::ranges::sort(log.replies, {}, &Reply::shard_index);
  for (size_t index = 0; index < log.replies.size(); ++index) {
    EXPECT_EQ(log.replies[index].host, index % 3);
    EXPECT_TRUE(log.replies[index].payload.GetText() == options.shard_requests[index].GetText());
  }
}

TEST_P(GatherApiTest, AnotherThreadRepliesLaterWithTheLargestReply) {
  RequestCollector collector(GetClient(1), "test");
  GatherOptions options = MakeGather({{1}});
  options.id = 77;
  GatherLog log(GetClient(0), options);
  const Request request = collector.WaitForRequest();
  EXPECT_EQ(request.GetPayload().GetText(), "query");
  EXPECT_EQ(request.GetCoflowId(), 77);
  EXPECT_EQ(request.GetCallerHost(), 0);
  EXPECT_EQ(request.GetCallerUid(), geteuid());
  const Buffer expected = MakeBytes(kMaxReplyBytes, 1);
  request.Reply(expected);
  request.Reply("ignored");
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
  EXPECT_TRUE(log.replies.at(0).payload.GetText() == expected.GetText());
}

TEST_P(GatherApiTest, EveryKindOfHandlerFailureIsTheShardsResult) {
  Serve(1, [](const Request& request) {
    const uint32_t index = request.GetShardIndex();
    if (index == 0) request.Reply("reply");
    if (index == 1) request.Fail({ErrorCode::kNotFound, std::string(10'000, 'x')});
    if (index == 2) throw std::runtime_error("exception text");
    if (index == 3) request.Reply(std::string(kMaxReplyBytes + 1, 'x'));
  });
  GatherLog log(GetClient(0), MakeGather({{1}, {1}, {1}, {1}, {1}}));
  EXPECT_EQ(log.WaitForEnd().value().miss_reason, MissReason::kShardFailed);
  EXPECT_THAT(log.WaitForEnd()->absent_shards, ElementsAre(1, 2, 3, 4));
  ASSERT_EQ(log.replies.size(), 5);
  std::ranges::sort(log.replies, {}, &Reply::shard_index);
  const auto get_error = [&](size_t index) { return log.replies[index].error.value_or(Error{}); };
  EXPECT_EQ(get_error(1).code, ErrorCode::kNotFound);
  EXPECT_THAT(get_error(2).message, HasSubstr("exception text"));
  EXPECT_THAT(get_error(3).message, HasSubstr("size of a reply"));
  EXPECT_THAT(get_error(4).message, HasSubstr("without an answer"));
}

TEST_P(GatherApiTest, StopsAtTheMinimumReplyCountAndCancelsTheRest) {
  RequestCollector fast(GetClient(1), "test");
  RequestCollector slow(GetClient(2), "test");
  GatherOptions options = MakeGather({{2}, {1}});
  options.min_reply_count = 1;
  GatherLog log(GetClient(0), options);
  const Request slow_request = slow.WaitForRequest();
  fast.WaitForRequest().Reply("reply");
  EXPECT_EQ(log.WaitForEnd().value().miss_reason, MissReason::kEnoughReplies);
  EXPECT_THAT(log.WaitForEnd()->absent_shards, ElementsAre(0));
  EXPECT_TRUE(slow.WaitForCancellation());
  EXPECT_TRUE(slow_request.IsCancelled());
}

TEST_P(GatherApiTest, ANestedGatherInheritsTheDeadlineAndTheCancellation) {
  RequestCollector leaf(GetClient(2), "leaf");
  Serve(1, [&client = GetClient(1)](const Request& request) {
    client.Gather({.service = "leaf", .shards = {{2}}, .parent = &request},
                  [&](const Reply& reply) { request.Reply(reply.payload); });
  });
  GatherLog answered(GetClient(0), MakeGather({{1}}));
  leaf.WaitForRequest().Reply("leaf reply");
  EXPECT_LT(leaf.WaitForRequest().GetDeadline(), answered.WaitForEnd().value().deadline);
  EXPECT_EQ(answered.replies.at(0).payload.GetText(), "leaf reply");

  GatherLog cancelled(GetClient(0), MakeGather({{1}}));
  const Request request = leaf.WaitForRequest(1);
  cancelled.handle.Cancel();
  EXPECT_EQ(cancelled.WaitForEnd().value().miss_reason, MissReason::kCancelled);
  EXPECT_TRUE(leaf.WaitForCancellation());
  EXPECT_LT(Clock::now(), request.GetDeadline());
}

TEST_P(GatherApiTest, ANestedGatherIsDemotedWithItsRoot) {
  RequestCollector middle(GetClient(1), "test");
  RequestCollector sibling(GetClient(2), "test");
  RequestCollector leaf(GetClient(2), "leaf");
  GatherLog root(GetClient(0), MakeGather({{1}, {2}}));
  const Request parent = middle.WaitForRequest();
  const auto is_demoted = std::make_shared<std::atomic<bool>>(false);
  GetClient(1).GatherAsync({.service = "leaf", .shards = {{2}}, .parent = &parent}, nullptr,
                           [is_demoted](const Result<GatherUpdate>& update) {
                             if (update && update->status == Status::kDemoted && !update->at_risk)
                               *is_demoted = true;
                           });
  const Request leaf_request = leaf.WaitForRequest();
  sibling.WaitForRequest().Fail({ErrorCode::kInvalidArgument, "bad query"});
  EXPECT_TRUE(WaitUntil([&] { return is_demoted->load(); }));
  // The lead's own timer would demote it only in the last 100 ms.
  EXPECT_LT(Clock::now() + 200ms, leaf_request.GetDeadline());
  parent.Reply("partial");
  EXPECT_EQ(root.WaitForEnd().value().miss_reason, MissReason::kShardFailed);
}

TEST_P(GatherApiTest, ABlockedHandlerStopsNeitherItsClientNorItsNode) {
  std::promise<void> entered;
  std::promise<void> released;
  Serve(
      0,
      [&](const Request& request) {
        entered.set_value();
        released.get_future().wait();
        request.Reply("late");
      },
      "blocking");
  Serve(0, EchoRequest);
  const RequestCollector silent(GetClient(1), "test");
  GatherLog blocked(GetClient(1),
                    {.service = "blocking", .timeout = kGatherTimeout, .shards = {{0}}});
  entered.get_future().wait();

  const auto other_client = Client::Connect(GetSocketPath(0)).value();
  EXPECT_EQ(other_client->Gather(MakeGather({{0}}), nullptr).value().status, Status::kComplete);
  EXPECT_EQ(GetClient(0).Gather(MakeGather({{1}}, 50ms), nullptr).value().miss_reason,
            MissReason::kDeadline);
  released.set_value();
  EXPECT_EQ(blocked.WaitForEnd().value().status, Status::kComplete);
  GetClient(0).StopServing("blocking");
}

TEST_P(GatherApiTest, ABlockedHandlerHoldsBackNoEarlierAnswerOfItsBatch) {
  constexpr int kShardCount = 16;
  constexpr int kAnswerCount = 3;
  const auto call_count = std::make_shared<std::atomic<int>>(0);
  const auto reply_count = std::make_shared<std::atomic<int>>(0);
  Serve(1, [call_count, reply_count](const Request& request) {
    if (const int index = (*call_count)++; index % kShardCount == kAnswerCount) {
      EXPECT_TRUE(WaitUntil([&] { return *reply_count == index; }));
    }
    request.Reply("reply");
  });
  // The node delivers calls ahead only once it knows that they are short.
  for (int round = 0; round < 3; ++round) {
    std::promise<Status> ended;
    std::future<Status> future = ended.get_future();
    GetClient(0).GatherAsync(
        MakeGather(std::vector<std::vector<HostId>>(kShardCount, {1})),
        [reply_count](const Reply& /*reply*/) { ++*reply_count; },
        [&](const Result<GatherUpdate>& update) {
          if (!update || IsTerminal(update->status))
            std::promise(std::move(ended)).set_value(update ? update->status : Status::kMissed);
        });
    EXPECT_EQ(future.get(), Status::kComplete);
  }
}

TEST_P(GatherApiTest, ARequestThatIsCancelledInTheQueueNeverReachesTheHandler) {
  std::latch released(1);
  std::atomic<int> run_count = 0;
  Serve(0, [&](const Request& request) {
    ++run_count;
    released.wait();
    request.Reply("reply");
  });
  Serve(0, EchoRequest, "other");
  const GatherOptions other{.service = "other", .timeout = kGatherTimeout, .shards = {{0}}};
  GatherLog cancelled(GetClient(0), MakeGather({{0}, {0}, {0}}));
  EXPECT_TRUE(WaitUntil([&] { return run_count == 1; }));
  cancelled.handle.Cancel();
  cancelled.WaitForEnd();
  EXPECT_TRUE(IsOk(GetClient(0).Gather(other, nullptr)));  // Its call follows the cancellations.
  released.count_down();
  EXPECT_EQ(GetClient(0).Gather(MakeGather({{0}}), nullptr).value().status, Status::kComplete);
  GetClient(0).StopServing("test");
  EXPECT_EQ(run_count, 2);
}

TEST_P(GatherApiTest, RunsThreadCountHandlersAtOnce) {
  std::latch running(4);
  const auto handler = [&](const Request& request) {
    running.arrive_and_wait();
    request.Reply("reply");
  };
  ASSERT_TRUE(IsOk(GetClient(1).Serve("test", handler, {.thread_count = 4})));
  EXPECT_EQ(GetClient(0).Gather(MakeGather({{1}, {1}, {1}, {1}}), nullptr).value().reply_count, 4);
  GetClient(1).StopServing("test");
}

TEST_P(GatherApiTest, IsNotCompleteIfACallbackOutlastsTheDeadline) {
  Serve(1, EchoRequest);
  const auto update = GetClient(0).Gather(
      MakeGather({{1}}, 300ms), [](const Reply& /*reply*/) { std::this_thread::sleep_for(300ms); });
  EXPECT_EQ(update.value().miss_reason, MissReason::kDeadline);
}

TEST_P(GatherApiTest, StartsNoReplyCallbackAfterTheDeadline) {
  Serve(1, EchoRequest);
  constexpr Duration kTimeout = 300ms;
  size_t callback_count = 0;
  const auto update = GetClient(0).Gather(MakeGather({{1}, {1}, {1}}, kTimeout), [&](const Reply&) {
    ++callback_count;
    std::this_thread::sleep_for(kTimeout);
  });
  EXPECT_LE(callback_count, 1);
  EXPECT_EQ(update.value().miss_reason, MissReason::kDeadline);
  EXPECT_EQ(update.value().absent_shards.size(), 3 - callback_count);
}

TEST_P(GatherApiTest, NoMoreRequestsAreUnansweredThanTheStatedConcurrency) {
  RequestCollector collector(GetClient(1), "test", {.concurrency = 2});
  Serve(1, EchoRequest, "other");
  const GatherOptions other{.service = "other", .timeout = kGatherTimeout, .shards = {{1}}};
  GatherLog log(GetClient(0), MakeGather({{1}, {1}, {1}, {1}}));
  for (size_t index = 0; index < 4; ++index) {
    const size_t expected_count = std::min<size_t>(index + 2, 4);
    collector.WaitForRequest(expected_count - 1);
    EXPECT_TRUE(IsOk(GetClient(0).Gather(other, nullptr)));  // A surplus call would precede it.
    EXPECT_EQ(collector.GetRequestCount(), expected_count);
    collector.WaitForRequest(index).Reply("reply");
  }
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GatherApiTest, WithoutAConcurrencyAHandlerThatReturnsFreesItsWorker) {
  RequestCollector collector(GetClient(1), "test");
  GatherLog log(GetClient(0), MakeGather({{1}, {1}, {1}}));
  for (const size_t index : {2, 1, 0}) collector.WaitForRequest(index).Reply("reply");
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GatherApiTest, MetadataAndShardIdsReachHandlersAndNestedGathers) {
  RequestCollector middle(GetClient(1), "test");
  RequestCollector leaf(GetClient(2), "leaf");
  GatherOptions options = MakeGather({{1}});
  options.metadata = {{"traceparent", "root"}, {"tag", "a"}, {"tag", std::string("\0b", 2)}};
  options.shard_ids = {4711};
  GatherLog root(GetClient(0), options);
  const Request parent = middle.WaitForRequest();
  EXPECT_EQ(parent.GetPayload().GetText(), "query");
  EXPECT_EQ(parent.GetMetadata(), options.metadata);
  EXPECT_EQ(parent.GetShardId(), 4711);
  EXPECT_EQ(parent.FindMetadata("tag"), "a");
  EXPECT_EQ(parent.FindMetadata("absent"), std::nullopt);

  GatherLog nested(GetClient(1), {.service = "leaf",
                                  .shards = {{2}, {2}},
                                  .parent = &parent,
                                  .metadata = {{"traceparent", "middle"}}});
  options.metadata.front().second = "middle";
  for (const size_t index : {0, 1}) {
    const Request request = leaf.WaitForRequest(index);
    EXPECT_EQ(request.GetMetadata(), options.metadata);
    EXPECT_EQ(request.GetShardId(), 4711);
    request.Reply("leaf");
  }
  EXPECT_EQ(nested.WaitForEnd().value().status, Status::kComplete);
  parent.Reply("middle");
  EXPECT_EQ(root.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GatherApiTest, RefusesBadArgumentsByName) {
  const auto expect_refusal = [&](std::string_view name, const auto& edit) {
    GatherOptions options = MakeGather({{1}, {2}, {0}});
    edit(options);
    EXPECT_TRUE(HasError(GetClient(0).Gather(options, nullptr), ErrorCode::kInvalidArgument, name));
  };
  expect_refusal("service",
                 [](auto& options) { options.service.resize(kMaxServiceNameBytes + 1); });
  expect_refusal("timeout", [](auto& options) { options.timeout = Duration::max(); });
  expect_refusal("timeout", [](auto& options) { options.timeout = {}; });
  expect_refusal("shards", [](auto& options) { options.shards.clear(); });
  expect_refusal("shards[1]", [](auto& options) { options.shards[1].clear(); });
  expect_refusal("twice", [](auto& options) { options.shards[1] = {2, 2}; });
  expect_refusal("900", [](auto& options) { options.shards[1] = {900}; });
  expect_refusal("min_reply_count", [](auto& options) { options.min_reply_count = 4; });
  expect_refusal("required_reply_count", [](auto& options) { options.required_reply_count = 4; });
  expect_refusal("expected_handler_time",
                 [](auto& options) { options.expected_handler_time = -1ms; });
  expect_refusal("shard_ids", [](auto& options) { options.shard_ids = {1}; });
  expect_refusal("empty key", [](auto& options) { options.metadata = {{"", "value"}}; });
  expect_refusal("metadata", [](auto& options) {
    options.metadata.resize(kMaxMetadataCount + 1, {"key", ""});
  });
  expect_refusal("metadata", [](auto& options) {
    options.metadata = {{"key", std::string(kMaxMetadataBytes, 'x')}};
  });
  expect_refusal("weight", [](auto& options) { options.weight = 0; });
  expect_refusal("request",
                 [](auto& options) { options.request = MakeBytes(kMaxRequestBytes + 1, 1); });
  expect_refusal("must be empty", [](auto& options) { options.shard_requests.resize(3); });
  for (const size_t count : {1, 2}) {
    expect_refusal("shard_requests", [&](auto& options) {
      options.request = {};
      options.shard_requests.resize(count);
    });
  }
  EXPECT_TRUE(
      HasError(GetClient(0).Serve("test", nullptr), ErrorCode::kInvalidArgument, "handler"));
  EXPECT_TRUE(HasError(GetClient(0).Serve("test", EchoRequest, {.thread_count = 0}),
                       ErrorCode::kInvalidArgument, "thread_count"));
  EXPECT_TRUE(
      HasError(GetClient(0).Serve("test", EchoRequest, {.concurrency = kMaxConcurrency + 1}),
               ErrorCode::kInvalidArgument, "concurrency"));
}

TEST_P(GatherApiTest, RequestsAndHandlesOutliveTheirClient) {
  const ClientOptions options{.drain_timeout = 10ms};
  clients_[0].reset();
  clients_[0] = (GetParam() ? Client::StartEmbedded(GetEmbeddedOptions(0), options)
                            : Client::Connect(GetSocketPath(0), options))
                    .value();
  RequestCollector collector(GetClient(0), "test");
  const RequestCollector silent(GetClient(1), "test");
  GatherLog log(GetClient(0), MakeGather({{0}, {1}}));
  const Request request = collector.WaitForRequest();
  clients_[0].reset();
  EXPECT_TRUE(HasError(log.WaitForEnd(), ErrorCode::kUnavailable, "destroyed"));
  EXPECT_TRUE(request.IsCancelled());
  request.Reply("ignored");
  log.handle.Cancel();
  GetClient(1).StopServing("test", 0s);
}

TEST_P(GatherApiTest, AHandlerOrACallbackMayDestroyItsClient) {
  std::latch destroyed(2);
  std::array<std::atomic<Client*>, 2> owned_clients{clients_[0].release(), clients_[1].release()};
  const auto destroy_client = [&](HostId host) {
    delete owned_clients.at(host).exchange(nullptr);
    destroyed.count_down();
  };
  ASSERT_TRUE(IsOk(owned_clients[1].load()->Serve("test", [&](const Request& request) {
    request.Reply("reply");
    destroy_client(1);
  })));
  Serve(2, EchoRequest);
  GatherLog to_destroyed_server(GetClient(2), MakeGather({{1}}));
  Client& caller = *owned_clients[0];
  EXPECT_TRUE(
      HasError(caller.Gather(MakeGather({{2}, {2}}), [&](const Reply&) { destroy_client(0); }),
               ErrorCode::kUnavailable));
  destroyed.wait();
  to_destroyed_server.handle.Cancel();
  to_destroyed_server.WaitForEnd();
}

// Handlers answer at once, after blocking, or from a timer, so the loop changes threads often.
TEST_P(GatherApiTest, ConcurrentCallersGetTheirOwnReplies) {
  for (HostId host = 0; host < 3; ++host) {
    const auto handler = [&client = GetClient(host)](const Request& request) {
      if (request.GetCoflowId() % 3 == 0) {
        return client.RunAt(Clock::now() + 100us, [request] { EchoRequest(request); });
      }
      if (request.GetCoflowId() % 3 == 1) std::this_thread::sleep_for(150us);
      EchoRequest(request);
    };
    ASSERT_TRUE(IsOk(GetClient(host).Serve("test", handler, {.thread_count = 2})));
  }
  std::vector<std::jthread> callers;
  for (size_t caller = 0; caller < 6; ++caller) {
    callers.emplace_back([this, caller] {
      GatherOptions options = MakeGather({{0}, {1}, {2}, {1, 2}});
      for (options.id = caller * 1000; options.id < caller * 1000 + 200; ++options.id) {
        options.request = MakeBytes(options.id % 1000 * 20, options.id);
        const auto update = GetClient(caller % 3).Gather(options, [&](const Reply& reply) {
          EXPECT_TRUE(reply.payload.GetText() == options.request.GetText());
        });
        ASSERT_EQ(update.value().status, Status::kComplete);
      }
    });
  }
}

using GatherFaultTest = ClusterTest;

TEST_F(GatherFaultTest, TheLibraryWarnsAndEndsAGatherWhoseDaemonIsPaused) {
  StartCluster(1);
  const Fault pause{.kind = FaultKind::kPause, .hosts = {0}};
  ASSERT_TRUE(IsOk(cluster_->BeginFault(pause)));
  GatherLog log(GetClient(0), MakeGather({{0}}, 2500ms));
  EXPECT_EQ(log.WaitForEnd().value().miss_reason, MissReason::kDeadline);
  ASSERT_TRUE(IsOk(cluster_->HealFault(pause)));
  ASSERT_EQ(log.updates.size(), 2);
  EXPECT_EQ(log.updates[0].status, Status::kDemoted);
  EXPECT_TRUE(log.updates[0].at_risk);
}

TEST_F(GatherFaultTest, AServiceSurvivesARestartAndAnOldAnswerReachesNoNewCall) {
  StartCluster(2);
  RequestCollector collector(GetClient(1), "test");
  GatherLog lost(GetClient(1), MakeGather({{1}}));
  const Request old_request = collector.WaitForRequest();
  cluster_->KillHost(1);
  EXPECT_EQ(lost.WaitForEnd().value().miss_reason, MissReason::kNodeLost);
  EXPECT_TRUE(collector.WaitForCancellation());
  StartHost(1);
  ASSERT_TRUE(IsOk(GetClient(1).ListCoflows()));  // It follows the renewal on the socket.

  GatherLog log(GetClient(0), MakeGather({{1}}));
  const Request new_request = collector.WaitForRequest(1);
  old_request.Reply("old");
  new_request.Reply("new");
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
  EXPECT_EQ(log.replies.at(0).payload.GetText(), "new");
}

}  // namespace
}  // namespace coflow
