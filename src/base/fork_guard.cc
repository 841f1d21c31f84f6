#include "base/fork_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <mutex>
#include <set>

namespace coflow {
namespace {

// Bounds the parent's wait for a child that is stopped, for example by a debugger.
constexpr int kChildTimeoutMilliseconds = 1000;

class GuardedDescriptors {
 public:
  // Never destroyed, so that detached threads can use it during exit.
  static GuardedDescriptors& Get() {
    static GuardedDescriptors* const instance = [] {
      pthread_atfork([] { Get().PrepareFork(); }, [] { Get().WaitForChild(); },
                     [] { Get().ReplaceInChild(); });
      return new GuardedDescriptors;
    }();
    return *instance;
  }

  void Add(int descriptor) {
    const std::lock_guard lock(mutex_);
    descriptors_.insert(descriptor);
  }

  void Remove(int descriptor) {
    const std::lock_guard lock(mutex_);
    descriptors_.erase(descriptor);
  }

 private:
  void PrepareFork() {
    mutex_.lock();
    has_pipe_ = !descriptors_.empty() && pipe2(pipe_ends_.data(), O_CLOEXEC) == 0;
  }

  // The child closes its end of the pipe once it has replaced the descriptors.
  void WaitForChild() {
    const int fork_error = errno;
    if (has_pipe_) {
      close(pipe_ends_[1]);
      pollfd entry{.fd = pipe_ends_[0], .events = POLLIN};
      TEMP_FAILURE_RETRY(poll(&entry, 1, kChildTimeoutMilliseconds));
      close(pipe_ends_[0]);
    }
    mutex_.unlock();
    errno = fork_error;
  }

  // The numbers stay in use, because the child's copies of their owners may still close them.
  void ReplaceInChild() {
    if (has_pipe_) close(pipe_ends_[0]);
    const int inert_descriptor = eventfd(0, EFD_CLOEXEC);
    for (const int descriptor : descriptors_) dup3(inert_descriptor, descriptor, O_CLOEXEC);
    close(inert_descriptor);
    if (has_pipe_) close(pipe_ends_[1]);
    descriptors_.clear();
    mutex_.unlock();
  }

  std::mutex mutex_;  // Held during a fork.
  std::set<int> descriptors_;
  std::array<int, 2> pipe_ends_{};
  bool has_pipe_ = false;
};

}  // namespace

ForkGuard::ForkGuard(int descriptor) : descriptor_(descriptor) {
  if (descriptor_ >= 0) GuardedDescriptors::Get().Add(descriptor_);
}

void ForkGuard::Reset() {
  if (descriptor_ >= 0) GuardedDescriptors::Get().Remove(std::exchange(descriptor_, -1));
}

}  // namespace coflow
