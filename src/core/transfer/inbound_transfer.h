// The bytes of one announced flow at its receiver: grants them in the flow's turns, collects them,
// and requests them again when they are overdue. The owner finds the transfer for each frame,
// verifies the checksum and consumes the bytes.
#pragma once

#include "core/transfer/inbound_group.h"
#include "core/transfer/reassembly.h"

namespace coflow {

enum class InboundTransferState : uint8_t {
  kDetached,   // No sender is known to hold the flow, so nothing is granted.
  kReceiving,  // Bytes are granted in the flow's turns.
  kStalled,    // Granted bytes are overdue. No more are granted until some arrive.
  kReceived,   // Every byte has arrived.
};

constexpr bool IsValidTransition(InboundTransferState from, InboundTransferState to) {
  using enum InboundTransferState;
  return to == kDetached || (from != kReceived && (to != kStalled || from == kReceiving));
}

class InboundTransfer {
 public:
  // Starts detached, or received if `size` is 0.
  InboundTransfer(InboundGroup& group, FlowId flow_id, uint64_t size);
  InboundTransfer(const InboundTransfer&) = delete;
  InboundTransfer& operator=(const InboundTransfer&) = delete;
  // A received flow stays counted in its group, so its transfer can be freed at once.
  ~InboundTransfer();

  // Requests the missing bytes from `sender`, which sends the first `granted_size` bytes without a
  // further grant. Call it again to change the sender. It does nothing to a received flow.
  void Start(HostId sender, uint64_t granted_size);
  // Stops requesting bytes, and keeps those that have arrived.
  void Detach();
  // Detaches and discards all bytes. The first `prefix_size` then count as received and taken.
  void Reset(uint64_t prefix_size = 0);
  // If the sender or a paused consumer has stalled the flow for a second, frees the bytes that were
  // not yet taken. They are requested again.
  void FreeBuffersIfStalled();

  // Takes the payload of an announcement or a DataFrame from the sender. Returns how many bytes
  // were new; bytes that were not granted are ignored. No `bytes` at a positive `offset` mean that
  // the sender has not yet sent the bytes before it.
  uint64_t AcceptData(uint64_t offset, Bytes bytes);
  // Takes the first bytes, which the owner has collected itself until `data_time`, right after
  // Start. It then checks for a stall at once.
  void AcceptPrefix(Bytes bytes, Time data_time);
  // The next bytes in order, or null until they are complete. A flow of 1 to kMaxLoggedFlowBytes
  // bytes is one chunk, and with ReceiveBuffers::keeps_whole_flows so is a larger one.
  PayloadRef TakeChunk();

  [[nodiscard]] InboundTransferState GetState() const { return state_; }
  [[nodiscard]] bool IsReceived() const { return state_ == InboundTransferState::kReceived; }
  // A GrantFrame has been sent, which also tells the sender that its announcement arrived.
  [[nodiscard]] bool WasGranted() const { return has_had_turn_; }
  [[nodiscard]] FlowId GetFlowId() const { return flow_id_; }
  [[nodiscard]] HostId GetSender() const { return sender_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  [[nodiscard]] uint64_t GetReceivedSize() const { return reassembly_.GetReceivedSize(); }
  // Granted, and not yet received.
  [[nodiscard]] uint64_t GetOutstandingSize() const { return granted_size_ - GetReceivedSize(); }

 private:
  friend class InboundGroup;
  using LostRanges = absl::InlinedVector<Range, 4>;

  // A probe is a repeated grant of overdue bytes.
  enum class Probe : uint8_t { kNone, kSent, kAnswered };
  // A grant whose first byte is awaited.
  struct RttSample {
    uint64_t offset;
    Time time;
  };

  [[nodiscard]] NodeServices& GetServices() const { return group_.ports_.GetServices(); }
  [[nodiscard]] IngressPort& GetPort() const { return group_.ports_.GetIngress(); }
  [[nodiscard]] uint64_t GetDatagramCapacity() const;
  [[nodiscard]] LostRanges FindLostRanges(uint64_t max_size) const;
  // A query lacks bytes before others that have arrived, so it should not wait for a timeout.
  [[nodiscard]] bool HasUrgentGap() const;
  [[nodiscard]] bool CanStream(ServiceClass service_class) const;
  void UpdateRemainingWork();
  void ChangeState(InboundTransferState state);
  void SetProbe(Probe probe);
  // The memory that the flow needs from its first grant on.
  [[nodiscard]] uint64_t GetReservationSize() const;
  void SetReservation(bool has_reservation);
  // Call after the buffers or the reservation have changed.
  void UpdateMemoryBudget();
  // The sender has responded that the probed bytes are still in its queue.
  void HandleSenderQueue();
  void StopAwaiting();
  void Enqueue();
  void Dequeue();
  // Takes the flow's turn. Returns false if the port has no room.
  bool Grant(ServiceClass service_class);
  void PostGrant(Range range, ServiceClass service_class);
  [[nodiscard]] Urgency GetRetryUrgency() const;
  void HandleTimeout();

  InboundGroup& group_;
  const FlowId flow_id_;
  const uint64_t size_;
  HostId sender_ = kUnknownHost;
  InboundTransferState state_ = InboundTransferState::kDetached;
  Probe probe_ = Probe::kNone;
  bool has_had_turn_ = false;
  bool has_streamed_ = false;  // In its last turn; see IngressPort.
  bool has_reservation_ = false;
  bool is_over_quota_ = false;  // See ReceiveBuffers::over_quota_transfers.

  uint64_t allocated_bytes_ = 0;
  // This flow's parts of the counts in MemoryBudget.
  uint64_t reserved_bytes_ = 0;
  uint64_t unreserved_bytes_ = 0;
  Reassembly reassembly_;
  PortWork remaining_work_;
  uint64_t granted_size_ = 0;          // The prefix that the sender may send.
  std::optional<Range> resend_range_;  // The gaps in it are lost, and are granted again.
  uint64_t refill_size_ = 0;  // The flow takes another turn at this many outstanding bytes.
  WindowCharge charge_;
  InboundGroup::TransferQueue* queue_ = nullptr;  // The queue that holds the flow, if any.
  InboundGroup::TransferQueue::key_type queue_key_;

  Time data_time_;     // Of the last data, or of a grant when none was outstanding.
  Time advance_time_;  // The same for the contiguous prefix.
  std::optional<RttSample> sample_;
  Retry retry_;
};

}  // namespace coflow
