// Asks a joiner's seeds again from time to time, on a thread of its own. Groups of hosts that have
// started apart, or have been cut off for long, find each other in that way.
#pragma once

#include <functional>
#include <memory>

#include "net/seed_query.h"

namespace coflow {

class SeedMonitor {
 public:
  // `on_response` runs on another thread, and never after the destructor. With `is_seed`, the first
  // queries are frequent, because the other seeds may be starting too. Throws if the thread cannot
  // start.
  SeedMonitor(SeedQuery query, bool is_seed, std::function<void(const SeedResponse&)> on_response);
  SeedMonitor(const SeedMonitor&) = delete;
  SeedMonitor& operator=(const SeedMonitor&) = delete;
  // Does not wait, because a name look-up cannot be cancelled.
  ~SeedMonitor();

  void SetKeyring(Keyring keyring);
  // The hosts of a large cluster each ask less often.
  void SetHostCount(size_t host_count);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace coflow
