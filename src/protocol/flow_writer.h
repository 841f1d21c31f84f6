// Verifies received flows and writes them to the store: small ones to the log, large ones to blobs
// whose progress the log records.
#pragma once

#include "protocol/inbound.h"

namespace coflow {

class FlowWriter {
 public:
  struct Callbacks {
    // The flow is verified; it is durable once the log is.
    std::function<void(InboundFlow&)> on_stored;
    // The flow's bytes were wrong or lost, and its reassembly has been reset.
    std::function<void(InboundFlow&)> on_reset;
  };

  FlowWriter(Context& context, Callbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)) {}

  // Takes what the flow's reassembly has ready.
  void Advance(InboundFlow& flow);
  // Applies a record of an earlier incarnation. `trust_blob` skips reading a finished blob back.
  void Restore(InboundFlow& flow, uint64_t durable_size, PayloadRef payload, bool trust_blob);
  void Abandon(InboundFlow& flow);
  void LogCoflow(InboundCoflow& coflow);
  // The bytes of a stored flow. A blob's payload can hold a descriptor, so it is not kept.
  [[nodiscard]] PayloadRef GetPayload(const InboundFlow& flow) const;

  void Poll();
  [[nodiscard]] bool CanWriteBlobs() const;

 private:
  void OpenBlob(InboundFlow& flow, uint64_t resume_offset);
  PayloadRef LogFlow(InboundFlow& flow, uint64_t durable_size, PayloadRef payload);
  void MarkStored(InboundFlow& flow);
  void Reset(InboundFlow& flow, bool is_checksum_failure);

  Context& context_;
  Callbacks callbacks_;
  std::vector<InboundFlow*> blob_flows_;
  uint64_t blob_version_ = 0;
  uint64_t buffered_bytes_ = 0;
  bool has_new_blob_ = false;
};

}  // namespace coflow
