// A stopping node lets a caller fetch the rest of a long gRPC status.
#include "core/transcript.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

class LongStatusTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* service : {"search", "grpc-status#1"}) {
      host_.Submit(ServeRequest{service}, [this](const NodeReply& reply) {
        if (const auto* call = std::get_if<ServiceCall>(&reply)) call_ids_.push_back(call->call_id);
      });
    }
    transcript_.RunFor(1ms);
    CallService("search");
    ASSERT_EQ(call_ids_.size(), 1U);
    host_.GetNode().RefuseNewCalls();
  }
  void CallService(std::string_view service) {
    SimulatedHost& lead = transcript_.GetPeer(1);
    transcript_.Feed(1, RequestFrame{.gather = {1, lead.GetBootId(), ++sequence_},
                                     .issue_time = lead.GetLocalTime(),
                                     .time_left = 5s,
                                     .targets = {{Transcript::kSelf, 0}},
                                     .body = RequestBody{.service = AsBytes(service),
                                                         .service_owner_uid = kSimulatedUid,
                                                         .caller_uid = kSimulatedUid,
                                                         .timeout = 5s}});
    transcript_.RunFor(1ms);
  }
  void FailLastCall(const std::string& message) {
    host_.Submit(AnswerRequest{.call_id = call_ids_.back(),
                               .result = tl::unexpected(Error{ErrorCode::kConflict, message})},
                 nullptr);
    transcript_.RunFor(1ms);
  }

  Transcript transcript_{{.host_count = 2, .store_kind = StoreKind::kNone}};
  SimulatedHost& host_ = transcript_.GetHost();
  std::vector<uint64_t> call_ids_;
  uint64_t sequence_ = 0;
};

TEST_F(LongStatusTest, StopAcceptsAndAwaitsTheFetch) {
  FailLastCall("gRPC status 9 id=1.0: start");
  EXPECT_TRUE(host_.GetNode().HasUnfinishedCalls());
  CallService("search");
  EXPECT_EQ(call_ids_.size(), 1U);
  CallService("grpc-status#1");
  ASSERT_EQ(call_ids_.size(), 2U);
  FailLastCall("gRPC status 9: no id=1");
  EXPECT_FALSE(host_.GetNode().HasUnfinishedCalls());
}

TEST_F(LongStatusTest, StopAwaitsTheFetchUntilTheDeadline) {
  FailLastCall("gRPC status 9 id=1.0: start");
  transcript_.RunFor(4s);  // Its caller may be suspended.
  EXPECT_TRUE(host_.GetNode().HasUnfinishedCalls());
  transcript_.RunFor(1s);
  EXPECT_FALSE(host_.GetNode().HasUnfinishedCalls());
}

}  // namespace
}  // namespace coflow
