#include "operation.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/descriptor_limit.h"

namespace coflow::python {
namespace {

int CreateEventDescriptor() {
  ReserveStandardDescriptors();
  return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
}

}  // namespace

Notifier::Notifier() : file_descriptor_(CreateEventDescriptor()) {
  if (file_descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Notifier::~Notifier() { close(file_descriptor_); }

void Notifier::Notify(uint64_t token) {
  std::unique_lock lock(mutex_);
  tokens_.push_back(token);
  if (tokens_.size() > 1) return;
  lock.unlock();
  eventfd_write(file_descriptor_, 1);
}

std::vector<uint64_t> Notifier::TakeTokens() {
  eventfd_t count = 0;
  eventfd_read(file_descriptor_, &count);
  const std::lock_guard lock(mutex_);
  return std::exchange(tokens_, {});
}

void Operation::AddReply(OperationReply reply) {
  auto stored = std::make_shared<const OperationReply>(std::move(reply));
  std::unique_lock lock(mutex_);
  replies_.push_back(std::move(stored));
  const std::vector<Subscription> subscriptions = std::exchange(subscriptions_, {});
  lock.unlock();
  for (const Subscription& subscription : subscriptions) {
    subscription.notifier->Notify(subscription.token);
  }
}

std::shared_ptr<const OperationReply> Operation::FindReply(size_t reply_index) {
  if (IsInherited()) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock && reply_index < replies_.size()) return replies_[reply_index];
    return std::make_shared<const OperationReply>(
        Error{ErrorCode::kUnavailable, "a request cannot be awaited after fork; connect again"});
  }
  const std::lock_guard lock(mutex_);
  return reply_index < replies_.size() ? replies_[reply_index] : nullptr;
}

bool Operation::Subscribe(size_t reply_index, const std::shared_ptr<Notifier>& notifier,
                          uint64_t token) {
  if (IsInherited()) return false;
  const std::lock_guard lock(mutex_);
  if (reply_index < replies_.size()) return false;
  Subscription subscription{notifier, token};
  if (std::ranges::find(subscriptions_, subscription) == subscriptions_.end()) {
    subscriptions_.push_back(std::move(subscription));
  }
  return true;
}

}  // namespace coflow::python
