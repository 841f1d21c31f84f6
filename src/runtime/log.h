// One line of key=value pairs for each event, on standard error. Thread-safe.
#pragma once

#include <spdlog/common.h>

#include <string_view>

namespace coflow {

void ConfigureLog(spdlog::level::level_enum minimum_level);
// `message` is quoted and escaped, so it may contain any bytes.
void LogEvent(spdlog::level::level_enum level, std::string_view event, std::string_view message);

}  // namespace coflow
