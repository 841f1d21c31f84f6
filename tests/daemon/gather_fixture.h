// What the tests of gathers through real nodes share.
#pragma once

#include "daemon/cluster_fixture.h"

namespace coflow {

inline constexpr Duration kGatherTimeout = 50s;

// Records the callbacks of one gather.
class GatherLog {
 public:
  GatherLog(Client& client, const GatherOptions& options) {
    handle = client.GatherAsync(
        options, [this](Reply reply) { replies.push_back(std::move(reply)); },
        [this](Result<GatherUpdate> update) {
          if (update) updates.push_back(*update);
          if (update && !IsTerminal(update->status)) return;
          std::promise(std::move(promise_)).set_value(std::move(update));
        });
  }
  // The other members may be read once it has returned.
  const Result<GatherUpdate>& WaitForEnd() { return future_.get(); }

  GatherHandle handle;
  std::vector<Reply> replies;
  std::vector<GatherUpdate> updates;

 private:
  std::promise<Result<GatherUpdate>> promise_;
  std::shared_future<Result<GatherUpdate>> future_ = promise_.get_future();
};

// A service that leaves its requests unanswered.
class RequestCollector {
 public:
  RequestCollector(Client& client, std::string service, const ServeOptions& options = {}) {
    EXPECT_TRUE(IsOk(client.Serve(
        std::move(service),
        [state = state_](Request request) {
          request.AddCancelCallback([weak_state = std::weak_ptr(state)] {
            if (const auto owner = weak_state.lock()) ++owner->cancel_count;
          });
          const std::lock_guard lock(state->mutex);
          state->requests.push_back(std::move(request));
        },
        options)));
  }
  Request WaitForRequest(size_t index = 0) {
    EXPECT_TRUE(WaitUntil([&] { return GetRequestCount() > index; }));
    const std::lock_guard lock(state_->mutex);
    return state_->requests.at(index);
  }
  size_t GetRequestCount() {
    const std::lock_guard lock(state_->mutex);
    return state_->requests.size();
  }
  bool WaitForCancellation() {
    return WaitUntil([&] { return state_->cancel_count > 0; });
  }

 private:
  struct State {
    std::mutex mutex;
    std::vector<Request> requests;
    std::atomic<int> cancel_count = 0;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

inline void EchoRequest(const Request& request) { request.Reply(request.GetPayload()); }

inline GatherOptions MakeGather(std::vector<std::vector<HostId>> shards,
                                Duration timeout = kGatherTimeout) {
  return {.service = "test", .request = "query", .timeout = timeout, .shards = std::move(shards)};
}

// The parameter is true for embedded nodes.
class GatherApiTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { GetParam() ? StartEmbeddedCluster(3) : StartCluster(3); }
  void Serve(HostId host, ServiceHandler handler, const std::string& service = "test") {
    ASSERT_TRUE(IsOk(GetClient(host).Serve(service, std::move(handler))));
  }
};

}  // namespace coflow
