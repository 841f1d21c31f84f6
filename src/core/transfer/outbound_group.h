// The flows of one coflow that this host sends. To the egress port they are one demand; the group
// sums their work, granted or not, and chooses the flow for each of the demand's turns.
#pragma once

#include <absl/container/btree_map.h>

#include "core/port/ports.h"

namespace coflow {

class OutboundTransfer;

// An event: a payload could not be read, and its transfer has stopped.
struct SourceFailure {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  HostId receiver = kUnknownHost;
  Error error;
};

// The egress port's Poll appends to these. The owner of the groups handles and clears them.
struct OutboundEvents {
  std::vector<Proposal> proposals;
  std::vector<SourceFailure> source_failures;
};

// The group must outlive its transfers. It sends only while it is scheduled (see Demand::Schedule),
// and at the lowest priority that it has seen in its terms or in any grant.
class OutboundGroup : public EgressDemand {
 public:
  OutboundGroup(Ports& ports, CoflowKey key, OutboundEvents& events);

  // The transfers that have not yet sent every byte, and are not stopped.
  [[nodiscard]] uint32_t GetUnfinishedCount() const { return unfinished_count_; }
  [[nodiscard]] DemandSize MeasureSize() const final;

 protected:
  // Runs just before `transfer` sends its announcement, and returns that frame as encoded by
  // Transmitter::EncodeFrame. The frame ends with an empty tail, to which the flow's first bytes
  // are appended. It tells the receiver `granted_size`, the prefix that follows without a further
  // grant. This must not destroy a transfer or a group.
  virtual Bytes EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) = 0;

 private:
  friend class OutboundTransfer;
  // By the service class of the grant (see EgressTurn), the flow order, and a number that makes the
  // key unique.
  using TransferQueue =
      absl::btree_map<std::tuple<std::optional<ServiceClass>, int64_t, int64_t>, OutboundTransfer*>;

  bool CanSendNext() final;
  void SendNext() final;
  void HandleScheduleChange() final { UpdateNextTurn(); }
  void UpdateNextTurn();
  [[nodiscard]] bool IsBlocked() const;

  Ports& ports_;
  OutboundEvents& events_;
  TransferQueue queue_;
  uint32_t flow_count_ = 0;
  uint32_t unfinished_count_ = 0;
  absl::btree_map<HostId, uint32_t> unfinished_counts_;  // The same, by receiver.
  Time turn_time_ = ports_.GetServices().now;            // When a flow was last queued.
  PortWork total_work_;
  PortWork remaining_work_;
};

}  // namespace coflow
