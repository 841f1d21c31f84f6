// Carries RequestFrames and their payloads from a lead to the senders, and relays them.
//
// A payload that fits travels in the frame. A larger one is offered by the frame and follows as a
// flow of its own. A relay receives such a payload once, and then offers it to its other targets.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "core/gather/message_receiver.h"
#include "core/gather/message_sender.h"
#include "core/user_counts.h"

namespace coflow {

// Calls `visit` with each host in `targets` and the part of the list that is on that host.
template <typename Visitor>
void ForEachTargetHost(const TargetList& targets, Visitor visit) {
  for (const auto* begin = targets.begin(); begin != targets.end();) {
    const auto* end = std::find_if(
        begin, targets.end(), [&](const CallTarget& target) { return target.host != begin->host; });
    visit(begin->host, std::span(begin, end));
    begin = end;
  }
}

// The limits of a RequestFrame, on this host's clock.
struct RequestTimes {
  Time deadline;
  Time grant_expiry;
};

class RequestRouter {
 public:
  // A RequestFrame whose offered payload has arrived. The frame refers to the two payloads.
  struct ReceivedRequest {
    HostId peer = kUnknownHost;
    RequestFrame frame;
    PayloadRef service;
    PayloadRef payload;
    Time deadline = kNever;  // On this host's clock, as of the frame's arrival.
  };

  RequestRouter(Ports& ports, MessageSender& sender);

  // Sends `frame` to `peer`. If it has a body, that holds the whole payload. `payload` is null, or
  // shares those bytes; it is filled in if the router has to keep them.
  void Send(HostId peer, const RequestFrame& frame, PayloadRef& payload, RequestTimes times);
  // Sends `frame` to each other host among its targets.
  void Forward(const RequestFrame& frame, PayloadRef payload, RequestTimes times);
  void Forward(const GatherStatusFrame& frame);
  void DemoteUploads(CoflowKey key) { sender_.MergeStatus(key, Status::kDemoted); }
  // Whether the payload of a frame to `peer`, whose first target was `shard_index`, waits at this
  // host's port.
  [[nodiscard]] bool IsUploadQueued(CoflowKey key, HostId peer, uint16_t shard_index) const {
    const auto* message = sender_.Find(key, peer, kFirstRequestFlowId + shard_index);
    return message != nullptr && message->GetState() == OutboundTransferState::kQueued;
  }
  // Stops sending the payloads of a gather before its deadline.
  void StopUploads(CoflowKey key);
  // Frees the oldest relayed payloads if that gives the quota room for `size` more bytes.
  void EvictRelayedPayloads(uint64_t size);

  // Starts to receive the payload that `frame` offers. Fails if too many are arriving.
  // Unless the frame is a repetition, `reserve_memory` must first make room for the payload.
  Result<> StartDownload(HostId peer, const RequestFrame& frame, Time deadline,
                         absl::FunctionRef<Result<>()> reserve_memory);
  [[nodiscard]] uint64_t GetDownloadBytes(uint32_t uid) const {
    return download_bytes_.GetCount(uid);
  }
  // Removes `target` from the arriving requests, and frees those that have no other.
  void CancelDownload(CoflowKey key, CallTarget target);
  // True if the payload for a call is arriving. A download that has stalled does not count.
  [[nodiscard]] bool IsDownloading(CoflowKey key, uint16_t shard_index) const;
  [[nodiscard]] bool HasDownload(const DataFrame& frame) const {
    return downloads_.contains({frame.key, frame.flow_id});
  }
  // Requires HasDownload. Returns the request once its payload is complete and verified.
  std::optional<ReceivedRequest> HandleData(HostId peer, const DataFrame& frame);
  // Sends the ingress port's proposals to their leads. Call it after each Poll of that port.
  void SendProposals();

  // The largest payload that surely fits in a frame to `peer` with `body` and `targets`.
  [[nodiscard]] size_t GetMaxInlineSize(HostId peer, const RequestBody& body,
                                        const TargetList& targets) const;
  // How many targets a frame with `body` can have on any path.
  static size_t GetMaxTargetCount(const RequestBody& body, size_t tree_version_size,
                                  uint64_t max_shard_id);

 private:
  using DownloadId = std::pair<CoflowKey, FlowId>;
  struct Download {
    Download(RequestRouter& owner, DownloadId id, HostId peer, const RequestFrame& frame);

    ReceivedRequest request;
    uint32_t caller_uid = 0;
    InboundGroup group;
    MessageReceiver receiver;
    bool has_new_frame = false;  // Since the timer last fired.
    Timer expiry_timer;
  };

  // The payloads that this host sends for one gather.
  struct Uploads {
    Uploads(RequestRouter& owner, CoflowKey key)
        : timer(owner.services_.timers, [&owner, key] { owner.HandleUploadTimeout(key); }) {}

    Time deadline;
    std::vector<HostId> relays;  // At the lead, which renews their permission to forward.
    std::vector<PayloadRef> relayed_payloads;  // At a relay, as is the next.
    std::list<CoflowKey>::iterator relay_position;
    Timer timer;
  };

  void Upload(HostId peer, RequestFrame frame, const PayloadRef& payload, RequestTimes times);
  // Frees the payloads of the oldest gathers if those of a relay exceed their share of the quota.
  void CountRelayedPayload(CoflowKey key, Uploads& uploads, const PayloadRef& payload);
  void HandleUploadTimeout(CoflowKey key);
  void HandleDownloadTimeout(DownloadId id);
  void EraseDownload(DownloadId id);

  Ports& ports_;
  NodeServices& services_;
  MessageSender& sender_;
  std::map<CoflowKey, Uploads> uploads_;
  std::list<CoflowKey> relayed_keys_;  // Oldest first.
  uint64_t relayed_bytes_ = 0;
  ReceiveBuffers buffers_{.is_reserved_by_owner = true};
  std::vector<Proposal> proposals_;
  std::map<DownloadId, Download> downloads_;
  UserCounts download_bytes_{"bytes of arriving requests"};
};

}  // namespace coflow
