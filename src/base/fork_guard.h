// Keeps descriptors out of forked children. A child that held an embedded node's sockets and locks
// would stop the node from starting again, and one that held a client's socket would hide the
// client's end from its daemon. O_CLOEXEC does not help a child that never calls exec.
#pragma once

#include <utility>

namespace coflow {

// While it lives, a forked child gets an inert descriptor with the same number instead, before fork
// returns in the parent. Destroy or reset it before the descriptor is closed.
class ForkGuard {
 public:
  ForkGuard() = default;
  // Does nothing if `descriptor` is negative.
  explicit ForkGuard(int descriptor);
  ForkGuard(ForkGuard&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ForkGuard& operator=(ForkGuard&& other) noexcept {
    Reset();
    descriptor_ = std::exchange(other.descriptor_, -1);
    return *this;
  }
  ~ForkGuard() { Reset(); }

  void Reset();

 private:
  int descriptor_ = -1;
};

}  // namespace coflow
