#include "ipc/available_memory.h"

#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace coflow::ipc {
namespace {

// The number after the word `name`, or the first word if `name` is empty.
std::optional<uint64_t> ReadStatistic(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; word != name && file >> word;) {
  }
  uint64_t value = 0;
  return file >> value ? std::optional(value) : std::nullopt;
}

}  // namespace

uint64_t EstimateAvailableMemory() {
  constexpr std::string_view kCgroupV2Prefix = "0::/";
  const std::optional<uint64_t> kibibytes = ReadStatistic("/proc/meminfo", "MemAvailable:");
  uint64_t size = kibibytes ? *kibibytes << 10 : UINT64_MAX;
  for (const auto& [resource, name] :
       {std::pair(RLIMIT_DATA, "VmData:"), std::pair(RLIMIT_AS, "VmSize:")}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    const uint64_t used_size = ReadStatistic("/proc/self/status", name).value_or(0) << 10;
    size = std::min(size, limit.rlim_cur - std::min(limit.rlim_cur, used_size));
  }
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (!line.starts_with(kCgroupV2Prefix)) continue;
    // Each ancestor can have a limit. Its page cache can be reclaimed, so only `anon` counts as
    // used.
    for (std::filesystem::path cgroup = line.substr(kCgroupV2Prefix.size());;
         cgroup = cgroup.parent_path()) {
      const std::filesystem::path directory = "/sys/fs/cgroup" / cgroup;
      if (const std::optional<uint64_t> limit = ReadStatistic(directory / "memory.max", "")) {
        const uint64_t used_size = ReadStatistic(directory / "memory.stat", "anon").value_or(0);
        size = std::min(size, *limit - std::min(*limit, used_size));
      }
      if (!cgroup.has_relative_path()) break;
    }
  }
  return size;
}

}  // namespace coflow::ipc
