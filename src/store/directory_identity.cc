#include "store/directory_identity.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "store/try.h"

namespace coflow {
namespace {

constexpr const char* kTemporaryIdentityFileName = "identity-new";
constexpr uint64_t kMaxIdentityBytes = 64 << 10;
constexpr ptrdiff_t kMaxRecordedFingerprintCount = 3000;  // These fit in kMaxIdentityBytes.

std::string FormatIdentity(const DirectoryIdentity& identity) {
  return fmt::format("coflow-data 1\nhost {} {}\nkeys {:016x}\n", identity.host_id,
                     identity.host_name, fmt::join(identity.key_fingerprints, " "));
}

std::string DescribeIdentity(const DirectoryIdentity& identity) {
  return fmt::format("host {} (id {}) of cluster {:016x}", identity.host_name, identity.host_id,
                     identity.key_fingerprints.front());
}

// Fails with kNotFound if the directory has no record.
Result<DirectoryIdentity> LoadIdentity(FileSystem& file_system) {
  const Result<FileRef> file = file_system.Open(kIdentityFileName, OpenMode::kRead);
  COFLOW_STORE_TRY(file);
  const Result<uint64_t> size = (*file)->GetSize();
  COFLOW_STORE_TRY(size);
  std::string text(std::min(*size, kMaxIdentityBytes), '\0');
  COFLOW_STORE_TRY((*file)->Read(0, std::as_writable_bytes(std::span(text))));

  DirectoryIdentity identity;
  std::istringstream input(text);
  std::string keyword;  // The comparison below verifies the keywords and the version.
  input >> keyword >> keyword >> keyword >> identity.host_id >> identity.host_name >> keyword;
  for (uint64_t value = 0; input >> std::hex >> value;) identity.key_fingerprints.push_back(value);
  if (!identity.key_fingerprints.empty() && FormatIdentity(identity) == text) return identity;
  return MakeError(ErrorCode::kDataLoss,
                   "{} is corrupt or has a later format. Delete it only if you are sure that the "
                   "data directory is this host's",
                   file_system.GetPath(kIdentityFileName));
}

}  // namespace

Result<> CheckDirectoryIdentity(FileSystem& file_system, const DirectoryIdentity& identity) {
  const Result<DirectoryIdentity> recorded = LoadIdentity(file_system);
  if (!recorded && recorded.error().code == ErrorCode::kNotFound) return {};
  COFLOW_STORE_TRY(recorded);
  const bool is_same_host = recorded->host_id == identity.host_id;
  const bool is_same_cluster =
      std::ranges::find_first_of(recorded->key_fingerprints, identity.key_fingerprints) !=
      recorded->key_fingerprints.end();
  if (is_same_host && is_same_cluster) return {};
  return MakeError(
      ErrorCode::kConflict,
      "data directory {} belongs to {}, but this is {}. Use this host's own directory or an empty "
      "one{}",
      file_system.GetPath(""), DescribeIdentity(*recorded), DescribeIdentity(identity),
      is_same_host ? fmt::format(". If the cluster is the same and its key file was generated "
                                 "anew, delete {}",
                                 file_system.GetPath(kIdentityFileName))
                   : "");
}

Result<> SaveDirectoryIdentity(FileSystem& file_system, DirectoryIdentity identity) {
  if (const Result<DirectoryIdentity> recorded = LoadIdentity(file_system)) {
    std::vector<uint64_t> fingerprints = recorded->key_fingerprints;
    for (const uint64_t fingerprint : identity.key_fingerprints) {
      if (std::ranges::count(fingerprints, fingerprint) == 0) fingerprints.push_back(fingerprint);
    }
    identity.key_fingerprints.assign(
        fingerprints.end() - std::min(std::ssize(fingerprints), kMaxRecordedFingerprintCount),
        fingerprints.end());
    if (*recorded == identity) return {};
  }
  const std::string text = FormatIdentity(identity);
  const Result<FileRef> file = file_system.Open(kTemporaryIdentityFileName, OpenMode::kCreate);
  COFLOW_STORE_TRY(file);
  COFLOW_STORE_TRY((*file)->Truncate(0));
  COFLOW_STORE_TRY((*file)->Write(0, std::array{std::as_bytes(std::span(text))}));
  COFLOW_STORE_TRY((*file)->Sync());
  COFLOW_STORE_TRY(file_system.Rename(kTemporaryIdentityFileName, kIdentityFileName));
  return file_system.SyncDirectory();
}

}  // namespace coflow
