// The command line and the traffic that fan_in_probe and gather_probe share.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

namespace probe {

using Options = std::map<std::string, double>;

// Sets an option for each NAME=VALUE. Prints an error and returns false for any other argument.
inline bool ParseOptions(std::span<char*> arguments, Options& options) {
  for (const std::string argument : arguments) {
    const size_t separator = std::min(argument.find('='), argument.size());
    const auto option = options.find(argument.substr(0, separator));
    const char* value = argument.c_str() + std::min(separator + 1, argument.size());
    char* end = nullptr;
    if (option != options.end()) option->second = std::strtod(value, &end);
    if (end == nullptr || end == value || *end != 0) {
      std::fprintf(stderr, "expected a known NAME=NUMBER, got \"%s\"\n", argument.c_str());
      return false;
    }
  }
  return true;
}

// A query has a timeout of 20 to 300 ms, 100 to 400 shards, and 50 KB to 5 MB of replies.
inline double DrawTimeoutSeconds(std::mt19937_64& random) {
  return 0.02 + 0.28 * std::uniform_real_distribution<>()(random);
}
inline uint32_t DrawShardCount(std::mt19937_64& random, uint32_t host_count) {
  return std::min<uint32_t>(100 + random() % 301, host_count);
}
inline double DrawTotalBytes(std::mt19937_64& random) {
  return 5e4 * std::pow(100, std::uniform_real_distribution<>()(random));
}

inline void WriteOutput(std::string_view text) {
  if (write(STDOUT_FILENO, text.data(), text.size()) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

inline double GetUnixSeconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

inline double GetCpuSeconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

}  // namespace probe
