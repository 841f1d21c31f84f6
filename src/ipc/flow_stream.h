// The flows of a Read, which travel in bounded frames before its reply.
//
// kFlowChunks: the request id, then chunks of (flow id, checksum, flow size, chunk size, bytes).
// kFlowFile: the request id, flow id, checksum and flow size, with a read-only descriptor.
#pragma once

#include <stop_token>

#include "base/available_memory.h"
#include "ipc/flow_mapper.h"
#include "ipc/messages.h"

namespace coflow::ipc {

class FlowStreamWriter {
 public:
  FlowStreamWriter(uint64_t request_id, FlowData data)
      : request_id_(request_id), data_(std::move(data)) {}

  // Writes one frame of flows, and after the last of them the reply. Returns true once it has
  // written the reply, which is an error if a payload is unreadable.
  bool WriteNext(FrameWriter& writer);
  // True if an unwritten flow is not in memory now, or if there are too many to check quickly.
  [[nodiscard]] bool MayNeedDisk() const;
  [[nodiscard]] uint64_t GetRequestId() const { return request_id_; }
  [[nodiscard]] size_t GetFlowCount() const {
    return data_.flows.size() + data_.missing_flows.size();
  }

 private:
  Result<> WriteChunks(FrameWriter& writer);
  bool TryWriteFile(FrameWriter& writer);

  uint64_t request_id_;
  FlowData data_;
  size_t flow_index_ = 0;
  uint64_t flow_offset_ = 0;
};

// Call it before allocating `size` bytes of objects for a Read's flows, and keep the result until
// they exist. It fails unless the job then has its heap margin left. Small sizes are checked
// together.
Result<MemoryReservation> ReserveObjectBytes(uint64_t size);

// Collects and verifies the flows of one Read.
class FlowAssembler {
 public:
  // Returns the request id of a kFlowChunks, kFlowFile or kReply frame.
  static uint64_t PeekRequestId(const Frame& frame);

  // Fails only if the frame is malformed; TakeFlows reports an unusable flow.
  Result<> HandleFrame(Frame& frame);
  // A flow of one frame is verified on arrival, while its bytes are in the CPU cache. TakeFlows
  // verifies the others, which can take seconds.
  [[nodiscard]] bool HasLargeFlows() const { return !large_flows_.empty(); }
  // By default a flow in a file is copied into the job's own memory, where no later disk failure
  // can affect it, and TakeFlows fails if that memory is not available.
  void KeepMappings() { keeps_mappings_ = true; }
  // Call it after the last frame. Sorted by id.
  Result<std::vector<StoredFlow>> TakeFlows(const std::stop_token& stop = {});

 private:
  struct LargeFlow {
    StoredFlow flow;
    bool is_file_mapping = false;
  };

  Result<> HandleChunks(Frame& frame);
  Result<> HandleFile(Frame& frame);
  Result<std::vector<StoredFlow>> VerifyFlows(const std::stop_token& stop);
  void AddFlow(StoredFlow flow, const Result<uint64_t>& actual_checksum);
  void VerifyLargeFlow(StoredFlow flow, bool is_file_mapping, const std::stop_token& stop);
  void RecordError(FlowId flow_id, const Error& error);
  // Keeps the first error, and frees the flows.
  void Fail(Error error);
  void ChargeChunkBytes(uint64_t size);

  FlowMapper mapper_;
  std::vector<StoredFlow> flows_;
  std::vector<LargeFlow> large_flows_;  // Not yet verified.
  std::optional<Error> error_;
  bool keeps_mappings_ = false;
  uint64_t chunk_bytes_ = 0;
  uint64_t memory_limit_ = UINT64_MAX;  // Of `chunk_bytes_`.
  // The flow whose chunks are arriving.
  MutableBytes unfilled_bytes_;
  StoredFlow partial_flow_;
};

}  // namespace coflow::ipc
