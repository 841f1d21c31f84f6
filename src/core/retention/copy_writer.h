// Writes the second copy of each flow that this host sends to its own disk, while the flow is being
// transferred. The job's memory or file is then not needed after its Send.
//
// A large flow is copied only a little ahead of its grants. So it uses the disk at the rate that
// the ports allow it, and a flow that is never granted is not copied.
#pragma once

#include "core/retention/copy_store.h"

namespace coflow {

class CopyWriter {
 public:
  // `is_source_changed`: the bytes of a blob do not match its checksum.
  using Callback = std::function<void(const CopyId& id, bool is_source_changed)>;

  // `on_finished` runs when a copy is synced, or has failed because its source is unreadable or
  // does not match the checksum.
  CopyWriter(NodeServices& services, LogWriter& log, CopyStore& copies, Callback on_finished);

  // Starts or continues a copy, of which the first `granted_size` bytes are due. Earlier deadlines
  // are served first.
  void ExtendCopy(CoflowKey key, const CopyRecord& record, const PayloadRef& source,
                  uint64_t granted_size, Time deadline);
  // Releases the source. A copy that is already in the copy store stays there.
  void CancelCopy(const CopyId& id);
  // Whether a read from the device of the copy's source has been running since `time`.
  [[nodiscard]] bool IsStalledSince(const CopyId& id, Time time) const;
  // Call once in each iteration of the event loop, so that its copies share a sync.
  void Poll();

 private:
  struct Job {
    Job() = default;
    Job(const Job&) = delete;
    Job& operator=(const Job&) = delete;

    [[nodiscard]] bool IsBlob() const;

    CopyRecord record;
    PayloadRef source;
    Time deadline;
    Group group;
    uint64_t due_size = 0;
    uint64_t offset = 0;  // Of the first byte that is neither stored nor being read.
    bool is_reading = false;
    std::unique_ptr<BlobWriter> blob;
  };
  // The jobs with due bytes. Each source device has its own, so a stalled one delays no other.
  struct Queue {
    absl::btree_set<std::pair<Time, CopyId>> jobs;
    size_t read_count = 0;
  };
  using QueueKey = std::pair<uint64_t, bool>;  // The device, and whether the copies are blobs.
  struct SourceRead {
    CopyId id;
    Group group;  // Tells a cancelled job from its successor.
    QueueKey queue_key;
    std::shared_ptr<PayloadRead> read;
    Time start_time;
  };
  // Consecutive small copies for one receiver, which share a record.
  struct SharedRecord {
    CoflowKey key = 0;
    CopyBatchRecord record;
    std::vector<PayloadRef> payloads;
    uint64_t size = 0;
  };
  // The records that one Poll has appended.
  struct Batch {
    std::vector<CopyId> ids;
    uint64_t size = 0;
    Duration sync_delay = Duration::max();
  };

  static QueueKey GetQueueKey(const Job& job) {
    return {job.source->GetSourceDevice(), job.IsBlob()};
  }
  void EnqueueIfDue(const CopyId& id, const Job& job);
  [[nodiscard]] bool HasDiskRoom(const Job& job) const;
  void ForgetReleasedSources();
  [[nodiscard]] uint64_t GetUnsyncedLimit(const CoflowSpec& spec) const;
  void PollBlobs();
  void FinishReads();
  // Returns false if it has left work for the next slice.
  bool StartChunks();
  // Returns the size of the chunk.
  uint64_t StartChunk(const CopyId& id, Job& job);
  void StoreChunk(const CopyId& id, Job& job, PayloadRef chunk);
  void AppendCopy(const CopyId& id, Job& job, PayloadRef payload);
  void FlushSharedRecord();
  void FailCopy(const CopyId& id, bool is_source_changed = false);

  NodeServices& services_;
  LogWriter& log_;
  CopyStore& copies_;
  Callback on_finished_;
  std::map<CopyId, Job> jobs_;
  std::map<QueueKey, Queue> queues_;
  std::vector<SourceRead> reads_;
  absl::btree_set<CopyId> open_blobs_;
  std::optional<uint64_t> polled_blob_version_;
  uint64_t buffered_blob_bytes_ = 0;
  // The sources of cancelled blobs, with their sizes. A chunk whose write has not returned keeps
  // its whole source in memory.
  std::vector<std::pair<std::weak_ptr<const Payload>, uint64_t>> pinned_sources_;
  uint64_t pinned_source_bytes_ = 0;
  uint64_t unsynced_log_bytes_ = 0;
  SharedRecord shared_;
  Batch batch_;
  Timer poll_timer_;  // Only causes a Poll.
};

}  // namespace coflow
