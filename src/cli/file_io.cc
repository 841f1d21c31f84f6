#include "cli/file_io.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <random>

#include "base/error.h"

namespace coflow {
namespace {

constexpr size_t kChunkBytes = 1 << 20;

tl::unexpected<Error> MakeFileError(std::string_view action, const std::filesystem::path& path,
                                    int error_number = errno) {
  ErrorCode code = ErrorCode::kInternal;
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) {
    code = ErrorCode::kResourceExhausted;
  } else if (error_number == EACCES || error_number == EPERM || error_number == EROFS) {
    code = ErrorCode::kPermissionDenied;
  } else if (error_number == ENOENT || error_number == ENOTDIR || error_number == EISDIR ||
             error_number == ENAMETOOLONG) {
    code = ErrorCode::kInvalidArgument;
  }
  return MakeError(code, "cannot {} {}: {}", action, path.string(), std::strerror(error_number));
}

// Returns the number of bytes read, which is short only at the end of the input, or -1.
ssize_t ReadAll(int descriptor, MutableBytes buffer, int cancel_event = -1) {
  size_t size = 0;
  while (size < buffer.size()) {
    if (cancel_event >= 0) {
      std::array entries{pollfd{descriptor, POLLIN}, pollfd{cancel_event, POLLIN}};
      if (TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), -1)) < 0) return -1;
      if (entries[1].revents != 0) {
        errno = ECANCELED;
        return -1;
      }
    }
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(descriptor, buffer.data() + size, buffer.size() - size));
    if (count < 0) return -1;
    if (count == 0) break;
    size += count;
  }
  return static_cast<ssize_t>(size);
}

class FlowReaderPayload final : public Payload {
 public:
  explicit FlowReaderPayload(const FlowReader& flow) : flow_(flow) {}
  [[nodiscard]] uint64_t GetSize() const override { return flow_.GetSize(); }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return flow_.ReadBytes(offset, destination);
  }

 private:
  const FlowReader& flow_;
};

// Calls `consume` for each chunk of the flow, until it returns false.
Result<bool> VisitChunks(const Payload& flow, const std::function<bool(Bytes)>& consume) {
  std::vector<std::byte> chunk;
  for (uint64_t offset = 0; offset < flow.GetSize(); offset += chunk.size()) {
    chunk.resize(std::min<uint64_t>(flow.GetSize() - offset, kChunkBytes));
    if (auto read = flow.Read(offset, chunk); !read) return tl::unexpected(read.error());
    if (!consume(chunk)) return false;
  }
  return true;
}

// Succeeds if `path` is a regular file that holds exactly the flow's bytes, and syncs it.
Result<> AdoptExistingFile(const std::filesystem::path& path, const Payload& flow) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW);
  const absl::Cleanup closer = [&] { descriptor >= 0 && close(descriptor); };
  struct stat status {};
  Result<bool> is_equal = descriptor >= 0 && fstat(descriptor, &status) == 0 &&
                          S_ISREG(status.st_mode) &&
                          static_cast<uint64_t>(status.st_size) == flow.GetSize();
  std::vector<std::byte> existing;
  if (*is_equal) {
    is_equal = VisitChunks(flow, [&](Bytes chunk) {
      existing.resize(chunk.size());
      return ReadAll(descriptor, existing) == std::ssize(chunk) &&
             std::memcmp(existing.data(), chunk.data(), chunk.size()) == 0;
    });
  }
  if (!is_equal) return tl::unexpected(is_equal.error());
  if (!*is_equal) {
    return MakeError(ErrorCode::kConflict,
                     "{} exists with other content; pass --overwrite or another path",
                     path.string());
  }
  if (fsync(descriptor) != 0) return MakeFileError("sync", path);
  return {};
}

// Gives a file the name `path`, or fails with EEXIST. NFS lacks RENAME_NOREPLACE, and FAT lacks
// hard links. Some FUSE file systems lack both; the kernel has then just found that `path` is
// absent.
int PublishWithoutReplacing(const char* temporary_path, const char* path) noexcept {
  if (link(temporary_path, path) == 0) return 0;
  if (errno != EPERM && errno != EOPNOTSUPP && errno != ENOSYS) return -1;
  if (renameat2(AT_FDCWD, temporary_path, AT_FDCWD, path, RENAME_NOREPLACE) == 0) return 0;
  return errno == EINVAL ? rename(temporary_path, path) : -1;
}

}  // namespace

bool WriteAll(int descriptor, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (count < 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

Result<std::string> ReadStream(int descriptor, std::string_view name, size_t max_bytes,
                               int cancel_event) {
  std::string text;
  std::array<char, 64 << 10> chunk;
  while (text.size() <= max_bytes) {
    const ssize_t size =
        ReadAll(descriptor, std::as_writable_bytes(std::span(chunk)), cancel_event);
    if (size < 0) return MakeFileError("read", name);
    text.append(chunk.data(), size);
    if (size < std::ssize(chunk) && text.size() <= max_bytes) return text;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{} must have at most {} bytes, got more", name,
                   max_bytes);
}

Result<std::string> ReadInputFile(const std::string& path, size_t max_bytes) {
  if (path == "-") return ReadStream(STDIN_FILENO, "stdin", max_bytes);
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("open", path);
  const absl::Cleanup closer = [&] { close(descriptor); };
  return ReadStream(descriptor, path, max_bytes);
}

Result<FlowSource> ReadFlowSource(int descriptor, size_t memory_limit_bytes) {
  const std::shared_ptr<MemoryPayload> payload = MemoryPayload::Allocate(memory_limit_bytes);
  const MutableBytes buffer = payload->GetMutableBytes();
  ssize_t size = ReadAll(descriptor, buffer);
  if (size < 0) return MakeFileError("read", "stdin");
  if (size < std::ssize(buffer)) return FlowSource::Borrow(buffer.first(size), payload);

  // /tmp is often in memory.
  const char* const directory = std::getenv("TMPDIR");
  std::string path = fmt::format("{}/coflow-stdin.XXXXXX", directory ? directory : "/var/tmp");
  const int spool_descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (spool_descriptor < 0) return MakeFileError("create", path);
  const absl::Cleanup closer = [&] { close(spool_descriptor); };
  unlink(path.c_str());
  while (size > 0) {
    if (!WriteAll(spool_descriptor, buffer.first(size))) return MakeFileError("write", path);
    size = ReadAll(descriptor, buffer);
    if (size < 0) return MakeFileError("read", "stdin");
  }
  return FlowSource::OpenFile(fmt::format("/proc/self/fd/{}", spool_descriptor));
}

Result<> CreateOutputDirectory(const std::filesystem::path& directory) {
  if (directory.empty()) return MakeError(ErrorCode::kInvalidArgument, "the output path is empty");
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : directory) {
    prefix /= component;
    if (mkdir(prefix.c_str(), 0777) == 0) {
      if (auto synced = SyncDirectory(prefix / ".."); !synced) return synced;
    } else if (errno != EEXIST) {
      return MakeFileError("create the directory", prefix);
    }
  }
  if (access((directory / ".").c_str(), R_OK | W_OK | X_OK) != 0) {
    return MakeFileError("write to the directory", directory);
  }
  return {};
}

Result<> WriteOutputFile(const std::filesystem::path& path, Bytes bytes, bool overwrite) {
  return WriteOutputFile(path, FlowReader({.bytes = bytes}), overwrite);
}

Result<> WriteOutputFile(const std::filesystem::path& path, const FlowReader& flow,
                         bool overwrite) {
  return WriteOutputFile(path, FlowReaderPayload(flow), overwrite);
}

Result<> WriteOutputFile(const std::filesystem::path& path, const Payload& flow, bool overwrite) {
  const std::filesystem::path temporary_path =
      path.parent_path() / fmt::format(".coflow-{}-{:08x}.tmp", getpid(), std::random_device()());
  const int descriptor =
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  if (descriptor < 0) return MakeFileError("create", path);
  const absl::Cleanup remover = [&] {
    close(descriptor);
    unlink(temporary_path.c_str());
  };
  const auto is_written =
      VisitChunks(flow, [&](Bytes chunk) { return WriteAll(descriptor, chunk); });
  if (!is_written) return tl::unexpected(is_written.error());
  if (!*is_written || fsync(descriptor) != 0) return MakeFileError("write", path);
  if ((overwrite ? rename : PublishWithoutReplacing)(temporary_path.c_str(), path.c_str()) == 0)
    return {};
  if (errno == EEXIST && !overwrite) return AdoptExistingFile(path, flow);
  return MakeFileError("create", path);
}

Result<> SyncDirectory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return MakeFileError("open", directory);
  const absl::Cleanup closer = [&] { close(descriptor); };
  if (fsync(descriptor) != 0) return MakeFileError("sync", directory);
  return {};
}

}  // namespace coflow
