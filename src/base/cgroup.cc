#include "base/cgroup.h"

#include <fstream>

namespace coflow {

std::vector<Cgroup> ListCgroups(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_path,
                                std::string_view controller) {
  std::vector<Cgroup> cgroups;
  std::ifstream membership(membership_path);
  // Each line is ID:CONTROLLERS:/PATH, and that of version 2 has no controllers.
  for (std::string id, controllers, path; std::getline(membership, id, ':') &&
                                          std::getline(membership, controllers, ':') &&
                                          std::getline(membership, path);) {
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 &&
        ("," + controllers + ",").find("," + std::string(controller) + ",") == std::string::npos) {
      continue;
    }
    for (auto name = std::filesystem::path(path).relative_path();; name = name.parent_path()) {
      cgroups.push_back({mount_path / controllers / name, is_version_2});
      if (name.empty()) break;
    }
  }
  return cgroups;
}

}  // namespace coflow
