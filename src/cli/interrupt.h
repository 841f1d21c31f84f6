#pragma once

#include <atomic>
#include <csignal>

namespace coflow {

// From now on, the first SIGINT or SIGTERM sets the returned flag, so that a command can clean up.
inline const std::atomic<bool>& CatchInterrupts() {
  static std::atomic<bool> is_interrupted = false;
  struct sigaction action {};
  action.sa_handler = [](int /*number*/) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
  return is_interrupted;
}

}  // namespace coflow
