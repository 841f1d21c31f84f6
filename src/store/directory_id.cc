#include "store/directory_id.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "store/log_format.h"
#include "store/try.h"

namespace coflow {
namespace {

constexpr const char* kTemporaryIdFileName = "directory_id-new";
// The file has a fixed size within one sector, so a power loss cannot tear an overwrite.
constexpr uint64_t kMaxIdFileBytes = 512;
constexpr uint32_t kFirstVersionWithId = 6;

struct IdFile {
  DirectoryIdRecord record;
  InodeIdentity file;
  // A copy by hard links preserves the file's inode, but not this one.
  InodeIdentity directory;
  // Of the segment at `record.position`, or zero if that is missing. A restore can replace it and
  // skip this file, which does not change with every commit.
  InodeIdentity segment;
};

std::string FormatIdFile(const IdFile& contents) {
  const auto& [id, position, is_stopped] = contents.record;
  const std::string text = fmt::format(
      "coflow-directory 1\nid {:016x}\nfile {:016x} {:016x}\ndirectory {:016x} {:016x}\n"
      "segment {:016x} {:016x}\nlog {:016x} {:016x} {:016x}\nstopped {:d}\n",
      id, contents.file.number, contents.file.generation, contents.directory.number,
      contents.directory.generation, contents.segment.number, contents.segment.generation,
      position.segment_index, position.offset, position.salt, is_stopped);
  return fmt::format("{}checksum {:016x}\n", text, ComputeChecksum(std::as_bytes(std::span(text))));
}

std::optional<IdFile> ParseIdFile(const std::string& text) {
  IdFile contents;
  auto& [id, position, is_stopped] = contents.record;
  std::istringstream input(text);
  std::string keyword;  // The comparison below verifies the keywords, the version and the checksum.
  input >> std::hex >> keyword >> keyword >> keyword >> id >> keyword >> contents.file.number >>
      contents.file.generation >> keyword >> contents.directory.number >>
      contents.directory.generation >> keyword >> contents.segment.number >>
      contents.segment.generation >> keyword >> position.segment_index >> position.offset >>
      position.salt >> keyword >> is_stopped;
  if (id == 0 || FormatIdFile(contents) != text) return std::nullopt;
  return contents;
}

// `record` with the current inodes of the file `name`, the directory and the segment.
Result<IdFile> BuildIdFile(FileSystem& file_system, const std::string& name,
                           const DirectoryIdRecord& record) {
  const Result<InodeIdentity> file = file_system.GetInodeIdentity(name);
  COFLOW_STORE_TRY(file);
  const Result<InodeIdentity> segment =
      file_system.GetInodeIdentity(FormatSegmentName(record.position.segment_index));
  return file_system.GetInodeIdentity(".").map([&](const InodeIdentity& directory) {
    return IdFile{record, *file, directory, segment.value_or(InodeIdentity{})};
  });
}

// A file that is one hole of kMaxIdFileBytes needs no free block. Its id is a hash of the inodes,
// so a copy has another. None if a later file can have the same inode identity.
Result<std::optional<IdFile>> BuildSparseIdFile(FileSystem& file_system) {
  Result<IdFile> contents = BuildIdFile(file_system, kDirectoryIdFileName, {});
  COFLOW_STORE_TRY(contents);
  if (contents->file.generation == 0) return std::nullopt;
  const std::array inodes{contents->file, contents->directory};
  contents->record.id = ComputeChecksum(std::as_bytes(std::span(inodes))) | 1;
  return *contents;
}

// None if the file is missing or corrupt.
Result<std::optional<IdFile>> ReadIdFile(FileSystem& file_system) {
  const Result<FileRef> file = file_system.Open(kDirectoryIdFileName, OpenMode::kRead);
  if (!file && file.error().code == ErrorCode::kNotFound) return std::nullopt;
  COFLOW_STORE_TRY(file);
  const Result<uint64_t> size = (*file)->GetSize();
  COFLOW_STORE_TRY(size);
  std::string text(std::min(*size, kMaxIdFileBytes), '\0');
  COFLOW_STORE_TRY((*file)->Read(0, std::as_writable_bytes(std::span(text))));
  if (text == std::string(kMaxIdFileBytes, '\0')) return BuildSparseIdFile(file_system);
  return ParseIdFile(text);
}

Result<std::optional<IdFile>> ReplaceWithSparseIdFile(FileSystem& file_system) {
  COFLOW_STORE_TRY(file_system.Remove(kDirectoryIdFileName));
  COFLOW_STORE_TRY(file_system.SyncDirectory());
  const Result<FileRef> file = file_system.Open(kDirectoryIdFileName, OpenMode::kCreate);
  COFLOW_STORE_TRY(file);
  COFLOW_STORE_TRY((*file)->Truncate(kMaxIdFileBytes));
  COFLOW_STORE_TRY((*file)->Sync());
  COFLOW_STORE_TRY(file_system.SyncDirectory());
  return BuildSparseIdFile(file_system);
}

Result<> WriteIdFile(FileSystem& file_system, const std::string& name, OpenMode mode,
                     const DirectoryIdRecord& record) {
  const Result<FileRef> file = file_system.Open(name, mode);
  COFLOW_STORE_TRY(file);
  const Result<std::string> text = BuildIdFile(file_system, name, record).map(FormatIdFile);
  COFLOW_STORE_TRY(text);
  COFLOW_STORE_TRY((*file)->Write(0, std::array{std::as_bytes(std::span(*text))}));
  COFLOW_STORE_TRY((*file)->Truncate(text->size()));
  return (*file)->Sync();
}

// Needs no free space, and keeps the file's owner.
Result<> OverwriteIdFile(FileSystem& file_system, const DirectoryIdRecord& record) {
  return WriteIdFile(file_system, kDirectoryIdFileName, OpenMode::kReadWrite, record);
}

// A crash leaves the old file or the new one, and each names its own inode.
Result<> ReplaceIdFile(FileSystem& file_system, const DirectoryIdRecord& record) {
  COFLOW_STORE_TRY(file_system.Remove(kTemporaryIdFileName));
  COFLOW_STORE_TRY(WriteIdFile(file_system, kTemporaryIdFileName, OpenMode::kCreate, record));
  COFLOW_STORE_TRY(file_system.Rename(kTemporaryIdFileName, kDirectoryIdFileName));
  return file_system.SyncDirectory();
}

struct SaveResult {
  Result<> saved;
  bool is_replaced = false;
};

SaveResult SaveIdFile(FileSystem& file_system, const DirectoryIdRecord& record) {
  if (ReplaceIdFile(file_system, record)) return {{}, true};
  std::ignore = file_system.Remove(kTemporaryIdFileName);
  return {OverwriteIdFile(file_system, record), false};
}

bool HasReached(const CommitPosition& position, const CommitPosition& recorded) {
  if (position.segment_index != recorded.segment_index)
    return position.segment_index > recorded.segment_index;
  return position.salt == recorded.salt && position.offset >= recorded.offset;
}

}  // namespace

Result<std::optional<DirectoryIdRecord>> LoadDirectoryId(FileSystem& file_system) {
  const Result<std::optional<IdFile>> loaded = ReadIdFile(file_system);
  if (!loaded) {
    return MakeError(loaded.error().code,
                     "{}. If the file is lost, delete it: the data directory then gets a new id",
                     loaded.error().message);
  }
  const std::optional<IdFile>& recorded = *loaded;
  if (!recorded) return std::nullopt;
  const Result<IdFile> current = BuildIdFile(file_system, kDirectoryIdFileName, recorded->record);
  COFLOW_STORE_TRY(current);
  // A compaction can have removed the segment since the file was written.
  const bool is_segment_replaced = recorded->segment != InodeIdentity{} &&
                                   current->segment != InodeIdentity{} &&
                                   recorded->segment != current->segment;
  if (recorded->file != current->file || recorded->directory != current->directory ||
      is_segment_replaced) {
    return std::nullopt;
  }
  return recorded->record;
}

Result<uint64_t> AdoptDirectory(FileSystem& file_system) {
  const Result<std::optional<IdFile>> loaded = ReadIdFile(file_system);
  COFLOW_STORE_TRY(loaded);
  const std::optional<IdFile>& recorded = *loaded;
  if (!recorded) {
    return MakeError(ErrorCode::kNotFound,
                     "{} is missing or corrupt, so there is no id to keep. Start the daemon: the "
                     "data directory gets a new id and catches up",
                     file_system.GetPath(kDirectoryIdFileName));
  }
  if (!recorded->record.is_stopped) {
    return MakeError(
        ErrorCode::kConflict,
        "data directory {} was copied while its daemon ran or after a crash, so it may "
        "lack acknowledged writes. Copy the original again after a clean stop, or "
        "start the daemon: the data directory gets a new id and catches up",
        file_system.GetPath(""));
  }
  COFLOW_STORE_TRY(OverwriteIdFile(file_system, recorded->record));
  return recorded->record.id;
}

DirectoryOrigin DirectoryIdWriter::Start(const std::optional<DirectoryIdRecord>& recorded,
                                         uint64_t new_id, const LogOrigin& log_origin) {
  const CommitPosition position = get_log_state_().durable_position;
  DirectoryOrigin origin = DirectoryOrigin::kReplaced;
  if (log_origin.active_format_version == 0) {
    origin = DirectoryOrigin::kCreated;
  } else if (log_origin.active_format_version < kFirstVersionWithId) {
    // A backup from before the upgrade has no id file to compare.
    if (!log_origin.is_active_segment_copied) origin = DirectoryOrigin::kUpgraded;
  } else if (recorded && HasReached(position, recorded->position)) {
    origin = DirectoryOrigin::kKept;
  }
  const bool is_kept = recorded && origin == DirectoryOrigin::kKept;
  record_ = {is_kept ? recorded->id : new_id, position};
  const SaveResult result = SaveIdFile(*file_system_, record_);
  // The old id would be valid again once the log has grown to its position. Without a file, each
  // restart would take the directory's vote.
  if (!result.saved && !is_kept) {
    if (const auto sparse = ReplaceWithSparseIdFile(*file_system_).value_or(std::nullopt))
      record_.id = sparse->record.id;
  }
  has_failed_ = !result.is_replaced;
  if (has_failed_) ScheduleRewrite();
  return origin;
}

void DirectoryIdWriter::RecordCleanStop(std::function<void(Result<>)> on_done) {
  record_.is_stopped = true;
  SubmitWrite(std::move(on_done));
}

// The first change after a pause starts a rewrite at once, so a backup from that pause is exposed
// by about the time at which the change is durable.
void DirectoryIdWriter::StartRewrite() {
  is_rewriting_ = true;
  SubmitWrite([this](const Result<>& /*saved*/) { ScheduleRewrite(); });
}

void DirectoryIdWriter::ScheduleRewrite() {
  is_rewriting_ = true;
  executor_.StartTimer(kRewriteInterval, [this] {
    is_rewriting_ = false;
    const LogState log = get_log_state_();
    if (has_failed_ || log.has_unsynced_changes || log.durable_position != record_.position)
      NoteLogChange();
  });
}

void DirectoryIdWriter::SubmitWrite(std::function<void(Result<>)> on_done) {
  record_.position = get_log_state_().durable_position;
  const auto result = std::make_shared<SaveResult>();
  executor_.Submit(IoLane::kDirectoryId,
                   {.work = [file_system = file_system_, record = record_,
                             result] { *result = SaveIdFile(*file_system, record); },
                    .completion =
                        [this, result, on_done = std::move(on_done)] {
                          has_failed_ = !result->is_replaced;
                          on_done(result->saved);
                        },
                    .sync_count = 2});
}

}  // namespace coflow
