// The FlowSources that are files.
#include <fcntl.h>
#include <unistd.h>

#include "client/flow_source.h"
#include "ipc/file_payload.h"
#include "ipc/parallel_checksum.h"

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

// Reads to the end of the file and not to its reported size, which is 0 or one page for the files
// of /proc and /sys, whatever they contain.
Result<FlowSource::Impl> CopyWholeFile(const OpenedFile& file) {
  const auto copy = MemoryPayload::Allocate(kMaxCopiedFileBytes + 1);
  for (MutableBytes rest = copy->GetMutableBytes(); !rest.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.descriptor.Get(), rest.data(), rest.size()));
    if (count < 0) return ipc::MakeSystemError(errno, "cannot read the file");
    if (count == 0) {
      copy->Truncate(copy->GetSize() - rest.size());
      return FlowSource::Impl{copy, ComputeChecksum(copy->GetResidentBytes())};
    }
    rest = rest.subspan(count);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file reports a size of {} bytes but has more than {}, so it is growing or "
                   "generated on each read; send a copy of it",
                   file.status.size, kMaxCopiedFileBytes);
}

Result<uint64_t> ComputeFileChecksum(const OpenedFile& file, uint64_t offset, uint64_t size) {
  if (size > kMaxFlowBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "the flow size must be at most {}, got {}",
                     kMaxFlowBytes, size);
  }
  return ipc::ComputeChecksumInParallel(size, [&](uint64_t block_offset, MutableBytes buffer) {
    return ipc::ReadFileRange(file.descriptor.Get(), offset + block_offset, buffer, offset + size)
        .map([&] { return Bytes(buffer); });
  });
}

FlowSource::Impl ReferToFile(OpenedFile file, uint64_t offset, uint64_t size, uint64_t checksum) {
  ipc::SourceFileRef shared_file = ipc::ShareSourceFile(
      {.descriptor = std::move(file.descriptor), .device = file.status.device}, file.status, 0);
  return {ipc::MakeFilePayload(std::move(shared_file), offset, size), checksum};
}

Result<FlowSource::Impl> LoadWholeFile(OpenedFile file) {
  const ipc::FileStatus before = file.status;
  if (before.size <= kMaxCopiedFileBytes) return CopyWholeFile(file);
  const Result<uint64_t> checksum = ComputeFileChecksum(file, 0, before.size);
  if (!checksum) return tl::unexpected(checksum.error());
  const Result<ipc::FileStatus> after = ipc::GetFileStatus(file.descriptor.Get());
  if (!after) return tl::unexpected(after.error());
  if (after->size != before.size || after->modification_time != before.modification_time) {
    return MakeError(ErrorCode::kDataLoss,
                     "the file was modified while it was read: it had {} bytes and now has {}",
                     before.size, after->size);
  }
  return ReferToFile(std::move(file), 0, before.size, *checksum);
}

// The rest of the file may change meanwhile: a job can send one range while it appends the next.
Result<FlowSource::Impl> LoadFileRange(OpenedFile file, uint64_t offset, uint64_t size) {
  if (offset > file.status.size || size > file.status.size - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and size {} exceed the file's {} bytes", offset, size,
                     file.status.size);
  }
  if (size > kMaxCopiedFileBytes) {
    return ComputeFileChecksum(file, offset, size).map([&](uint64_t checksum) {
      return ReferToFile(std::move(file), offset, size, checksum);
    });
  }
  const auto copy = MemoryPayload::Allocate(size);
  return ipc::ReadFileRange(file.descriptor.Get(), offset, copy->GetMutableBytes(), offset + size)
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
