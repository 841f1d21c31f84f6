#include "ipc/interruptible_close.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>

namespace coflow::ipc {
namespace {

constexpr timespec kCloseInterruptInterval{.tv_nsec = 1'000'000};

std::atomic<bool> is_close_interruptible = false;

}  // namespace

void EnableCloseInterruption() {
  struct sigaction action {};
  action.sa_handler = [](int /*number*/) {};
  action.sa_flags = SA_RESTART;
  is_close_interruptible = sigaction(SIGURG, &action, nullptr) == 0;
}

void CloseWithoutLinger(int descriptor) {
  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();  // glibc 2.36 does not define sigev_notify_thread_id.
  timer_t timer{};
  if (!is_close_interruptible || timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) {
    close(descriptor);
    return;
  }
  sigset_t interrupt;
  sigset_t previous_mask;
  sigemptyset(&interrupt);
  sigaddset(&interrupt, SIGURG);
  pthread_sigmask(SIG_UNBLOCK, &interrupt, &previous_mask);
  // It repeats, because the first signal can precede the close.
  const itimerspec period{kCloseInterruptInterval, kCloseInterruptInterval};
  timer_settime(timer, 0, &period, nullptr);
  close(descriptor);
  timer_delete(timer);
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace coflow::ipc
