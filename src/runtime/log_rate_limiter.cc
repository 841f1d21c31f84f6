#include "runtime/log_rate_limiter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

namespace coflow {
namespace {

constexpr int kLineKindWordCount = 4;
// Beyond this many, a new kind of line shares the limit of its event.
constexpr size_t kMaxLineKindCount = 256;

std::string GetLineKind(std::string_view event, std::string_view message) {
  std::string kind(event);
  int word_count = 0;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(message.data(), message.size()), ' ')) {
    if (std::ranges::any_of(word, absl::ascii_isdigit)) continue;
    kind.append(" ").append(word.data(), word.size());
    if (++word_count == kLineKindWordCount) break;
  }
  return kind;
}

}  // namespace

std::optional<uint64_t> LogRateLimiter::AdmitLine(Time now, std::string_view event,
                                                  std::string_view message) {
  std::string key = GetLineKind(event, message);
  if (kinds_.size() >= kMaxLineKindCount && !kinds_.contains(key)) key = event;
  LineKind& kind = kinds_[key];
  const Time idle_time = std::max(kind.idle_time, now) + kLineInterval;
  if (idle_time > now + kBurstLineCount * kLineInterval) {
    ++kind.suppressed_count;
    return std::nullopt;
  }
  kind.idle_time = idle_time;
  return std::exchange(kind.suppressed_count, 0);
}

}  // namespace coflow
