#include "client/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

namespace coflow {
namespace {

// Posts a task once, as an embedded node does if a request arrives while it lists its state.
class PostingHandler final : public EventHandler {
 public:
  explicit PostingHandler(EventDispatcher& dispatcher) : dispatcher_(dispatcher) {}

  std::future<void> GetFuture() { return has_run_.get_future(); }
  void HandleSocketEvents(uint32_t /*epoll_events*/) override {}
  void HandleTimeout() override {}
  void ListHotState(CacheLineList& /*list*/) override {
    if (!std::exchange(has_posted_, true)) dispatcher_.Post([this] { has_run_.set_value(); });
  }

 private:
  EventDispatcher& dispatcher_;
  bool has_posted_ = false;
  std::promise<void> has_run_;
};

// K2010
TEST(EventDispatcherTest, RunsATaskThatIsPostedJustBeforeItSleeps) {
  const auto dispatcher = EventDispatcher::Create().value();
  const ipc::Descriptor idle_source(eventfd(0, EFD_CLOEXEC));
  const auto handler = std::make_shared<PostingHandler>(*dispatcher);
  const std::future<void> has_run = handler->GetFuture();
  ASSERT_TRUE(dispatcher->AddSocket(idle_source.Get(), handler));
  std::thread thread([&] { dispatcher->Run(/*is_spare=*/false); });
  EXPECT_EQ(has_run.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  dispatcher->Stop();
  thread.join();
}

}  // namespace
}  // namespace coflow
