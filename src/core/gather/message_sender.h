// Sends the messages, which are requests or replies, that wait for grants or for the egress port.
// The messages of one gather are one demand in the port's Moore-Hodgson pass, and have one
// priority.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>

#include "core/gather/grant_expiry.h"
#include "core/transfer/outbound_transfer.h"
#include "wire/gather_frames.h"

namespace coflow {

class MessageSender {
 public:
  struct Message : OutboundTransfer {
    using OutboundTransfer::OutboundTransfer;

    ReplyFrame announcement;  // Only replies are announced.
    // Every GrantFrame for the message is issued later. Absent if a delayed one may answer the
    // announcement of an earlier run of the call.
    std::optional<Time> creation_time;
  };

  explicit MessageSender(Ports& ports) : ports_(ports) {}

  // Returns the message, which is new unless it has been added before.
  Message& Add(CoflowKey key, const CoflowSpec& spec, Time deadline, Status status, HostId receiver,
               FlowId flow_id, const PayloadRef& payload);
  Message* Find(CoflowKey key, HostId receiver, FlowId flow_id);
  void Remove(CoflowKey key, HostId receiver, FlowId flow_id);
  void RemoveRequests(CoflowKey key);
  // Only the lead knows the priority, so the grants of other hosts count only until `expiry`, or
  // until a later grant of the lead expires. Requires a message of the gather.
  void PermitRelaying(CoflowKey key, Time expiry);
  [[nodiscard]] Time GetRelayExpiry(CoflowKey key) const { return groups_.at(key)->relay_expiry; }
  // Records that a frame showed `status`, and returns the status with which to send. After a
  // demotion that is kDemoted, also for messages that are added later.
  Status MergeStatus(CoflowKey key, Status status);

  // Returns false if no message belongs to the frame's gather.
  bool HandleGrant(HostId peer, const GrantFrame& frame);
  // Sends the egress port's proposals to their leads. Call it after each Poll of that port.
  void SendProposals();

 private:
  struct Group final : OutboundGroup {
    Group(MessageSender& owner, CoflowKey key)
        : OutboundGroup(owner.ports_, key, owner.events_),
          transmitter(owner.ports_.GetTransmitter()) {}

    Bytes EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) override;

    Transmitter& transmitter;
    std::map<std::pair<HostId, FlowId>, Message> messages;
    std::optional<GatherProposalFrame> proposal;
    Time relay_expiry = Time::min();  // See PermitRelaying.
  };

  Group* FindGroup(CoflowKey key);

  Ports& ports_;
  OutboundEvents events_;
  absl::flat_hash_map<CoflowKey, std::unique_ptr<Group>> groups_;
  // The most recently demoted gathers. When the first set is full, it replaces the second.
  std::array<absl::flat_hash_set<CoflowKey>, 2> demoted_keys_;
};

}  // namespace coflow
