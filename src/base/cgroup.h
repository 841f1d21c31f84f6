#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace coflow {

struct Cgroup {
  std::filesystem::path directory;
  bool is_version_2 = false;
};

// The cgroups whose limits of `controller` apply to this process: its own and their ancestors.
// `membership_path` has the format of /proc/self/cgroup.
std::vector<Cgroup> ListCgroups(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_path,
                                std::string_view controller);

}  // namespace coflow
