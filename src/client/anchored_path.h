#pragma once

#include <filesystem>

#include "ipc/descriptor.h"

namespace coflow {

// A path that keeps its meaning after the process changes its working directory.
class AnchoredPath {
 public:
  explicit AnchoredPath(const std::filesystem::path& path);

  // The absolute path, or one through /proc/self/fd if the process may not search an ancestor.
  [[nodiscard]] std::filesystem::path Resolve() const;
  [[nodiscard]] const std::string& GetName() const { return absolute_path_.native(); }

 private:
  std::filesystem::path path_;
  std::filesystem::path absolute_path_;
  ipc::Descriptor working_directory_;  // Open only for a relative path.
};

}  // namespace coflow
