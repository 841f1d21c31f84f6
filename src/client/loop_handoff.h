// Lets the thread of an event loop run a task that may block, without stalling the loop.
//
// Waking a worker thread for each task would cost more CPU time than a whole flow. Instead, the
// loop's thread releases the loop, runs the task itself, and then tries to reclaim the loop. While
// the loop is released, spare threads watch its epoll descriptor. If an event arrives and the task
// is slow, one of them acquires the loop, and the task's thread becomes a spare in its turn. So a
// fast task wakes no thread and sets no timer. See journal/blocking-handlers.md.
//
// A *batch* of short tasks leaves its output for the loop, and events often arrive during it.
// Neither is worth a wake-up, so its spare threads watch only a timer.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/units.h"
#include "ipc/descriptor.h"

namespace coflow {

class LoopHandoff {
 public:
  // Identifies one release, by its time.
  using Token = Time;

  // `loop_epoll` is the epoll descriptor on which the loop waits.
  Result<> Open(int loop_epoll);

  // The thread that has the loop calls it.
  Token Release(bool is_batch);
  // Fails if a spare thread has acquired the loop since the release.
  [[nodiscard]] bool TryReclaim(Token token, bool is_batch);
  // False once a spare thread has acquired the loop.
  [[nodiscard]] bool IsReleased(Token token) const { return state_.load() == token; }
  // Like TryReclaim, but only for the duration of `function`.
  [[nodiscard]] bool TryRunWithLoop(Token token, absl::FunctionRef<void()> function);

  // Blocks a spare thread until it has the loop. Returns false after Stop.
  [[nodiscard]] bool Acquire();
  void Stop() const { ipc::SignalEvent(stop_event_.Get()); }

 private:
  // The values of `state_` that are not a token.
  static constexpr Token kOwned = Time::min();
  static constexpr Token kBorrowed = Time::max();  // By TryRunWithLoop.

  void SetLoopWatched(bool is_watched) const;
  // A `timeout` of zero stops the timer.
  void SetBatchTimer(Duration timeout) const;

  int loop_epoll_ = -1;
  ipc::Descriptor spare_epoll_;
  ipc::Descriptor stop_event_;
  ipc::Descriptor batch_timer_;
  std::atomic<Token> state_ = kOwned;
};

}  // namespace coflow
