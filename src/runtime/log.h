// One line of key=value pairs for each event, on standard error. A background thread writes the
// lines, so logging never blocks, even if nothing reads standard error. Thread-safe.
#pragma once

#include <spdlog/common.h>

#include <string_view>

namespace coflow {

// The default is `warn`, which suits a node that is embedded in a job.
void ConfigureLog(spdlog::level::level_enum minimum_level);

// `message` is quoted and escaped, so it may contain any bytes. A line is dropped if too many
// similar ones preceded it, or if too many await the writer; a later line reports the count.
void LogEvent(spdlog::level::level_enum level, std::string_view event, std::string_view message);

// Waits until every line is written, but for at most one second. Call it before exiting.
void FlushLog();

}  // namespace coflow
