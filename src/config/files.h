// Whole-file reads and atomic writes of small configuration files.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>

#include "coflow/types.h"

namespace coflow {

struct FileContents {
  std::string text;
  struct stat status {};
};

// Refuses anything but a regular file of at most `max_bytes`.
Result<FileContents> ReadSmallFile(const std::filesystem::path& path, size_t max_bytes);

struct FileWriteOptions {
  mode_t mode = 0600;
  std::optional<std::pair<uid_t, gid_t>> owner;
  bool may_replace = true;  // Otherwise an existing file fails with kConflict.
};

// After a crash, `path` has either its old contents or `text`.
Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view text,
                             const FileWriteOptions& options);

}  // namespace coflow
