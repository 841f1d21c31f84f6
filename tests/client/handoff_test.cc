#include <gmock/gmock.h>

#include <thread>

#include "client/disposer.h"
#include "client/inbox.h"
#include "ipc/payloads.h"

namespace coflow {
namespace {

TEST(InboxTest, DeliversEachProducersValuesOnceAndInOrder) {
  constexpr size_t kProducerCount = 4;
  constexpr size_t kValueCount = 20'000;
  Inbox<std::pair<size_t, size_t>> inbox;
  std::vector<std::jthread> producers;
  producers.reserve(kProducerCount);
  for (size_t producer = 0; producer < kProducerCount; ++producer) {
    producers.emplace_back([&inbox, producer] {
      for (size_t index = 0; index < kValueCount; ++index) inbox.Push({producer, index});
    });
  }
  std::array<size_t, kProducerCount> next_indices{};
  for (size_t count = 0; count < kProducerCount * kValueCount; std::this_thread::yield()) {
    inbox.Drain([&](const auto& value) {
      EXPECT_EQ(value.second, next_indices.at(value.first)++);
      ++count;
    });
  }
  EXPECT_TRUE(inbox.IsEmpty());
}

TEST(RequestDisposerTest, HoldsOnlyCopiedPayloadsUpToItsLimit) {
  RequestDisposer disposer;
  const auto add_send = [&](PayloadRef payload) {
    std::weak_ptr<const Payload> observer = payload;
    disposer.Add(SendRequest{.payload = std::move(payload)});
    return observer;
  };
  EXPECT_TRUE(add_send(ipc::BorrowBytes({}, nullptr)).expired());
  const auto first = add_send(MemoryPayload::Allocate(1000));
  const auto large = add_send(MemoryPayload::Allocate(5 << 20));
  EXPECT_TRUE(add_send(MemoryPayload::Allocate(1000)).expired());
  EXPECT_FALSE(first.expired());
  disposer.FreeRequests();
  EXPECT_TRUE(first.expired());

  EXPECT_TRUE(add_send(MemoryPayload::Allocate(1000)).expired());
  disposer.FreeRequests();
  EXPECT_TRUE(large.expired());
  EXPECT_FALSE(add_send(MemoryPayload::Allocate(1000)).expired());
}

}  // namespace
}  // namespace coflow
