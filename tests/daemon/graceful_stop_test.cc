// Planned stops of services, daemons and embedded nodes.
#include <thread>

#include "daemon/gather_fixture.h"

namespace coflow {
namespace {

class GracefulStopTest : public GatherApiTest {
 protected:
  // Returns once the node of `host` has ended.
  void StopNode(HostId host) { cluster_ ? cluster_->StopHost(host) : clients_[host].reset(); }

  void RestartNode(HostId host) {
    if (cluster_) return StartHost(host);
    clients_[host] = Client::StartEmbedded(GetEmbeddedOptions(host)).value();
  }

  // Waits until `host` refuses the calls of `service`, whose handler must answer at once.
  void WaitUntilRefused(HostId host, const std::string& service) {
    EXPECT_TRUE(WaitUntil([&] {
      const GatherOptions options{.service = service, .timeout = 1s, .shards = {{host}}};
      return GetClient(0).Gather(options, nullptr).value().miss_reason == MissReason::kShardFailed;
    }));
  }
};

INSTANTIATE_TEST_SUITE_P(, GracefulStopTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Embedded" : "Daemon";
});

TEST_P(GracefulStopTest, StopServingWaitsForTheAnswerAndDeliversIt) {
  RequestCollector collector(GetClient(1), "test");
  GatherLog log(GetClient(0), MakeGather({{1}}));
  const Request request = collector.WaitForRequest();
  auto stopped = std::async(std::launch::async, [&] { GetClient(1).StopServing("test", 50s); });
  EXPECT_EQ(stopped.wait_for(50ms), std::future_status::timeout);
  EXPECT_FALSE(request.IsCancelled());
  request.Reply("reply");
  stopped.get();
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GracefulStopTest, StopServingCancelsWhatOutlastsItsTimeout) {
  RequestCollector collector(GetClient(1), "test");
  GatherLog log(GetClient(0), MakeGather({{1}}));
  collector.WaitForRequest();
  GetClient(1).StopServing("test", 10ms);
  EXPECT_TRUE(collector.WaitForCancellation());
  EXPECT_EQ(log.WaitForEnd().value().miss_reason, MissReason::kShardFailed);
  Serve(1, EchoRequest);
  EXPECT_EQ(GetClient(0).Gather(MakeGather({{1}}), nullptr).value().status, Status::kComplete);
}

TEST_P(GracefulStopTest, ADestroyedClientDeliversItsLargestReply) {
  // The embedded node stops with its client.
  RequestCollector collector(GetClient(1), "test");
  GatherLog log(GetClient(0), MakeGather({{1}}));
  const Request request = collector.WaitForRequest();
  const Buffer expected = MakeBytes(kMaxReplyBytes, 1);
  const std::jthread destroyer([&] { clients_[1].reset(); });
  request.Reply(expected);
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
  EXPECT_TRUE(log.replies.at(0).payload.GetText() == expected.GetText());
}

TEST_P(GracefulStopTest, AStoppingNodeFinishesARunningCallAndItsNestedGather) {
  const auto job = Client::Connect(GetSocketPath(1)).value();
  RequestCollector collector(*job, "test");
  ASSERT_TRUE(IsOk(job->Serve("probe", EchoRequest)));
  Serve(2, EchoRequest);
  GatherLog log(GetClient(0), MakeGather({{1}}));
  const Request request = collector.WaitForRequest();
  const std::jthread stopper([&] { StopNode(1); });
  WaitUntilRefused(1, "probe");

  GatherLog diverted(GetClient(0), MakeGather({{1, 2}}));
  EXPECT_EQ(diverted.WaitForEnd().value().status, Status::kComplete);
  EXPECT_EQ(diverted.replies.at(0).host, 2);
  GatherLog nested(*job, {.service = "test", .shards = {{2}}, .parent = &request});
  EXPECT_EQ(nested.WaitForEnd().value().status, Status::kComplete);
  request.Reply(MakeBytes(1 << 20, 1));
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GracefulStopTest, RunningGathersFinishAndNewOnesWaitForTheRestartedNode) {
  const auto job = Client::Connect(GetSocketPath(1)).value();
  ASSERT_TRUE(IsOk(job->Serve("probe", EchoRequest)));
  RequestCollector collector(GetClient(2), "test");
  GatherLog running(*job, MakeGather({{2}}));
  const Request request = collector.WaitForRequest();
  std::jthread stopper([&] { StopNode(1); });
  WaitUntilRefused(1, "probe");

  // It would end before the running gather, so it does not prolong the stop.
  GatherLog shorter(*job, MakeGather({{2}}, kGatherTimeout / 2));
  GatherLog during_stop(*job, MakeGather({{2}}));
  collector.WaitForRequest(1).Reply("reply");
  EXPECT_EQ(shorter.WaitForEnd().value().status, Status::kComplete);
  request.Reply("reply");
  EXPECT_EQ(running.WaitForEnd().value().status, Status::kComplete);
  stopper.join();
  EXPECT_EQ(job->Gather(MakeGather({{2}}, 20ms), nullptr).value().status, Status::kMissed);
  GatherLog after_stop(*job, MakeGather({{2}}));
  EXPECT_EQ(collector.GetRequestCount(), 2);

  RestartNode(1);
  for (const size_t index : {2, 3}) collector.WaitForRequest(index).Reply("reply");
  EXPECT_EQ(during_stop.WaitForEnd().value().status, Status::kComplete);
  EXPECT_EQ(after_stop.WaitForEnd().value().status, Status::kComplete);
}

TEST_P(GracefulStopTest, ADrainingHostRefusesCallsAndStillLeadsGathers) {
  for (const HostId host : {1, 2}) Serve(host, EchoRequest);
  ASSERT_TRUE(IsOk(ExecuteAdmin(1, AdminCommand::kDrain)));
  GatherLog log(GetClient(1), MakeGather({{1, 2}}));
  EXPECT_EQ(log.WaitForEnd().value().status, Status::kComplete);
  EXPECT_EQ(log.replies.at(0).host, 2);
  ASSERT_TRUE(IsOk(ExecuteAdmin(1, AdminCommand::kUndrain)));
  EXPECT_EQ(GetClient(0).Gather(MakeGather({{1}}), nullptr).value().status, Status::kComplete);
}

}  // namespace
}  // namespace coflow
