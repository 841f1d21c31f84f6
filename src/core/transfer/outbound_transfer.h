// The bytes of one flow at its sender: announces the flow, and sends what is granted in the flow's
// turns. It never retransmits by itself. The owner finds the transfer for each grant, and repeats a
// lost announcement.
#pragma once

#include "core/transfer/outbound_group.h"
#include "core/transfer/payload_reader.h"
#include "wire/transfer_frames.h"

namespace coflow {

enum class OutboundTransferState : uint8_t {
  kIdle,            // Nothing may be sent: all granted bytes have left, or the grant has expired.
  kDelayed,         // Waits for the earliest send time of its announcement.
  kQueued,          // Waits for its turn at the port.
  kAwaitingSource,  // The next bytes are being read from the payload's device.
};

constexpr bool IsValidTransition(OutboundTransferState from, OutboundTransferState to) {
  return from == OutboundTransferState::kIdle || to == OutboundTransferState::kIdle;
}

// The permission with which a flow starts, before its receiver knows its size.
struct InitialGrant {
  uint64_t size = 0;  // The prefix that may be sent; it can exceed the flow.
  Duration delay{};   // Until the announcement may be sent.
  ServiceClass service_class = ServiceClass::kDeadline;
  Time expiry = kNever;  // No payload is sent after this time, unless another grant follows.
};

// Sends a flow of a query that is granted whole, if the port can do so at once. `announcement` is
// as in OutboundGroup::EncodeAnnouncement, and `flow` has all the bytes. Returns the number of
// datagrams, or 0 if the flow needs an OutboundTransfer.
size_t TrySendWholeFlow(Ports& ports, HostId receiver, const CoflowSpec& spec, Time deadline,
                        Bytes announcement, DataFrame flow);

class OutboundTransfer {
 public:
  // The whole payload counts as work at the port from now on, granted or not, so the port can
  // propose a demotion before any grant.
  OutboundTransfer(OutboundGroup& group, FlowId flow_id, HostId receiver, PayloadRef payload);
  OutboundTransfer(const OutboundTransfer&) = delete;
  OutboundTransfer& operator=(const OutboundTransfer&) = delete;
  ~OutboundTransfer() { Stop(); }

  // Sends the announcement and the granted prefix, for the first time or again.
  void Announce(const InitialGrant& grant);
  // Sends the bytes of `frame.range`, and ignores a range that is empty or exceeds the flow. Bytes
  // of earlier grants that are not yet sent get the new `expiry` too. If the bytes of a bulk flow
  // are all still queued, an empty DataFrame tells the receiver that they are not lost.
  void HandleGrant(const GrantFrame& frame, Time expiry = kNever);
  // TrySendWholeFlow has sent every byte before this transfer existed.
  void MarkSent() {
    sent_size_ = size_;
    Stop();
  }
  // Forgets all grants, and no longer counts as work. Announce or HandleGrant undoes that.
  void Stop();
  // `payload` has the same bytes, in another location.
  void SetPayload(PayloadRef payload) {
    payload_ = std::move(payload);
    if (state_ != OutboundTransferState::kAwaitingSource) reader_.reset();
  }

  [[nodiscard]] OutboundTransferState GetState() const { return state_; }
  // Every byte has been sent once, or the transfer is stopped.
  [[nodiscard]] bool IsFinished() const { return !counted_work_; }
  // Granted bytes wait for their turn or, if the state is idle, their grant has expired.
  [[nodiscard]] bool HasGrantedBytes() const { return !pending_.IsEmpty(); }
  [[nodiscard]] FlowId GetFlowId() const { return flow_id_; }
  [[nodiscard]] HostId GetReceiver() const { return receiver_; }
  [[nodiscard]] const PayloadRef& GetPayload() const { return payload_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  // The end of the furthest byte sent.
  [[nodiscard]] uint64_t GetSentSize() const { return sent_size_; }

 private:
  friend class OutboundGroup;

  [[nodiscard]] NodeServices& GetServices() const { return group_.ports_.GetServices(); }
  [[nodiscard]] Transmitter& GetTransmitter() const { return group_.ports_.GetTransmitter(); }
  [[nodiscard]] uint8_t GetQueue() const;
  [[nodiscard]] size_t GetDatagramCapacity() const;
  // Counts `size` sent bytes against the coflow's congestion window, if it has one.
  void ChargeWindow(uint64_t size, bool is_resend);
  void CountWork(bool is_unfinished);
  // Leaves the current state's timer or queue.
  void SetIdle();
  // `keeps_position`: the flow continues its last turn.
  void Enqueue(bool keeps_position);
  // Takes the flow's turn.
  void Send();
  // Returns true if so much is lost that the size of the datagrams may be the cause.
  bool NoteGrantedRange(Range range);
  void SendAnnouncement();
  void SendData();
  // The bytes are valid until the next call. Returns nothing if the transfer now awaits its source,
  // or has stopped because the source failed.
  std::optional<Bytes> ReadRange(Range range);
  // `range` is the front of the pending bytes.
  void NoteSent(Range range);

  OutboundGroup& group_;
  const FlowId flow_id_;
  const HostId receiver_;
  OutboundTransferState state_ = OutboundTransferState::kIdle;
  ServiceClass granted_class_ = ServiceClass::kDeadline;
  bool needs_announcement_ = false;
  const uint64_t size_;
  PayloadRef payload_;
  std::unique_ptr<PayloadReader> reader_;  // While a payload that is not resident is being sent.

  RangeSet pending_;  // Granted, and not yet sent.
  Time grant_expiry_ = kNever;
  uint64_t sent_size_ = 0;
  std::optional<PortWork> counted_work_;  // In the group's remaining work; absent once finished.
  std::optional<uint64_t> last_resend_offset_;
  uint64_t excess_resend_size_ = 0;  // Recently granted again, less half of the new bytes.
  OutboundGroup::TransferQueue::key_type queue_key_;
  Timer delay_timer_;
};

}  // namespace coflow
