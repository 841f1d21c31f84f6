#include "cli/progress.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace coflow {
namespace {

constexpr Duration kInitialDelay = std::chrono::milliseconds(500);
constexpr Duration kDrawInterval = std::chrono::milliseconds(100);
constexpr int kBarWidth = 10;
constexpr const char* kEraseLine = "\r\x1b[K";

size_t GetTerminalWidth() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressDisplay::ProgressDisplay(const Output& output)
    : is_enabled_(!output.IsJson() && isatty(STDERR_FILENO) == 1),
      next_draw_time_(Clock::now() + kInitialDelay) {}

void ProgressDisplay::Update(double fraction, std::string_view text) {
  if (!is_enabled_) return;
  const std::lock_guard lock(mutex_);
  const Time now = Clock::now();
  if (now < next_draw_time_) return;
  next_draw_time_ = now + kDrawInterval;
  fraction = fraction > 0 ? std::min(fraction, 1.0) : 0;  // NaN becomes 0.
  std::string line =
      fmt::format("[{:<{}}] {:3}% {}", std::string(static_cast<size_t>(fraction * kBarWidth), '#'),
                  kBarWidth, static_cast<int>(fraction * 100), text);
  line.resize(std::min(line.size(), GetTerminalWidth() - 1));
  std::fputs((kEraseLine + line).c_str(), stderr);
  is_visible_ = true;
}

void ProgressDisplay::Clear() {
  const std::lock_guard lock(mutex_);
  if (is_visible_) std::fputs(kEraseLine, stderr);
  is_visible_ = false;
}

}  // namespace coflow
