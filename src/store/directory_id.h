// The id of one life of a data directory. The directory keeps its id only while its log has
// everything that was made durable under that id, so a copy or a restored backup gets a new one.
//
// The file records its own inode and birth time, which no copy preserves, and is replaced by a new
// inode as the log advances, which exposes a copy in place. See journal/directory-id.md.
#pragma once

#include "store/executor.h"
#include "store/file_system.h"
#include "store/log_recovery.h"

namespace coflow {

inline constexpr const char* kDirectoryIdFileName = "directory_id";

// The contents of the file, apart from the inodes.
struct DirectoryIdRecord {
  uint64_t id = 0;
  CommitPosition position;  // The log was durable at least up to here.
  bool is_stopped = false;

  bool operator==(const DirectoryIdRecord&) const = default;
};

// The recorded id, or none if the file is missing or corrupt, or has been copied. Blocking.
Result<std::optional<DirectoryIdRecord>> LoadDirectoryId(FileSystem& file_system);

// Makes a cleanly stopped directory that has been moved keep its id, and returns the id. Fails with
// kNotFound without an intact record, and with kConflict after any other stop. Blocking.
Result<uint64_t> AdoptDirectory(FileSystem& file_system);

// Chooses the id at the start, and keeps the file current. A failed write is retried, and never
// fails the store: a full disk must not prevent the start that would free it.
class DirectoryIdWriter {
 public:
  // The log advances at most this long without a replacement of the file.
  static constexpr Duration kRewriteInterval = std::chrono::seconds(1);

  struct LogState {
    CommitPosition durable_position;
    bool has_unsynced_changes = false;
  };

  DirectoryIdWriter(std::shared_ptr<FileSystem> file_system, Executor& executor,
                    std::function<LogState()> get_log_state)
      : file_system_(std::move(file_system)),
        executor_(executor),
        get_log_state_(std::move(get_log_state)) {}

  // Keeps the `recorded` id if the log has reached its position, and otherwise takes `new_id`.
  // Call it once, before the log changes. Blocking.
  DirectoryOrigin Start(const std::optional<DirectoryIdRecord>& recorded, uint64_t new_id,
                        const LogOrigin& log_origin);
  [[nodiscard]] uint64_t GetId() const { return record_.id; }
  // Call it for each Append and Drop.
  void NoteLogChange() {
    if (!is_rewriting_ && !record_.is_stopped) StartRewrite();
  }
  // As in DiskStore.
  void RecordCleanStop(std::function<void(Result<>)> on_done);

 private:
  void StartRewrite();
  void ScheduleRewrite();
  void SubmitWrite(std::function<void(Result<>)> on_done);

  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  std::function<LogState()> get_log_state_;
  DirectoryIdRecord record_;  // The last one that was submitted.
  bool has_failed_ = false;
  bool is_rewriting_ = false;  // A write or the interval after it is running.
};

}  // namespace coflow
