#pragma once

#include <optional>
#include <string_view>

#include "coflow/types.h"

namespace coflow {

// Parses "0", or terms of a non-negative number and a unit from nanoseconds to hours, such as
// "250ms", "30 mins" or "1h30m". A unit must match as a whole word.
std::optional<Duration> TryParseDuration(std::string_view text);

}  // namespace coflow
