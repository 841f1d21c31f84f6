#include "runtime/stamp_log.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/mman.h>
#include <unistd.h>

#include "ipc/payloads.h"

namespace coflow {
namespace {

constexpr uint64_t kWindowBytes = 128 << 10;
constexpr uint64_t kAlignmentBytes = 64 << 10;  // A multiple of every page size.
constexpr uint64_t kMaxLineBytes = 128;

}  // namespace

Result<std::unique_ptr<StampLogWriter>> StampLogWriter::Open(const std::filesystem::path& path) {
  const std::string failure = fmt::format("cannot open the stamp log {}", path.string());
  ipc::Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.IsOpen()) return ipc::MakeSystemError(errno, failure);
  const auto size =
      ipc::GetFileStatus(file.Get()).map([](const ipc::FileStatus& status) { return status.size; });
  if (!size) return MakeError(size.error().code, "{}: {}", failure, size.error().message);

  // After SIGKILL the file ends in NUL bytes, possibly after a part of a line.
  std::string tail(std::min(*size, 2 * kWindowBytes), '\0');
  const uint64_t tail_offset = *size - tail.size();
  if (pread(file.Get(), tail.data(), tail.size(), static_cast<off_t>(tail_offset)) < 0) {
    return ipc::MakeSystemError(errno, failure);
  }
  const uint64_t end = tail.ends_with('\0') ? tail_offset + (tail.rfind('\n') + 1) : *size;
  return std::make_unique<StampLogWriter>(std::move(file), end);
}

StampLogWriter::~StampLogWriter() {
  if (window_ == nullptr) return;
  munmap(window_, kWindowBytes);
  [[maybe_unused]] const int result = ftruncate(file_.Get(), static_cast<off_t>(size_));
}

Result<> StampLogWriter::MapWindow() {
  const uint64_t offset = size_ - size_ % kAlignmentBytes;
  // With its blocks allocated, a store to the mapping cannot raise SIGBUS on a full disk.
  const int error_number = posix_fallocate(file_.Get(), static_cast<off_t>(offset), kWindowBytes);
  if (error_number != 0) return ipc::MakeSystemError(error_number, "cannot extend the stamp log");
  void* address = mmap(nullptr, kWindowBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.Get(),
                       static_cast<off_t>(offset));
  if (address == MAP_FAILED) return ipc::MakeSystemError(errno, "cannot map the stamp log");
  if (window_ != nullptr) munmap(window_, kWindowBytes);
  window_ = static_cast<char*>(address);
  window_offset_ = offset;
  return {};
}

Result<> StampLogWriter::Append(Time now, const Stamp& stamp) {
  if (window_ == nullptr || size_ + kMaxLineBytes > window_offset_ + kWindowBytes) {
    if (auto mapped = MapWindow(); !mapped) return mapped;
  }
  char* start = window_ + (size_ - window_offset_);
  size_ += fmt::format_to(start, FMT_COMPILE("{},{},{:x},{},{}\n"), now.time_since_epoch().count(),
                          static_cast<int>(stamp.kind), stamp.key, stamp.value, stamp.destination) -
           start;
  return {};
}

}  // namespace coflow
