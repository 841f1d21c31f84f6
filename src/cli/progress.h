#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "cli/command.h"

namespace coflow {

// One line on stderr that is redrawn in place. It draws only on a terminal and without --json, at
// most ten times a second, and not during the first half second. Thread-safe.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const Output& output);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { Clear(); }

  [[nodiscard]] bool IsEnabled() const { return is_enabled_; }
  // Draws a bar for `fraction` (0 to 1), followed by `text`.
  void Update(double fraction, std::string_view text);
  // Erases the line; call it before printing anything else.
  void Clear();

 private:
  const bool is_enabled_;
  std::mutex mutex_;
  Time next_draw_time_;
  bool is_visible_ = false;
};

}  // namespace coflow
