#pragma once

#include <csignal>
#include <initializer_list>

namespace coflow {

// Blocks asynchronous signals on the calling thread while it lives. Threads that start meanwhile
// inherit the mask, and so never take the application's signals.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t blocked_signals;
    sigfillset(&blocked_signals);
    for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked_signals, number);
    pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals_);
  }
  ScopedSignalBlock(const ScopedSignalBlock&) = delete;
  ScopedSignalBlock& operator=(const ScopedSignalBlock&) = delete;
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

 private:
  sigset_t previous_signals_{};
};

}  // namespace coflow
