// Receives one attempt and verifies its checksum. A small one is collected in memory; a large one
// is streamed to a blob. The receiver and the transfer of copies both derive from FlowSink.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "core/replication/log_writer.h"
#include "core/transfer/inbound_transfer.h"

namespace coflow {

class FlowSink;

// The sinks' common state. It slows their grants while the disk is behind.
class SinkPool {
 public:
  SinkPool(NodeServices& services, Store& store)
      : services_(services),
        store_(store),
        eviction_timer_(services.timers, [this] { FreeStalledBuffers(); }) {}

  // Call before each Poll of the ingress port.
  void Poll();
  ReceiveBuffers& GetBuffers() { return buffers_; }
  [[nodiscard]] const ReceiveBuffers& GetBuffers() const { return buffers_; }

 private:
  friend class FlowSink;

  // The partial flows of a lost sender would otherwise hold the quota until their coflow ends.
  void FreeStalledBuffers();

  NodeServices& services_;
  Store& store_;
  ReceiveBuffers buffers_;
  absl::btree_map<uint64_t, FlowSink*> blob_sinks_;  // In the order of their creation.
  uint64_t blob_count_ = 0;
  std::optional<uint64_t> polled_blob_version_;
  uint64_t buffered_blob_bytes_ = 0;
  uint64_t buffered_headroom_bytes_ = 0;  // Those of the sinks that may use the headroom.
  std::list<FlowSink*> sinks_;
  size_t headroom_sink_count_ = 0;
  Timer eviction_timer_;
};

class FlowSink : public InboundTransfer {
 public:
  // A large attempt goes to the blob of `blob_group` that has the flow's id as its name.
  FlowSink(SinkPool& pool, InboundGroup& group, const Attempt& attempt, Group blob_group,
           bool needs_syncs)
      : InboundTransfer(group, attempt.flow_id, attempt.size),
        pool_(pool),
        checksum_(attempt.checksum),
        blob_group_(blob_group),
        needs_syncs_(needs_syncs),
        pool_entry_(pool.sinks_.insert(pool.sinks_.end(), this)) {}
  virtual ~FlowSink() {
    CloseBlob();
    pool_.headroom_sink_count_ -= can_use_headroom_;
    pool_.sinks_.erase(pool_entry_);
  }

  // Lets the flow take the space that the store keeps free. Call it before the first bytes.
  void AllowHeadroom() { pool_.headroom_sink_count_ += !std::exchange(can_use_headroom_, true); }
  // As in BlobWriter. Call it before the first bytes.
  void UseSmallWrites() { uses_small_writes_ = true; }
  // Uses Store::ReplaceBlob. Call it before the first bytes.
  void PreserveBlob() { preserves_blob_ = true; }
  [[nodiscard]] bool PreservesBlob() const { return preserves_blob_; }
  // Keeps the first `durable_size` bytes of the blob.
  void ResumeBlob(uint64_t durable_size);
  // Takes bytes from the sender. An empty flow needs one call too. It may destroy the sink.
  void AcceptBytes(uint64_t offset, Bytes bytes);
  [[nodiscard]] Attempt GetAttempt() const { return {GetFlowId(), GetSize(), checksum_}; }

 protected:
  // These two may destroy the sink. `payload` is null for a blob, which is durable by then.
  virtual void HandleVerified(PayloadRef payload) = 0;
  // The bytes have failed the checksum several times.
  virtual void HandleCorruption() = 0;
  // More of the blob has become durable.
  virtual void HandleBlobSync() {}
  virtual void HandleProgress(uint64_t /*durable_size*/) {}

 private:
  friend class SinkPool;

  void OpenBlob(uint64_t resume_offset);
  void CloseBlob();
  void CountBufferedBytes(uint64_t byte_count);
  void PollBlob();
  void ReceiveAgain(bool is_checksum_failure);

  SinkPool& pool_;
  const uint64_t checksum_;
  const Group blob_group_;
  const bool needs_syncs_;
  const std::list<FlowSink*>::iterator pool_entry_;
  bool can_use_headroom_ = false;
  bool uses_small_writes_ = false;
  bool preserves_blob_ = false;
  uint8_t checksum_failure_count_ = 0;
  std::unique_ptr<BlobWriter> blob_;
  uint64_t blob_number_ = 0;
  uint64_t synced_size_ = 0;
  uint64_t reported_size_ = 0;
};

}  // namespace coflow
