// Verifies received flows and writes them to the store: the smallest in batches that share a log
// record, others in records of their own, and large ones in blobs whose progress the log records.
#pragma once

#include "core/retention/inbound.h"

namespace coflow {

class FlowWriter {
 public:
  struct Callbacks {
    // The flow is verified; after FlushBatch, it is durable once the log is.
    std::function<void(InboundFlow&)> on_stored;
    // The flow's bytes were wrong or lost, and its reassembly has been reset.
    std::function<void(InboundFlow&)> on_reset;
  };

  // `allocated_bytes` is a total to which the open batches are added.
  FlowWriter(Context& context, uint64_t& allocated_bytes, Callbacks callbacks)
      : context_(context), allocated_bytes_(allocated_bytes), callbacks_(std::move(callbacks)) {}

  // Takes what the flow's reassembly has ready.
  void Advance(InboundFlow& flow);
  // True if StoreInBatch can take the flow now.
  [[nodiscard]] static bool CanBatch(const InboundFlow& flow);
  // `bytes` are the whole flow, which its reassembly counts as received and taken.
  void StoreInBatch(InboundFlow& flow, Bytes bytes);
  // Appends the open batch to the log. Call it before anything depends on the coflow's stored
  // flows: a sync, a read, or a later record about one of them.
  void FlushBatch(InboundCoflow& coflow);
  void DiscardBatch(InboundCoflow& coflow);
  // Applies a record of an earlier incarnation. `trust_blob` skips reading a finished blob back.
  void Restore(InboundFlow& flow, uint64_t durable_size, PayloadRef payload, bool trust_blob);
  void Abandon(InboundFlow& flow);
  void LogCoflow(InboundCoflow& coflow);
  // The bytes of a stored flow. A blob's payload can hold a descriptor, so it is not kept.
  [[nodiscard]] PayloadRef GetPayload(const InboundFlow& flow, PayloadSlicer& slicer) const;

  void Poll();
  [[nodiscard]] bool CanWriteBlobs() const;

 private:
  void OpenBlob(InboundFlow& flow, uint64_t resume_offset);
  PayloadRef LogFlow(InboundFlow& flow, uint64_t durable_size, PayloadRef payload);
  // Resets the flow and returns false unless `bytes` have its checksum.
  bool Verify(InboundFlow& flow, Bytes bytes);
  void SyncEarly();
  void MarkStored(InboundFlow& flow);
  void Reset(InboundFlow& flow, bool is_checksum_failure);

  Context& context_;
  uint64_t& allocated_bytes_;
  Callbacks callbacks_;
  std::vector<InboundFlow*> blob_flows_;
  uint64_t blob_version_ = 0;
  uint64_t buffered_bytes_ = 0;
  bool has_new_blob_ = false;
};

}  // namespace coflow
