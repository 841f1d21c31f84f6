#include "store/log_recovery.h"

#include <algorithm>
#include <array>
#include <deque>
#include <future>

#include "store/blob_file.h"
#include "store/try.h"

namespace coflow {
namespace {

constexpr uint64_t kFirstSegmentIndex = 1;

struct ScannedFrame {
  InputFrame frame;
  uint64_t payload_offset = 0;
};

struct ScanResult {
  std::vector<ScannedFrame> frames;    // The valid ones.
  uint64_t end = kSegmentHeaderBytes;  // Of the valid frames.
  uint64_t synced_offset = kSegmentHeaderBytes;
  uint64_t last_frame_number = 0;
};

Result<ScanResult> ScanFrames(const WritableSegment& segment, uint64_t limit) {
  ScanResult scan;
  while (true) {
    auto frame = ReadFrame(*segment.file, segment.salt, scan.end, limit);
    COFLOW_STORE_TRY(frame);
    std::optional<InputFrame>& input = *frame;
    if (!input || input->header.number <= scan.last_frame_number) return scan;
    const FrameHeader header = input->header;
    scan.end += header.GetFrameSize();
    scan.synced_offset = header.synced_offset;
    scan.last_frame_number = header.number;
    scan.frames.push_back({std::move(*input), scan.end - header.payload_bytes});
  }
}

// Only a frame that may be torn needs intact payloads. In a synced frame, a damaged payload fails
// its own reads, and its flow is fetched again.
Result<ScanResult> ScanActiveSegment(const WritableSegment& segment) {
  Result<ScanResult> scan = ScanFrames(segment, segment.file_size);
  COFLOW_STORE_TRY(scan);
  for (uint64_t offset = kSegmentHeaderBytes; const auto& [frame, payload_offset] : scan->frames) {
    if (offset >= scan->synced_offset) {
      const Result<bool> is_intact = VerifyPayloads(*segment.file, frame, payload_offset);
      COFLOW_STORE_TRY(is_intact);
      if (!*is_intact) return ScanFrames(segment, offset);
    }
    offset += frame.header.GetFrameSize();
  }
  return scan;
}

class Recovery {
 public:
  Recovery(std::shared_ptr<FileSystem> file_system, const StoreOptions& options)
      : file_system_(std::move(file_system)),
        options_(options),
        log_{LogIndex(options.cache_bytes)} {}

  Result<RecoveredLog> RecoverFiles(const std::vector<FileInfo>& files) {
    for (const FileInfo& file : files) {
      if (const auto index = ParseSegmentName(file.name)) file_sizes_[*index] = file.size;
    }
    if (file_sizes_.empty()) {
      // The first segment is durable before any blob is written. A new log would delete the blobs.
      const auto is_blob = [](const FileInfo& file) {
        return ParseBlobName(file.name).has_value();
      };
      if (std::ranges::none_of(files, is_blob)) return CreateLog();
      return MakeCorruptionError(file_system_->GetPath("log-*"), 0,
                                 "the directory has blobs, but every segment is missing");
    }

    const Result<ScanResult> scan = FindActiveSegment();
    COFLOW_STORE_TRY(scan);
    const uint64_t active_index = log_.active_segment.index;
    segment_ends_.erase(segment_ends_.lower_bound(active_index), segment_ends_.end());
    segment_ends_[active_index] = scan->end;
    COFLOW_STORE_TRY(LoadSegments());
    if (options_.check_record) COFLOW_STORE_TRY(CheckRecords());
    for (uint64_t offset = kSegmentHeaderBytes; const ScannedFrame& scanned : scan->frames) {
      if (!scanned.frame.entries.empty()) log_.last_frame_offset = offset;
      offset += scanned.frame.header.GetFrameSize();
    }

    COFLOW_STORE_TRY(SyncTail(*scan));
    // A crash may have interrupted CreateSegment between the rename and this sync.
    COFLOW_STORE_TRY(file_system_->SyncDirectory());
    for (auto file = file_sizes_.rbegin(); file != file_sizes_.rend(); ++file) {
      if (segment_ends_.contains(file->first)) continue;
      COFLOW_STORE_TRY(file_system_->Remove(FormatSegmentName(file->first)));
      // A gap above the active segment would look like a lost file.
      if (file->first > active_index) COFLOW_STORE_TRY(file_system_->SyncDirectory());
    }
    COFLOW_STORE_TRY(file_system_->Remove(kTemporarySegmentName));
    return std::move(log_);
  }

 private:
  Result<RecoveredLog> CreateLog() {
    const auto segment = CreateSegment(*file_system_, kTemporarySegmentName,
                                       {kFirstSegmentIndex, options_.min_segment_bytes}, options_);
    COFLOW_STORE_TRY(segment);
    log_.active_segment = *segment;
    AddSegment(*segment, kSegmentHeaderBytes);
    return std::move(log_);
  }

  [[nodiscard]] std::string GetPath(uint64_t index) const {
    return file_system_->GetPath(FormatSegmentName(index));
  }

  Result<WritableSegment> OpenSegment(uint64_t index) {
    if (!file_sizes_.contains(index)) {
      return MakeCorruptionError(GetPath(index), 0, "the file is missing");
    }
    const Result<FileRef> file = file_system_->Open(FormatSegmentName(index), OpenMode::kReadWrite);
    COFLOW_STORE_TRY(file);
    const Result<uint64_t> salt =
        ReadSegmentHeader(**file, GetPath(index), index, options_.host_id);
    COFLOW_STORE_TRY(salt);
    const Result<uint32_t> version = ReadFormatVersion(**file);
    COFLOW_STORE_TRY(version);
    log_.origin.min_format_version = std::min(log_.origin.min_format_version, *version);
    const uint64_t size = file_sizes_[index];
    return WritableSegment{index, *salt, std::max(size, options_.min_segment_bytes), size, *file};
  }

  // The active segment is the last one with a frame. Its entries list the sealed segments.
  Result<ScanResult> FindActiveSegment() {
    for (uint64_t index = file_sizes_.rbegin()->first;; --index) {
      const Result<WritableSegment> segment = OpenSegment(index);
      COFLOW_STORE_TRY(segment);
      Result<ScanResult> scan = ScanActiveSegment(*segment);
      COFLOW_STORE_TRY(scan);
      for (const ScannedFrame& scanned : scan->frames) {
        for (const Entry& entry : scanned.frame.entries) {
          if (entry.type == EntryType::kSealedSegment) segment_ends_[entry.number] = entry.size;
          if (entry.type == EntryType::kRetiredSegment) segment_ends_.erase(entry.number);
        }
      }
      log_.last_frame_number = scan->last_frame_number;
      COFLOW_STORE_TRY(CheckTail(*segment, scan->end));
      if (scan->end == kSegmentHeaderBytes && index > kFirstSegmentIndex) continue;
      log_.active_segment = *segment;
      const Result<uint32_t> version = ReadFormatVersion(*segment->file);
      COFLOW_STORE_TRY(version);
      log_.origin.active_format_version = *version;
      log_.origin.is_active_segment_copied =
          file_system_->IsUnmodifiedCopy(FormatSegmentName(index));
      return scan;
    }
  }

  // What follows `end` is a torn write, unless a later frame shows that it had been synced.
  Result<> CheckTail(const WritableSegment& segment, uint64_t end) {
    const auto headers = FindFrameHeaders(*segment.file, segment.salt, end, segment.file_size);
    COFLOW_STORE_TRY(headers);
    Result<bool> has_commit =
        HasDamagedFrameHeader(*segment.file, segment.salt, end, segment.file_size);
    COFLOW_STORE_TRY(has_commit);
    for (const FrameHeader& header : *headers) {
      if (header.synced_offset > end) {
        return MakeCorruptionError(
            GetPath(segment.index), end,
            fmt::format("invalid frame in data synced up to offset {}", header.synced_offset));
      }
      *has_commit |= header.entry_bytes > 0 && header.number > log_.last_frame_number;
      log_.last_frame_number = std::max(log_.last_frame_number, header.number);
    }
    if (*has_commit) {
      log_.warning = fmt::format(
          "discarded an incomplete or damaged commit at offset {} of {}; check the disk unless a "
          "crash or a power loss interrupted a write",
          end, GetPath(segment.index));
    }
    return {};
  }

  void AddSegment(const WritableSegment& segment, uint64_t end) {
    log_.index.GetSegments()[segment.index] = {
        std::make_shared<SharedFile>(file_system_, FormatSegmentName(segment.index)),
        segment.file_size, end};
  }

  // Each read of a scan depends on the previous one, so a single scan cannot keep a device busy.
  // The scans run ahead, and their results are applied in the order of the log.
  Result<> LoadSegments() {
    const auto policy =
        options_.recovery_thread_count > 0 ? std::launch::async : std::launch::deferred;
    std::deque<std::future<Result<ScanResult>>> scans;
    auto next = segment_ends_.begin();
    for (const auto& [index, end] : segment_ends_) {
      for (; next != segment_ends_.end() && scans.size() <= options_.recovery_thread_count;
           ++next) {
        const Result<WritableSegment> segment = OpenSegment(next->first);
        COFLOW_STORE_TRY(segment);
        AddSegment(*segment, next->second);
        scans.push_back(
            std::async(policy, ScanFrames, *segment, std::min(next->second, segment->file_size)));
      }
      COFLOW_STORE_TRY(ApplyScan(index, end, scans.front().get()));
      scans.pop_front();
    }
    return {};
  }

  Result<> CheckRecords() {
    for (const auto& [index, segment] : log_.index.GetSegments()) {
      for (const RecordRef& record : segment.records)
        COFLOW_STORE_TRY(options_.check_record(record->GetEntry().record));
    }
    return {};
  }

  Result<> ApplyScan(uint64_t index, uint64_t end, const Result<ScanResult>& scan) {
    COFLOW_STORE_TRY(scan);
    for (const auto& [frame, payload_offset] : scan->frames)
      ApplyFrame(frame, index, payload_offset);
    if (scan->end == end) return {};
    return MakeCorruptionError(GetPath(index), scan->end,
                               fmt::format("invalid frame in data synced up to offset {}", end));
  }

  void ApplyFrame(const InputFrame& frame, uint64_t segment_index, uint64_t payload_offset) {
    for (const Entry& entry : frame.entries) {
      if (entry.type > EntryType::kDrop) continue;
      log_.last_sequence = std::max(log_.last_sequence, entry.number);
      log_.origin.group_kinds.set(entry.group.kind);
      if (entry.type == EntryType::kDrop) {
        log_.index.DropGroup(entry.group, entry.number, segment_index);
      } else {
        log_.index.AddRecord(std::make_shared<LogRecord>(entry, nullptr), segment_index,
                             payload_offset, frame.header.GetBlockSeed());
        payload_offset += ComputeStoredSize(entry.size);
      }
    }
  }

  // Frames that are not known to be synced may exist only in the page cache, where a failed sync
  // may have marked them clean. Writing them again makes the sync cover them.
  Result<> SyncTail(const ScanResult& scan) {
    File& file = *log_.active_segment.file;
    std::vector<std::byte> buffer;
    for (uint64_t offset = scan.synced_offset; offset < scan.end; offset += buffer.size()) {
      buffer.resize(std::min(kBlockBytes, scan.end - offset));
      COFLOW_STORE_TRY(file.Read(offset, buffer));
      COFLOW_STORE_TRY(file.Write(offset, std::array{Bytes(buffer)}));
    }
    // The segment gets the current format version before it gets records of that version.
    COFLOW_STORE_TRY(WriteSegmentHeader(file, log_.active_segment.index, log_.active_segment.salt,
                                        options_.host_id));
    COFLOW_STORE_TRY(file.Sync());
    // The marker is optional, and the disk may be full.
    if (scan.end > scan.synced_offset + kFrameHeaderBytes) {
      std::ignore =
          WriteSyncMarker(file, scan.end, log_.active_segment.salt, ++log_.last_frame_number);
    }
    return {};
  }

  std::shared_ptr<FileSystem> file_system_;
  const StoreOptions& options_;
  RecoveredLog log_;
  std::map<uint64_t, uint64_t> file_sizes_;    // Of all segment files, by index.
  std::map<uint64_t, uint64_t> segment_ends_;  // Of the segments that are part of the log.
};

}  // namespace

Result<RecoveredLog> RecoverLog(const std::shared_ptr<FileSystem>& file_system,
                                const std::vector<FileInfo>& files, const StoreOptions& options) {
  return Recovery(file_system, options).RecoverFiles(files);
}

Result<> VerifySealedSegment(FileSystem& file_system, uint64_t index, uint64_t end,
                             HostId host_id) {
  const std::string name = FormatSegmentName(index);
  const Result<FileRef> file = file_system.Open(name, OpenMode::kRead);
  COFLOW_STORE_TRY(file);
  const Result<ScanResult> scan =
      ReadSegmentHeader(**file, name, index, host_id).and_then([&](uint64_t salt) {
        return ScanFrames({.salt = salt, .file = *file}, end);
      });
  if (scan && scan->end == end) return {};
  return MakeOverwriteError(index, scan ? scan->end : 0);
}

}  // namespace coflow
