// A Send of a flow that its host is already sending.
#include "base/error.h"
#include "core/scenario.h"

namespace coflow {
namespace {

class TruncatedSource final : public Payload {
 public:
  explicit TruncatedSource(uint64_t size) : size_(size) {}
  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  Result<> Read(uint64_t /*offset*/, MutableBytes /*destination*/) const override {
    return MakeError(ErrorCode::kDataLoss, "the source is truncated");
  }

 private:
  uint64_t size_;
};

using RepeatedSendTest = ScenarioTest;

TEST_F(RepeatedSendTest, UsesItsOwnSourceIfTheEarlierOneFails) {
  constexpr uint64_t kSize = 300'000;
  for (const FlowId earlier_content_id : {0, 1}) {
    Coflow coflow = Create(0, {.timeout = 20s, .flows = MakeFanIn(0, 1, 1)});
    SendRequest request =
        MakeSendRequest(coflow.spec, 0, MakeContent(earlier_content_id, kSize), 0);
    request.payload = std::make_shared<TruncatedSource>(kSize);
    const Log earlier_send = GetHost(1).Submit(request);
    const Log later_send = Send(coflow, coflow.flows[0], kSize);
    Open(coflow);
    EXPECT_EQ(GetError(earlier_send), ErrorCode::kDataLoss);
    EXPECT_EQ(GetError(later_send), std::nullopt);
    EXPECT_THAT(ReadVerified(coflow, 0, kSize), testing::ElementsAre(0));
    EXPECT_EQ(GetHost(1).GetMetrics().copy_memory_bytes, 0U);
  }
}

TEST_F(RepeatedSendTest, SucceedsWithTheAcceptedAttemptBehindAnotherOne) {
  Coflow coflow = Create(0, {.timeout = 20s, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(1s);
  const Log other_attempt = GetHost(2).Submit(MakeSendRequest(coflow.spec, 0, {77, 1000}, 0));
  cluster->RunFor(1s);
  const Log accepted_attempt = Send(coflow, {0, 0, 2}, 1000);
  Send(coflow, coflow.flows[1], 1000);
  EXPECT_EQ(GetError(other_attempt), ErrorCode::kConflict);
  EXPECT_EQ(GetError(accepted_attempt), std::nullopt);
}

}  // namespace
}  // namespace coflow
