// The entry points of gathers for the node. docs/gather.md describes the protocol.
//
// GatherLead runs the gathers of local callers, CallServer answers the requests of any lead, and
// RequestRouter carries requests between the two. None of them uses the disk.
#pragma once

#include "core/gather/call_server.h"
#include "core/gather/gather_lead.h"
#include "core/gather/held_gathers.h"

namespace coflow {

class GatherLayer {
 public:
  GatherLayer(Ports& ports, Directory& directory);

  Result<> HandleRequest(RequestHandle handle, uint32_t uid, GatherRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, ServeRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, ServiceUpdateRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, AnswerRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, StopRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, DeferRequest request);
  Result<> HandleRequest(RequestHandle handle, uint32_t uid, RetireRequest request);
  void HandleDisconnect(ClientId client);
  void HandleShutdown(HostId peer) { lead_.HandleShutdown(peer); }
  void SetClientSlow(ClientId client, bool is_slow) { lead_.SetClientSlow(client, is_slow); }
  // A draining host refuses new calls. It still leads gathers.
  void SetDraining(bool is_draining) { server_.SetDraining(is_draining); }
  void RefuseNewCalls() {
    server_.RefuseNewCalls();
    directory_.AnnounceStopping();
  }
  [[nodiscard]] bool HasUnfinishedCalls() { return server_.HasUnfinishedCalls(); }
  [[nodiscard]] Time GetEarliestGatherStartTime() const { return lead_.GetEarliestStartTime(); }
  [[nodiscard]] std::optional<Time> GetLatestGatherDeadline() const {
    return lead_.GetLatestDeadline();
  }

  void HandleFrame(HostId peer, const RequestFrame& frame) { server_.HandleRequest(peer, frame); }
  void HandleFrame(HostId peer, const GatherStatusFrame& frame) {
    server_.HandleStatus(peer, frame);
  }
  // See Node::HandleDatagram for `verified_reply`.
  void HandleReply(HostId peer, const ReplyFrame& frame, PayloadRef verified_reply);
  void HandleFrame(HostId peer, const CallProgressFrame& frame);
  void HandleFrame(HostId peer, const GatherProposalFrame& frame);
  void HandleFrame(HostId peer, const HandlerOverrunFrame& frame);
  void HandleFrame(HostId peer, const OutlierFrame& frame) { outliers_.HandleFrame(peer, frame); }
  void RecordPing() { socket_health_.RecordPing(); }
  // Stored coflows use these two frames too. They return false unless the frame is a gather's.
  bool HandleData(HostId peer, const DataFrame& frame);
  bool HandleGrant(HostId peer, const GrantFrame& frame);

  // Call it after each Poll of the ports. Returns true if they need another Poll.
  bool Poll();
  void ListHotState(CacheLineList& list) const;
  void FillGauges(NodeMetrics& metrics) const;
  [[nodiscard]] std::vector<ServiceReport> ListServices() const;
  [[nodiscard]] const OutlierTable& GetOutliers() const { return outliers_; }

 private:
  // The version of the tree that `request` is part of. A nested gather may choose it only if the
  // lead of its parent compares the choices of all siblings.
  std::shared_ptr<SharedTree> ShareTreeVersion(Call* parent, GatherRequest& request);
  Result<> StartGather(RequestHandle handle, uint32_t uid, GatherRequest request);
  void StartHeldGathers();

  NodeServices& services_;
  const Peers& peers_;
  Directory& directory_;
  OutlierTable outliers_;
  SocketHealth socket_health_;
  MessageSender sender_;
  RequestRouter router_;
  CallServer server_;
  GatherLead lead_;
  HeldGathers held_gathers_{services_, directory_};
};

// A frame that only gathers use.
template <typename Message>
concept GatherFrame = requires(GatherLayer& layer, const Message& frame) {
  layer.HandleFrame(kUnknownHost, frame);
};

}  // namespace coflow
