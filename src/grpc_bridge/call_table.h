// Links the gathers of a middle tier to the calls that its server is handling.
#pragma once

#include <mutex>
#include <random>
#include <unordered_map>

#include "coflow/gather.h"

namespace coflow {

// The unanswered requests of a shard's bridge, by the id in their calls' metadata. Thread-safe.
class BridgeCallTable {
 public:
  // The table has `request` while the result lives, which points to its id.
  std::shared_ptr<const uint64_t> AddCall(const Request& request) {
    std::unique_lock lock(mutex_);
    const uint64_t& id = requests_.emplace(next_id_++, request).first->first;
    lock.unlock();
    return {&id, [this](const uint64_t* removed_id) { TakeCall(*removed_id); }};
  }

  [[nodiscard]] std::optional<Request> FindCall(uint64_t id) const {
    const std::lock_guard lock(mutex_);
    const auto found = requests_.find(id);
    return found == requests_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  // The request is destroyed without the mutex.
  Request TakeCall(uint64_t id) {
    const std::lock_guard lock(mutex_);
    return std::move(requests_.extract(id).mapped());
  }

  mutable std::mutex mutex_;
  // Random, so that the id of another bridge, or of one before a restart, finds no call.
  uint64_t next_id_ = uint64_t{std::random_device()()} << 32;
  std::unordered_map<uint64_t, Request> requests_;
};

}  // namespace coflow
