// Large flows, one file each. Runs on the blob lane.
#pragma once

#include <map>

#include "store/disk_store.h"
#include "store/shared_file.h"
#include "store/space_monitor.h"

namespace coflow {

class BlobStore {
 public:
  BlobStore(std::shared_ptr<FileSystem> file_system, Executor& executor, Duration retry_delay);

  // Adopts the blobs in `files` whose group is live, and removes the others. Blocking.
  void RecoverBlobs(const std::vector<FileInfo>& files, const std::function<bool(Group)>& is_live);

  // Call it before OpenBlob. Writes wait while `monitor` is low, until ResumeWrites.
  void SetSpaceMonitor(SpaceMonitor& monitor) { space_monitor_ = &monitor; }
  void ResumeWrites();

  // As in Store. With `replacement_checksum`, OpenBlob is Store::ReplaceBlob.
  std::unique_ptr<BlobWriter> OpenBlob(Group group, uint64_t name, uint64_t size,
                                       uint64_t resume_offset,
                                       std::optional<uint64_t> replacement_checksum = {});
  PayloadRef GetBlob(Group group, uint64_t name, uint64_t size);
  // 0 if the blob has no file.
  [[nodiscard]] uint64_t GetFileSize(Group group, uint64_t name) const;
  [[nodiscard]] uint64_t GetVersion() const { return version_; }
  // See Store::SetBlobsYielding.
  void SetYielding(bool is_yielding) { is_yielding_ = is_yielding; }
  [[nodiscard]] std::optional<Error> GetWriteError() const;
  // The error of writes or syncs that have failed repeatedly.
  [[nodiscard]] std::optional<Error> GetPersistentError() const;

  // Stops the group's writers. Its files stay until the drop is durable, and writers opened in the
  // meantime wait for that.
  void BeginDrop(Group group, LogSequence sequence);
  void FinishDrop(Group group, LogSequence sequence);
  [[nodiscard]] bool IsDropPending(Group group) const;

  void AddMetrics(StoreMetrics& metrics) const;

 private:
  struct Stream;
  struct WriteTask;
  class Writer;
  using StreamRef = std::shared_ptr<Stream>;

  struct Blob {
    uint64_t file_size = 0;
    uint32_t generation = 0;
    bool has_file = false;
    std::weak_ptr<Stream> stream;
    std::weak_ptr<SharedFile> reader_file;
  };
  using BlobsByName = std::map<uint64_t, Blob>;

  void StartNextWrite(const StreamRef& stream);
  void FinishWrite(const StreamRef& stream, const WriteTask& task);
  void RemoveFile(Group group, uint64_t name, const Blob& blob);
  void DetachReaders(Blob& blob);
  void StopStream(Stream& stream);
  void HandleSyncFailure(Error error);
  void StartSyncProbe();
  void ResumeWrites(const BlobsByName& blobs);

  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  Duration retry_delay_;
  SpaceMonitor* space_monitor_ = nullptr;
  bool has_waiting_writes_ = false;
  std::map<Group, BlobsByName> groups_;
  std::map<std::pair<Group, LogSequence>, BlobsByName> pending_drops_;
  std::vector<StreamRef> failed_streams_;
  // Set from a failed sync until a probe succeeds. Writes wait meanwhile: each failure discards a
  // whole blob, which its sender then transfers again.
  std::optional<Error> sync_error_;
  uint64_t failed_sync_count_ = 0;   // Since a blob was last synced.
  uint64_t failed_write_count_ = 0;  // Since a blob was last written.
  uint64_t open_file_count_ = 0;
  uint64_t version_ = 0;
  bool is_yielding_ = false;
  uint64_t disk_bytes_ = 0;
  uint64_t sync_count_ = 0;
  uint64_t write_error_count_ = 0;
};

}  // namespace coflow
