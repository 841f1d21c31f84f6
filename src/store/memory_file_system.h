// A deterministic disk for the simulator and tests. Single-threaded.
#pragma once

#include <limits>

#include "store/file_system.h"

namespace coflow {

class MemoryFileSystem final : public FileSystem {
 public:
  static constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

  struct Disk;
  using Snapshot = std::shared_ptr<const Disk>;

  MemoryFileSystem();

  Result<FileRef> Open(const std::string& name, OpenMode mode) override;
  Result<std::vector<FileInfo>> ListFiles() override;
  Result<> Rename(const std::string& from, const std::string& to) override;
  Result<> Remove(const std::string& name) override;
  Result<> SyncDirectory() override;
  Result<InodeIdentity> GetInodeIdentity(const std::string& name) override;
  [[nodiscard]] uint64_t GetAvailableBytes() const override;
  [[nodiscard]] std::string GetPath(const std::string& name) const override { return name; }

  // Destroy the store and discard its jobs before LosePower, any restore and Wipe.

  // Keeps or loses each unsynced 512-byte sector, file size and directory change, by `seed`.
  void LosePower(uint64_t seed);
  // The current contents, including which of them are unsynced. Pages are shared, so it is cheap.
  [[nodiscard]] Snapshot TakeSnapshot() const;
  // At block level: the inodes are those of the snapshot.
  void Restore(const Snapshot& snapshot);
  // Like `rm -r` and `cp -a`: the directory and its files get new inodes.
  void RestoreFiles(const Snapshot& snapshot);
  // Like `rsync --inplace --delete`: only the names that do not exist now get new inodes.
  void OverwriteFiles(const Snapshot& snapshot);
  void Wipe();

  // Writes that would grow the sum of the file sizes above `bytes` fail with kResourceExhausted.
  void SetCapacity(uint64_t bytes);
  [[nodiscard]] uint64_t GetUsedBytes() const;
  // Inverts one byte. False if the file or the offset does not exist.
  bool CorruptByte(const std::string& name, uint64_t offset);
  // After `count` more modifying operations, all of them fail: a crash point inside a job.
  // kUnlimited ends the failures, and so does LosePower.
  void FailAfterOperations(uint64_t count);
  // The next File::Sync fails and, as on Linux, its dirty pages stay readable but are never
  // written unless they are modified again.
  void FailNextSync();
  // From now on, this name can be neither opened nor removed.
  void DamageInode(const std::string& name);
  // From now on, the files look as if a copy had preserved their modification times.
  void MarkFilesAsCopies() { has_copied_files_ = true; }
  bool IsUnmodifiedCopy(const std::string& /*name*/) override { return has_copied_files_; }

 private:
  std::shared_ptr<Disk> disk_;
  bool has_copied_files_ = false;
};

}  // namespace coflow
