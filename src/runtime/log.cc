#include "runtime/log.h"

#include <absl/strings/escaping.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace coflow {

void ConfigureLog(spdlog::level::level_enum minimum_level) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("coflowd"));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(minimum_level);
}

void LogEvent(spdlog::level::level_enum level, std::string_view event, std::string_view message) {
  spdlog::log(level, "event={} message=\"{}\"", event,
              absl::Utf8SafeCHexEscape({message.data(), message.size()}));
}

}  // namespace coflow
