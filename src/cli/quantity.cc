#include "cli/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/duration_parser.h"
#include "base/error.h"

namespace coflow {
namespace {

struct Unit {
  const char* name;
  double factor;
};

constexpr std::array<Unit, 5> kDecimalSizeUnits{
    {{"B", 1}, {"KB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}};
constexpr std::array<Unit, 5> kBinarySizeUnits{
    {{"", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}}};
constexpr std::array<Unit, 5> kDurationUnits{
    {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}}};

// Integers up to this value are exact in a double.
constexpr double kMaxSize = 0x1p53;
constexpr Duration kMaxDuration = std::chrono::hours(24 * 365);

std::string FormatQuantity(double value, const std::array<Unit, 5>& units,
                           std::string_view separator) {
  Unit unit = units.front();
  for (const Unit& larger : units) {
    // 0.9995 and above round to 1 at three digits.
    if (std::abs(value) >= larger.factor * 0.9995) unit = larger;
  }
  const double scaled = value / unit.factor;
  return std::abs(scaled) >= 100 ? fmt::format("{:.0f}{}{}", scaled, separator, unit.name)
                                 : fmt::format("{:.3g}{}{}", scaled, separator, unit.name);
}

}  // namespace

Result<Duration> ParseDuration(std::string_view text) {
  const std::optional<Duration> duration = TryParseDuration(text);
  if (!duration || *duration > kMaxDuration) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a duration of at most one year with a unit, such as 250ms, 30s or "
                     "5m, got {:?}",
                     text);
  }
  return *duration;
}

Result<uint64_t> ParseSize(std::string_view text) {
  const size_t unit_index = std::min(text.find_first_not_of("0123456789."), text.size());
  std::string unit_name(text.substr(unit_index));
  absl::StripAsciiWhitespace(&unit_name);
  double count = 0;
  if (absl::SimpleAtod(std::string(text.substr(0, unit_index)), &count)) {
    for (const auto& units : {kDecimalSizeUnits, kBinarySizeUnits}) {
      for (const Unit& unit : units) {
        if (absl::EqualsIgnoreCase(unit_name, unit.name) && count * unit.factor <= kMaxSize) {
          return static_cast<uint64_t>(std::llround(count * unit.factor));
        }
      }
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected a size of at most 8192TiB, such as 1500, 64KiB or 1.5GB, got {:?}",
                   text);
}

std::string FormatDuration(Duration duration, std::string_view separator) {
  return FormatQuantity(static_cast<double>(duration.count()), kDurationUnits, separator);
}

std::string FormatSize(uint64_t bytes) {
  return FormatQuantity(static_cast<double>(bytes), kDecimalSizeUnits, " ");
}

}  // namespace coflow
