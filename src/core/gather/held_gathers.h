// The gathers by shard id that wait for the directory of a node that has just started.
#pragma once

#include <map>

#include "base/gather_requests.h"
#include "core/services.h"

namespace coflow {

class HeldGathers {
 public:
  struct Entry {
    RequestHandle handle;
    uint32_t uid = 0;
    GatherRequest request;
  };

  explicit HeldGathers(NodeServices& services) : services_(services) {}

  // A gather that is still held at its deadline is missed.
  Result<> Add(Entry entry);
  // Forgets one gather of `client`, or all of them.
  void Cancel(ClientId client, std::optional<uint64_t> request_id);
  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // Takes the gather with the earliest deadline. Requires one.
  Entry TakeFirst() { return std::move(entries_.extract(entries_.begin()).mapped()); }

 private:
  void EndExpiredGathers();

  NodeServices& services_;
  std::multimap<Time, Entry> entries_;  // By deadline.
  Timer timer_{services_.timers, [this] { EndExpiredGathers(); }};
};

}  // namespace coflow
