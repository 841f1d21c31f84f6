// Durations and sizes as the user types and reads them.
#pragma once

#include <string>
#include <string_view>

#include "coflow/types.h"

namespace coflow {

// TryParseDuration for a duration of at most one year.
Result<Duration> ParseDuration(std::string_view text);
// A byte count with an optional unit (B, KB, MB, GB, TB, KiB, MiB, GiB, TiB), such as "1.5GB".
Result<uint64_t> ParseSize(std::string_view text);

// Three significant digits in the largest unit that fits: "12.5 ms", "1.2 GB".
std::string FormatDuration(Duration duration, std::string_view separator = " ");
std::string FormatSize(uint64_t bytes);

}  // namespace coflow
