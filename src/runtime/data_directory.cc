#include "runtime/data_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "config/key_file.h"
#include "runtime/log.h"
#include "store/directory_identity.h"
#include "store/disk_store.h"

namespace coflow {
namespace {

constexpr std::chrono::seconds kReportedStallTime{2};

DirectoryIdentity BuildDirectoryIdentity(const HostConfig& host, const Keyring& keyring) {
  return {host.id, host.name, ListKeyFingerprints(keyring)};
}

}  // namespace

Result<std::shared_ptr<FileSystem>> OpenDataDirectory(const std::string& path,
                                                      const HostConfig& host,
                                                      const Keyring& keyring) {
  return OpenPosixFileSystem(path).and_then([&](const std::shared_ptr<FileSystem>& file_system) {
    return CheckDirectoryIdentity(*file_system, BuildDirectoryIdentity(host, keyring)).map([&] {
      return file_system;
    });
  });
}

void RecordDirectoryOwner(FileSystem& file_system, const HostConfig& host, const Keyring& keyring) {
  const Result<> saved = SaveDirectoryIdentity(file_system, BuildDirectoryIdentity(host, keyring));
  if (saved) return;
  LogEvent(spdlog::level::warn, "store",
           "cannot record the data directory's host and cluster: " + saved.error().message);
}

void StoreHealthLogger::LogChanges(const DiskStore& store) {
  std::string problem = DescribeStoreProblem(store).value_or("");
  if (problem == logged_problem_) return;
  if (problem.empty()) {
    LogEvent(spdlog::level::warn, "store_recovered", "writes succeed again");
  } else {
    LogEvent(spdlog::level::err, "store_failing", problem);
  }
  logged_problem_ = std::move(problem);
}

std::optional<std::string> DescribeStoreProblem(const DiskStore& store) {
  if (const std::optional<Error> error = store.GetWriteError()) return error->message;
  if (store.GetStallTime() < kReportedStallTime) return std::nullopt;
  return fmt::format("a write has not finished after {} s: the disk is stalled",
                     kReportedStallTime.count());
}

uint64_t ChooseSegmentSize(const std::filesystem::path& directory) {
  constexpr uint64_t kMinSegmentCount = 32;
  constexpr uint64_t kSmallDiskSegmentBytes = 1 << 20;
  std::error_code ignored;  // The capacity is then the largest value.
  const uint64_t capacity = std::filesystem::space(directory, ignored).capacity;
  return std::clamp(std::bit_floor(capacity / kMinSegmentCount), kSmallDiskSegmentBytes,
                    StoreOptions().max_segment_bytes);
}

}  // namespace coflow
