#include "client/loop_handoff.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <thread>

namespace coflow {
namespace {

// A task that is shorter than this keeps the loop, whose data is in its CPU's cache. The delay also
// makes the tokens of different threads differ.
constexpr Duration kHandoffDelay = std::chrono::microseconds(100);
// A few hundred short handlers take this long.
constexpr Duration kBatchTimeout = std::chrono::microseconds(500);

}  // namespace

Result<> LoopHandoff::Open(int loop_epoll) {
  loop_epoll_ = loop_epoll;
  spare_epoll_ = ipc::Descriptor(epoll_create1(EPOLL_CLOEXEC));
  stop_event_ = ipc::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  batch_timer_ = ipc::Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  epoll_event timer{.events = EPOLLIN | EPOLLET, .data = {.fd = batch_timer_.Get()}};
  epoll_event stop{.events = EPOLLIN, .data = {.fd = stop_event_.Get()}};
  epoll_event loop{.events = 0, .data = {.fd = loop_epoll_}};
  if (!spare_epoll_.IsOpen() || !stop_event_.IsOpen() || !batch_timer_.IsOpen() ||
      epoll_ctl(spare_epoll_.Get(), EPOLL_CTL_ADD, batch_timer_.Get(), &timer) != 0 ||
      epoll_ctl(spare_epoll_.Get(), EPOLL_CTL_ADD, stop_event_.Get(), &stop) != 0 ||
      epoll_ctl(spare_epoll_.Get(), EPOLL_CTL_ADD, loop_epoll_, &loop) != 0) {
    return ipc::MakeSystemError(errno, "cannot create an event loop");
  }
  return {};
}

// EPOLLONESHOT wakes one spare thread for each release at most.
void LoopHandoff::SetLoopWatched(bool is_watched) const {
  epoll_event event{.events = is_watched ? EPOLLIN | EPOLLONESHOT : 0, .data = {.fd = loop_epoll_}};
  epoll_ctl(spare_epoll_.Get(), EPOLL_CTL_MOD, loop_epoll_, &event);
}

void LoopHandoff::SetBatchTimer(Duration timeout) const {
  const itimerspec value{.it_value = ipc::MakeTimespec(timeout)};
  timerfd_settime(batch_timer_.Get(), 0, &value, nullptr);
}

LoopHandoff::Token LoopHandoff::Release(bool is_batch) {
  const Token token = Clock::now();
  state_ = token;
  is_batch ? SetBatchTimer(kBatchTimeout) : SetLoopWatched(true);
  return token;
}

bool LoopHandoff::TryReclaim(Token token, bool is_batch) {
  if (!state_.compare_exchange_strong(token, kOwned)) return false;
  is_batch ? SetBatchTimer({}) : SetLoopWatched(false);
  return true;
}

bool LoopHandoff::TryRunWithLoop(Token token, absl::FunctionRef<void()> function) {
  if (!state_.compare_exchange_strong(token, kBorrowed)) return false;
  function();
  state_ = token;
  return true;
}

bool LoopHandoff::Acquire() {
  for (epoll_event event{};;) {
    if (epoll_wait(spare_epoll_.Get(), &event, 1, -1) != 1) continue;
    if (event.data.fd == stop_event_.Get()) return false;
    for (Token token = state_; token != kOwned; token = state_) {
      std::this_thread::sleep_until(std::min(token, Clock::now()) + kHandoffDelay);
      if (token != kBorrowed && state_.compare_exchange_strong(token, kOwned)) return true;
    }
  }
}

}  // namespace coflow
