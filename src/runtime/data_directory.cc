#include "runtime/data_directory.h"

#include <fmt/format.h>

#include "base/error.h"
#include "config/key_file.h"
#include "runtime/log.h"
#include "store/directory_identity.h"
#include "store/disk_store.h"
#include "wire/records.h"
#include "wire/tagged.h"

namespace coflow {
namespace {

constexpr std::chrono::seconds kReportedStallTime{2};
// No blob fits in less, and the log soon needs more.
constexpr uint64_t kMinAvailableBytes = 1 << 20;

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

Result<> CheckRecordHost(const std::string& path, HostId host_id, Bytes record) {
  Decoder decoder(record);
  size_t tag = 0;
  decoder(tag);
  if (tag != kTagOf<Record, legacy::LeadRecord>) return {};
  legacy::LeadRecord lead_record;
  decoder(lead_record);
  if (!decoder.IsValid() || lead_record.spec.lead == host_id) return {};
  return MakeError(ErrorCode::kConflict,
                   "data directory {} belongs to the host with id {}, but this host has id {}. Use "
                   "this host's own data directory or an empty one",
                   path, lead_record.spec.lead, host_id);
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
  if (const std::optional<Error> error = store.GetFlowWriteError()) return error->message;
  if (store.GetStallTime() >= kReportedStallTime) {
    return fmt::format("a write has not finished after {} s: the disk is stalled",
                       kReportedStallTime.count());
  }
  // A write error ends when the write is dropped, although the next one would fail too.
  if (store.GetAvailableBytes() >= kMinAvailableBytes) return std::nullopt;
  return fmt::format("No space left: the data directory has under {} bytes free",
                     kMinAvailableBytes);
}

uint64_t ChooseSegmentSize(const std::filesystem::path& directory) {
  std::error_code ignored;  // The capacity is then the largest value.
  return ComputeMaxSegmentBytes(std::filesystem::space(directory, ignored).capacity);
}

}  // namespace coflow
