// coflow-grpc between a stock C++ gRPC client and server, on real daemons.
#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "coflow/client.h"
#include "coflow_gather.grpc.pb.h"
#include "grpc_bridge/call_metadata.h"
#include "grpc_bridge/gather_messages.h"
#include "index.grpc.pb.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

class IndexService final : public test::Index::Service {
 public:
  grpc::Status Search(grpc::ServerContext* context, const test::Text* request,
                      test::Text* response) override {
    if (request->text() == "fail") return {grpc::FAILED_PRECONDITION, "no index", GetDetails()};
    if (request->text() == "block") {
      started.set_value();
      while (!context->IsCancelled()) std::this_thread::sleep_for(1ms);
      cancelled.set_value();
    }
    const grpc::string_ref id = context->client_metadata().find("coflow-shard-id")->second;
    response->set_text(request->text() + std::string(id.begin(), id.end()));
    return grpc::Status::OK;
  }

  static std::string GetDetails() { return std::string(20'000, '\xfe') + '\0'; }

  std::promise<void> started;
  std::promise<void> cancelled;
};

class GrpcBridgeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_ = LocalCluster::Start({.host_count = 2, .link_mbps = 1000}).value();
    const std::string directory = cluster_->GetDirectory();
    server_ = grpc::ServerBuilder()
                  .AddListeningPort("unix:" + directory + "/b", grpc::InsecureServerCredentials())
                  .RegisterService(&service_)
                  .BuildAndStart();
    StartBridge(0, {"--listen=" + directory + "/a"});
    // As during a deployment, two bridges serve the service on one host.
    for (int index = 0; index < 2; ++index) {
      StartBridge(1, {"--service=search", "--backend=unix:" + directory + "/b", "--concurrency=2"});
    }
    stub_ = v1::Aggregator::NewStub(
        grpc::CreateChannel("unix:" + directory + "/a", grpc::InsecureChannelCredentials()));
    for (const Time deadline = Clock::now() + 120s; Gather("", 1).update().reply_count() == 0;) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
    for (const Time deadline = Clock::now() + 120s; CountServingBridges() < 2;) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  int CountServingBridges() const {
    std::ifstream log(cluster_->GetDirectory() / "log");
    int count = 0;
    for (std::string line; std::getline(log, line);) {
      count += line.find("calls backend") != std::string::npos;
    }
    return count;
  }

  void TearDown() override {
    for (const Process& bridge : bridges_) {
      EXPECT_TRUE(bridge.IsRunning());
      bridge.SendSignal(SIGTERM);
      EXPECT_TRUE(bridge.WaitForExit(30s));
    }
  }

  void StartBridge(HostId host, std::vector<std::string> command) {
    command.insert(command.begin(), {BRIDGE_PATH, "--socket", cluster_->GetSocketPath(host)});
    bridges_.push_back(spawner_.Spawn(command, cluster_->GetDirectory() / "log", false).value());
  }

  static v1::GatherRequest BuildRequest(const std::string& text, int shard_count) {
    test::Text query;
    query.set_text(text);
    v1::GatherRequest request;
    request.set_service("search");
    request.set_method("/test.Index/Search");
    request.set_request(query.SerializeAsString());
    request.set_timeout_us(60'000'000);
    for (int index = 0; index < shard_count; ++index) request.add_shards()->add_replicas(1);
    return request;
  }

  // Returns every result, and the last update.
  v1::GatherResponse Gather(const std::string& text, int shard_count) {
    grpc::ClientContext context;
    const auto reader = stub_->Gather(&context, BuildRequest(text, shard_count));
    v1::GatherResponse merged;
    for (v1::GatherResponse response; reader->Read(&response);) merged.MergeFrom(response);
    std::ignore = reader->Finish();
    return merged;
  }

  std::unique_ptr<LocalCluster> cluster_;
  IndexService service_;
  std::unique_ptr<grpc::Server> server_;
  Spawner spawner_;
  std::vector<Process> bridges_;
  std::unique_ptr<v1::Aggregator::Stub> stub_;
};

TEST_F(GrpcBridgeTest, ConcurrentGathersGetTheirOwnReplies) {
  std::vector<std::jthread> callers;
  for (const std::string text : {"a", "b", "c", "d"}) {
    callers.emplace_back([this, text] {
      for (int iteration = 0; iteration < 10; ++iteration) {
        const v1::GatherResponse response = Gather(text, 20);
        ASSERT_EQ(response.update().status(), v1::GatherUpdate::STATUS_COMPLETE);
        ASSERT_EQ(response.results_size(), 20);
        for (const v1::ShardResult& result : response.results()) {
          test::Text reply;
          ASSERT_TRUE(reply.ParseFromString(result.reply()));
          EXPECT_EQ(reply.text(), text + std::to_string(result.shard_index()));
        }
      }
    });
  }
}

TEST_F(GrpcBridgeTest, LongStatusesArriveExactly) {
  const v1::GatherResponse response = Gather("fail", 200);
  ASSERT_EQ(response.results_size(), 200);
  for (const v1::ShardResult& result : response.results()) {
    EXPECT_EQ(result.error().code(), grpc::FAILED_PRECONDITION);
    EXPECT_EQ(result.error().message(), "no index");
    EXPECT_EQ(result.error().details(), IndexService::GetDetails());
  }
}

TEST_F(GrpcBridgeTest, CancellationReachesTheServer) {
  grpc::ClientContext context;
  const auto reader = stub_->Gather(&context, BuildRequest("block", 1));
  service_.started.get_future().wait();
  context.TryCancel();
  EXPECT_EQ(service_.cancelled.get_future().wait_for(30s), std::future_status::ready);
  EXPECT_EQ(reader->Finish().error_code(), grpc::CANCELLED);
}

TEST_F(GrpcBridgeTest, CallsCancelledAtAnyMomentLeaveTheBridgesUsable) {
  for (int delay_us = 0; delay_us < 3000; delay_us += 10) {
    grpc::ClientContext context;
    const auto reader = stub_->Gather(&context, BuildRequest("a", 8));
    std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
    context.TryCancel();
  }
  EXPECT_EQ(Gather("a", 8).update().reply_count(), 8);
}

TEST_F(GrpcBridgeTest, NativeCallerNamesTheMethodInMetadata) {
  const auto client = Client::Connect(cluster_->GetSocketPath(0)).value();
  const auto call_shard = [&](Metadata metadata) {
    std::string text;
    const auto update = client->Gather(
        {.service = "search", .timeout = 60s, .shards = {{1}}, .metadata = std::move(metadata)},
        [&](const Reply& reply) {
          text = reply.error ? reply.error->message : std::string(reply.payload.GetText());
        });
    EXPECT_TRUE(update);
    return text;
  };
  const Metadata::value_type method{kMethodKey, "/test.Index/Search"};
  test::Text expected;
  expected.set_text("0");
  EXPECT_EQ(call_shard({method, {"coflow-shard-id", "5"}}), expected.SerializeAsString());
  EXPECT_THAT(call_shard({}), testing::HasSubstr("method must have the form"));
  EXPECT_THAT(call_shard({method, {"key", "\n"}}), testing::HasSubstr("printable ASCII"));
  EXPECT_THAT(call_shard({{method.first, "/a/b"}}), testing::StartsWith("gRPC status 12: "));
}

TEST(GrpcStatusTest, StatusThatWasNotFetchedIsMarkedAndValidUtf8) {
  std::string message = "x";
  for (int index = 0; index < 500; ++index) message += "€";
  const Error error =
      StatusEncoder().EncodeStatus({grpc::ABORTED, message, "details"}, 0, Time::max());
  v1::ShardResult parsed;
  ASSERT_TRUE(parsed.ParseFromString(BuildShardResult({.error = error}).SerializeAsString()));
  EXPECT_TRUE(parsed.error().is_truncated());
  EXPECT_EQ(parsed.error().code(), grpc::ABORTED);
  EXPECT_THAT(parsed.error().message(), testing::StartsWith(message.substr(0, 100)));
}

TEST(GrpcStatusTest, MalformedEncodingIsAnOrdinaryError) {
  for (const char* text :
       {"", "gRPC status 0: a", "gRPC status x: a", "gRPC status 3 id=: a", "gRPC status 3 id=1: a",
        "gRPC status 3 details=*: a", "gRPC status 3"}) {
    const grpc::Status status = DecodeStatus({ErrorCode::kNotFound, text}).status;
    EXPECT_EQ(status.error_code(), grpc::NOT_FOUND);
    EXPECT_EQ(status.error_message(), text);
  }
  const Error binary_error{ErrorCode::kInternal, "a\xff\xed\xa0\x80z"};
  EXPECT_EQ(BuildShardResult({.error = binary_error}).error().message(), "a????z");
}

TEST(GrpcMetadataTest, RejectsWhatGrpcCannotSend) {
  EXPECT_TRUE(ValidateGrpcMetadata("key-bin", "\n"));
  EXPECT_FALSE(ValidateGrpcMetadata("key", "\n"));
  EXPECT_FALSE(ValidateGrpcMetadata("Key", "a"));
  EXPECT_FALSE(ValidateGrpcMetadata("-bin", "\n"));
  EXPECT_TRUE(ValidateGrpcMetadata("-bin", "a"));
  EXPECT_FALSE(ValidateGrpcMetadata("", "a"));
}

}  // namespace
}  // namespace coflow
