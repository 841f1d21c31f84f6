#pragma once

#include <atomic>

#include "client/delivery.h"

namespace coflow {

// Counts the request bytes of gathers that ended before the socket took them. The writer still
// refers to those bytes, but max_request_count no longer bounds them. Thread-safe.
class EndedGatherBytes {
 public:
  // The requests count from the last call of `handler` until their last reference is dropped.
  void TrackGather(GatherRequest& gather, ReplyHandler& handler) const;
  [[nodiscard]] uint64_t GetCount() const { return *count_; }

 private:
  std::shared_ptr<std::atomic<uint64_t>> count_ = std::make_shared<std::atomic<uint64_t>>(0);
};

}  // namespace coflow
