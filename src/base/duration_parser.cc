#include "base/duration_parser.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>

namespace coflow {
namespace {

// The first name of each unit is the one that absl::ParseDuration accepts.
constexpr std::array<std::string_view, 5> kDurationUnitNames[] = {
    {"ns", "nsec", "nsecs", "nanosecond", "nanoseconds"},
    {"us", "usec", "usecs", "microsecond", "microseconds"},
    {"ms", "msec", "msecs", "millisecond", "milliseconds"},
    {"s", "sec", "secs", "second", "seconds"},
    {"m", "min", "mins", "minute", "minutes"},
    {"h", "hr", "hrs", "hour", "hours"}};
constexpr std::string_view kNumberCharacters = "0123456789.";

// Removes up to `size` characters from the start of `text`, and returns them without outer spaces.
std::string ConsumeToken(std::string_view& text, size_t size) {
  std::string token(text.substr(0, size));
  text.remove_prefix(token.size());
  absl::StripAsciiWhitespace(&token);
  return token;
}

std::optional<std::string_view> FindDurationUnit(const std::string& name) {
  if (name == "M") return std::nullopt;  // It can mean months.
  const std::string lower_case_name = absl::AsciiStrToLower(name);
  for (const auto& names : kDurationUnitNames) {
    if (std::ranges::count(names, lower_case_name) > 0) return names.front();
  }
  return std::nullopt;
}

}  // namespace

std::optional<Duration> TryParseDuration(std::string_view text) {
  if (text == "0") return Duration::zero();
  std::string normalized_text;
  while (!text.empty()) {
    const std::string number =
        ConsumeToken(text, text.find_first_not_of(kNumberCharacters, text.find_first_not_of(' ')));
    const auto unit = FindDurationUnit(ConsumeToken(text, text.find_first_of(kNumberCharacters)));
    if (number.empty() || !unit) return std::nullopt;
    normalized_text.append(number).append(*unit);
  }
  absl::Duration duration;
  if (!absl::ParseDuration(normalized_text, &duration)) return std::nullopt;
  return absl::ToChronoNanoseconds(duration);  // Saturates.
}

}  // namespace coflow
