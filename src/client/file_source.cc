// The FlowSources that are files.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "client/flow_source.h"
#include "ipc/file_payload.h"
#include "ipc/parallel_checksum.h"
#include "ipc/spool_file.h"

namespace coflow {
namespace {

// A flow of up to this size is copied, so that it occupies no descriptor.
constexpr uint64_t kMaxCopiedFileBytes = 64 << 10;

struct OpenedFile {
  ipc::Descriptor descriptor;
  ipc::FileStatus status;
};

Result<OpenedFile> OpenRegularFile(const std::filesystem::path& path) {
  // O_NONBLOCK keeps a FIFO from blocking; it has no effect on a regular file.
  ipc::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (!file.IsOpen()) {
    const int error_number = errno;
    auto error = ipc::MakeSystemError(error_number, "cannot open the file");
    if (error_number == ENOENT) error.value().code = ErrorCode::kNotFound;
    return error;
  }
  return ipc::GetFileStatus(file.Get()).map([&](const ipc::FileStatus& status) {
    return OpenedFile{std::move(file), status};
  });
}

// Stops at the end of the file and not at its reported size, which is 0 or one page for the files
// of /proc and /sys, whatever they contain.
Result<PayloadRef> CopyUpTo(const OpenedFile& file, uint64_t offset, uint64_t max_size) {
  const auto copy = MemoryPayload::Allocate(max_size);
  uint64_t size = 0;
  while (size < max_size) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file.descriptor.Get(), copy->GetMutableBytes().data() + size,
                                 max_size - size, static_cast<off_t>(offset + size)));
    if (count < 0) return ipc::MakeSystemError(errno, "cannot read the file");
    if (count == 0) break;
    size += count;
  }
  copy->Truncate(size);
  return copy;
}

Result<> CheckStatusIsUnchanged(const OpenedFile& file) {
  return ipc::GetFileStatus(file.descriptor.Get())
      .and_then([&](const ipc::FileStatus& status) -> Result<> {
        if (status.size == file.status.size &&
            status.modification_time == file.status.modification_time) {
          return {};
        }
        return MakeError(ErrorCode::kDataLoss,
                         "the file was modified while it was read: it had {} bytes and now has {}",
                         file.status.size, status.size);
      });
}

// A modification time advances only once in a clock tick, and before the write copies its bytes. So
// it misses some writes, which the daemon's read detects for a flow that is not copied.
Result<> CheckBytesAreUnchanged(const OpenedFile& file, uint64_t offset, Bytes copy) {
  return CopyUpTo(file, offset, copy.size()).and_then([&](const PayloadRef& second) -> Result<> {
    if (std::ranges::equal(copy, second->GetResidentBytes())) return {};
    return MakeError(ErrorCode::kDataLoss,
                     "the file was modified while it was read: two reads of {} bytes at offset {} "
                     "differ",
                     copy.size(), offset);
  });
}

// True for /proc, /sys and their like, which store no blocks and generate a file at each read.
bool IsOnPseudoFileSystem(const OpenedFile& file) {
  struct statfs status {};
  return fstatfs(file.descriptor.Get(), &status) == 0 && status.f_blocks == 0 &&
         status.f_type != TMPFS_MAGIC && status.f_type != RAMFS_MAGIC;
}

Result<FlowSource::Impl> CopyWholeFile(const OpenedFile& file) {
  const Result<PayloadRef> copy = CopyUpTo(file, 0, kMaxCopiedFileBytes + 1);
  if (!copy) return tl::unexpected(copy.error());
  const Bytes bytes = (*copy)->GetResidentBytes();
  if (bytes.size() > kMaxCopiedFileBytes) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the file reports a size of {} bytes but has more than {}, so it is growing or "
        "generated on each read; send a copy of it",
        file.status.size, kMaxCopiedFileBytes);
  }
  FlowSource::Impl source{*copy, ComputeChecksum(bytes)};
  if (bytes.size() != file.status.size && IsOnPseudoFileSystem(file)) return source;
  return CheckBytesAreUnchanged(file, 0, bytes)
      .and_then([&] { return CheckStatusIsUnchanged(file); })
      .map([&] { return source; });
}

// Closing a FUSE file waits for its server, even in a killed process, whose locks and sockets stay
// open meanwhile. So the daemon should get a copy of such a file.
std::optional<ipc::SpoolRange> AllocateCopyIfOnFuse(const OpenedFile& file, uint64_t size) {
  struct statfs status {};
  if (fstatfs(file.descriptor.Get(), &status) != 0 || status.f_type != FUSE_SUPER_MAGIC)
    return std::nullopt;
  const Result<ipc::SpoolRange> range = ipc::AllocateSpoolRange(size);
  return range ? std::optional(*range) : std::nullopt;
}

Result<FlowSource::Impl> ReferToFile(OpenedFile file, uint64_t offset, uint64_t size,
                                     bool is_whole_file) {
  if (size > kMaxFlowBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "the flow size must be at most {}, got {}",
                     kMaxFlowBytes, size);
  }
  const std::optional<ipc::SpoolRange> copy = AllocateCopyIfOnFuse(file, size);
  const Result<uint64_t> checksum = ipc::ComputeChecksumInParallel(size, [&](uint64_t block_offset,
                                                                             MutableBytes buffer) {
    return ipc::ReadFileRange(file.descriptor.Get(), offset + block_offset, buffer, offset + size)
        .and_then([&] { return copy ? copy->WriteBytes(block_offset, buffer) : Result<>(); })
        .map([&] { return Bytes(buffer); });
  });
  if (!checksum) return tl::unexpected(checksum.error());
  if (auto unchanged = is_whole_file ? CheckStatusIsUnchanged(file) : Result<>(); !unchanged)
    return tl::unexpected(unchanged.error());
  if (copy)
    return FlowSource::Impl{ipc::MakeFilePayload(copy->file, copy->offset, size), *checksum};
  ipc::SourceFileRef shared_file = ipc::ShareSourceFile(
      {.descriptor = std::move(file.descriptor), .device = file.status.device}, file.status, 0);
  return FlowSource::Impl{ipc::MakeFilePayload(std::move(shared_file), offset, size), *checksum};
}

Result<FlowSource::Impl> LoadWholeFile(OpenedFile file) {
  const uint64_t size = file.status.size;
  if (size <= kMaxCopiedFileBytes) return CopyWholeFile(file);
  return ReferToFile(std::move(file), 0, size, /*is_whole_file=*/true);
}

// The rest of the file may change meanwhile: a job can send one range while it appends the next.
Result<FlowSource::Impl> LoadFileRange(OpenedFile file, uint64_t offset, uint64_t size) {
  if (offset > file.status.size || size > file.status.size - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and size {} exceed the file's {} bytes", offset, size,
                     file.status.size);
  }
  if (size > kMaxCopiedFileBytes)
    return ReferToFile(std::move(file), offset, size, /*is_whole_file=*/false);
  const auto copy = MemoryPayload::Allocate(size);
  return ipc::ReadFileRange(file.descriptor.Get(), offset, copy->GetMutableBytes(), offset + size)
      .and_then([&] { return CheckBytesAreUnchanged(file, offset, copy->GetResidentBytes()); })
      .map([&] {
        return FlowSource::Impl{copy, ComputeChecksum(copy->GetResidentBytes())};
      });
}

}  // namespace

Result<FlowSource> FlowSource::OpenFile(const std::filesystem::path& path) {
  auto impl = OpenRegularFile(path).and_then(LoadWholeFile);
  if (!impl) return MakeError(impl.error().code, "{}: {}", path.string(), impl.error().message);
  return FlowSource(std::make_shared<Impl>(std::move(*impl)));
}

Result<FlowSource> FlowSource::OpenFileRange(const std::filesystem::path& path, uint64_t offset,
                                             uint64_t size) {
  auto impl = OpenRegularFile(path).and_then(
      [&](OpenedFile file) { return LoadFileRange(std::move(file), offset, size); });
  if (!impl) return MakeError(impl.error().code, "{}: {}", path.string(), impl.error().message);
  return FlowSource(std::make_shared<Impl>(std::move(*impl)));
}

}  // namespace coflow
