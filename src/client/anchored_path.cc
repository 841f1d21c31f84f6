#include "client/anchored_path.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace coflow {

AnchoredPath::AnchoredPath(const std::filesystem::path& path) : path_(path), absolute_path_(path) {
  if (path.empty() || path.is_absolute()) return;
  std::error_code error;
  if (auto absolute_path = std::filesystem::absolute(path, error); !error)
    absolute_path_ = std::move(absolute_path);
  working_directory_ = ipc::Descriptor(open(".", O_PATH | O_DIRECTORY | O_CLOEXEC));
}

std::filesystem::path AnchoredPath::Resolve() const {
  struct stat status {};
  if (!working_directory_.IsOpen() || stat(absolute_path_.c_str(), &status) == 0 || errno != EACCES)
    return absolute_path_;
  return fmt::format("/proc/self/fd/{}", working_directory_.Get()) / path_;
}

}  // namespace coflow
