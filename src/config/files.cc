#include "config/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "absl/cleanup/cleanup.h"
#include "base/error.h"

namespace coflow {
namespace {

// Describes errno.
tl::unexpected<Error> MakeFileError(const char* action, const std::filesystem::path& path) {
  const int error = errno;
  const ErrorCode code = error == ENOENT                     ? ErrorCode::kNotFound
                         : error == EEXIST                   ? ErrorCode::kConflict
                         : error == EACCES || error == EPERM ? ErrorCode::kPermissionDenied
                                                             : ErrorCode::kUnavailable;
  return MakeError(code, "cannot {} {}: {}", action, path.string(), std::strerror(error));
}

bool SyncDirectory(const std::filesystem::path& path) {
  const int descriptor = open(path.empty() ? "." : path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const absl::Cleanup closer = [&] { close(descriptor); };
  return fsync(descriptor) == 0;
}

}  // namespace

Result<FileContents> ReadSmallFile(const std::filesystem::path& path, size_t max_bytes) {
  // O_NONBLOCK keeps the open of a FIFO from waiting for a writer.
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return MakeFileError("read", path);
  const absl::Cleanup closer = [&] { close(descriptor); };
  FileContents contents;
  if (fstat(descriptor, &contents.status) != 0) return MakeFileError("read", path);
  if (!S_ISREG(contents.status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a regular file", path.string());
  }
  const auto size = static_cast<size_t>(contents.status.st_size);
  if (size > max_bytes) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit is {}", path.string(),
                     size, max_bytes);
  }
  contents.text.resize(size);
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = read(descriptor, contents.text.data() + offset, size - offset);
    if (count < 0) return MakeFileError("read", path);
    if (count == 0) {
      return MakeError(ErrorCode::kUnavailable, "{} shrank while it was read", path.string());
    }
    offset += count;
  }
  return contents;
}

Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view text,
                             const FileWriteOptions& options) {
  // A symbolic link stays, and its target is replaced.
  std::error_code error;
  std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) target = path;

  std::string temporary_path = target.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("write", path);
  const absl::Cleanup remover = [&] {
    close(descriptor);
    unlink(temporary_path.c_str());
  };
  while (!text.empty()) {
    const ssize_t count = write(descriptor, text.data(), text.size());
    if (count < 0) return MakeFileError("write", path);
    text.remove_prefix(count);
  }
  const auto publish = options.may_replace ? &std::rename : &link;
  if ((options.owner && fchown(descriptor, options.owner->first, options.owner->second) != 0) ||
      fchmod(descriptor, options.mode) != 0 || fsync(descriptor) != 0 ||
      publish(temporary_path.c_str(), target.c_str()) != 0 ||
      !SyncDirectory(target.parent_path())) {
    return MakeFileError("write", path);
  }
  return {};
}

}  // namespace coflow
