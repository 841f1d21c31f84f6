// The bytes of the flows that this host has received for one coflow: the smallest in batches that
// share a log record, others in records of their own, and large ones in blobs.
#pragma once

#include <absl/container/btree_map.h>

#include "core/retention/manifest.h"

namespace coflow {

// The payload of a FlowListRecord.
struct MissingFlowList {
  std::vector<FlowId> flow_ids;
  // Of the manifest that has the other flows. Absent in the logs of 0.7.0 and earlier.
  std::optional<ManifestDigest> digest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_ids);
    SerializeTrailingFields(codec, digest);
  }
};

class FlowStorage {
 public:
  // `spec` is read at the first write.
  FlowStorage(NodeServices& services, LogWriter& log, const CoflowSpec& spec, CoflowKey key)
      : services_(services), log_(log), spec_(spec), group_(MakeGroup(key, GroupKind::kInbound)) {}

  // For the replay of the log. The first returns the record's index.
  uint32_t RestorePayload(PayloadRef payload);
  void RestoreProgress(const FlowRecord& record);
  void MarkLogged() { is_logged_ = true; }

  [[nodiscard]] static bool CanBatch(const Attempt& attempt);
  // Whether a batch of `flow_count` flows cannot take another, with which it would have `size`
  // bytes.
  [[nodiscard]] static bool IsBatchFull(size_t flow_count, uint64_t size);
  // `flow_count` flows, this one included, are expected to follow.
  FlowLocation AddToBatch(const Attempt& attempt, HostId sender, Bytes bytes, size_t flow_count);
  void FlushBatch();
  // `payload` is null if the flow is a finished blob.
  FlowLocation AddFlow(const Attempt& attempt, HostId sender, PayloadRef payload);

  // Records the durable prefix of a blob, so that a restart does not lose it.
  void LogProgress(const Attempt& attempt, HostId sender, uint64_t durable_size);
  // Repeats the record of a stored blob, so that a restart takes `holder` for its sender.
  void LogHolder(const Attempt& attempt, HostId holder);
  // The next start then checks the stored bytes of `attempt`, unless they are replaced before.
  void LogSuspect(const Attempt& attempt);
  // Undoes LogSuspect.
  void LogIntact(const Attempt& attempt);
  void LogMissingFlows(const MissingFlowList& list);
  void LogMissingFlowReleases(std::vector<FlowId> flow_ids);
  // The prefix of `attempt` that an earlier incarnation left in its blob. Only the first call for a
  // flow can find one.
  uint64_t TakeProgress(const Attempt& attempt);

  // A blob's payload can hold a descriptor, so it should not be kept. `flow` must be stored, or
  // have been stored at its current version.
  PayloadRef GetPayload(const ManifestFlow& flow, PayloadSlicer& slicer);
  // From this call on, GetVersion changes whenever the flow's bytes are written again.
  void TrackVersion(FlowId flow_id) { versions_.try_emplace(flow_id); }
  [[nodiscard]] uint64_t GetVersion(FlowId flow_id) const;
  [[nodiscard]] Group GetGroup() const { return group_; }
  void DropFlows();

 private:
  struct Batch {
    explicit Batch(FlowStorage& storage)
        : flush_timer(storage.services_.timers, [&storage] { storage.FlushBatch(); }) {}

    Timer flush_timer;  // Bounds the memory of stalled coflows.
    FlowBatchRecord record;
    std::shared_ptr<MemoryPayload> buffer;
    uint32_t record_index = 0;
    uint32_t size = 0;
  };

  template <typename Message>
  PayloadRef AppendRecord(const Message& record, PayloadRef payload);
  void AdvanceVersion(FlowId flow_id);

  NodeServices& services_;
  LogWriter& log_;
  const CoflowSpec& spec_;
  Group group_;
  bool is_logged_ = false;
  std::vector<PayloadRef> payloads_;  // Of the records, by FlowLocation::record_index.
  std::unique_ptr<Batch> batch_;
  absl::btree_map<FlowId, FlowRecord> restored_progress_;
  absl::btree_map<FlowId, uint64_t> versions_;
};

}  // namespace coflow
