// Which access list applies while the processes of a service reconnect to a restarted node.
#include "core/transcript.h"
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class AccessListRenewalTest : public testing::Test {
 protected:
  void Register(ClientId client, Time time, const ServeRequest& request) {
    host_.GetNode().HandleRequest(host_.GetLocalTime(), {client, MakeServeRequestId(time)},
                                  kSimulatedUid, request);
  }
  // The error for another user, or nothing if the call starts.
  std::optional<ErrorCode> CallService() {
    SimulatedHost& lead = transcript_.GetPeer(1);
    transcript_.Feed(1, RequestFrame{.gather = {1, lead.GetBootId(), ++sequence_},
                                     .issue_time = lead.GetLocalTime(),
                                     .time_left = 900ms,
                                     .targets = {{Transcript::kSelf, 0}},
                                     .body = RequestBody{.service = AsBytes(kTestService),
                                                         .service_owner_uid = kSimulatedUid,
                                                         .caller_uid = kSimulatedUid + 1,
                                                         .timeout = 900ms}});
    const auto frames = transcript_.ListFrames<CallProgressFrame>(1);
    return frames.empty() ? std::nullopt : std::optional(frames[0].error_code);
  }

  Transcript transcript_{{.host_count = 2, .store_kind = StoreKind::kNone}};
  SimulatedHost& host_ = transcript_.GetHost();
  const Time newer_time_ = host_.GetLocalTime() - 1ms;
  const ServeRequest older_renewal_{
      kTestService, {.allow_all_users = true}, AccessList{newer_time_}};
  uint64_t sequence_ = 0;
};

TEST_F(AccessListRenewalTest, OlderListDoesNotApplyBeforeTheNewerRenewal) {
  Register(1000, newer_time_ - 1ms, older_renewal_);
  EXPECT_EQ(CallService(), ErrorCode::kUnavailable);
  Register(1001, newer_time_, {kTestService});
  EXPECT_EQ(CallService(), ErrorCode::kPermissionDenied);
  host_.GetNode().HandleDisconnect(1001);
  EXPECT_EQ(CallService(), std::nullopt);
}

TEST_F(AccessListRenewalTest, OlderListAppliesIfTheNewerProcessNeverReturns) {
  Register(1000, newer_time_ - 1ms, older_renewal_);
  transcript_.RunFor(31s);
  EXPECT_EQ(CallService(), std::nullopt);
  EXPECT_EQ(host_.GetMetrics().calls_started, 1);
}

TEST_F(AccessListRenewalTest, FurtherRestartsKeepTheExpiryOfTheNewerList) {
  ServeRequest renewal = older_renewal_;
  renewal.newer_access_list =
      AccessList{.registration_time = newer_time_, .expiry = host_.GetLocalTime() + 2s};
  Register(1000, newer_time_ - 1ms, renewal);
  EXPECT_EQ(CallService(), ErrorCode::kUnavailable);
  transcript_.RunFor(3s);
  EXPECT_EQ(CallService(), std::nullopt);
}

TEST_F(AccessListRenewalTest, RegistrationWithoutATimeIsRefused) {
  const auto register_without_time = [&] {
    host_.GetNode().HandleRequest(host_.GetLocalTime(), {1000, 1}, kSimulatedUid,
                                  ServeRequest{kTestService, {.allow_all_users = true}});
  };
  register_without_time();
  EXPECT_EQ(CallService(), ErrorCode::kNotFound);
  Register(1001, newer_time_, {kTestService});
  register_without_time();
  EXPECT_EQ(CallService(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace coflow
