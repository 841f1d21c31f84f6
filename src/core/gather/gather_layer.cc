#include "core/gather/gather_layer.h"

#include "base/error.h"

namespace coflow {

GatherLayer::GatherLayer(Ports& ports, Directory& directory)
    : services_(ports.GetServices()),
      peers_(ports.GetPeers()),
      directory_(directory),
      outliers_(ports.GetServices(), ports.GetPeers()),
      socket_health_(ports.GetServices(), outliers_),
      sender_(ports),
      router_(ports, sender_),
      server_(ports, router_, sender_, outliers_, socket_health_, directory),
      lead_(ports, router_, outliers_, directory) {
  ports.GetTransmitter().SetOutlierSource(
      [this](HostId peer, size_t room) { return outliers_.EncodeFrame(peer, room); });
}

std::shared_ptr<SharedTree> GatherLayer::ShareTreeVersion(Call* parent, GatherRequest& request) {
  const auto make_tree = [&] {
    return std::make_shared<SharedTree>(SharedTree{request.tree_version});
  };
  if (request.parent_call_id == 0) return make_tree();
  request.has_unknown_parent = parent == nullptr;
  std::shared_ptr<SharedTree> tree = parent != nullptr && parent->tree ? parent->tree : make_tree();
  if (parent != nullptr) {
    parent->has_nested_gathers = true;
    parent->tree = tree;
  }
  if (parent == nullptr || !peers_.HasCapability(parent->spec.lead, Capability::kDirectory))
    tree->uses.ForbidChoice();
  if (parent != nullptr && !peers_.HasCapability(parent->spec.lead, Capability::kVersionFinality))
    tree->forbids_partial_version = true;
  return tree;
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t uid, GatherRequest request) {
  if (held_gathers_.ShouldHold(uid, request))
    return held_gathers_.Add({handle, uid, std::move(request)});
  return StartGather(handle, uid, std::move(request));
}

Result<> GatherLayer::StartGather(RequestHandle handle, uint32_t uid, GatherRequest request) {
  Call* parent = request.parent_call_id == 0
                     ? nullptr
                     : server_.FindParentCall(handle.client, uid, request.parent_call_id);
  std::shared_ptr<SharedTree> version = ShareTreeVersion(parent, request);
  return lead_.Start(handle, uid, std::move(request), parent, std::move(version));
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t uid, ServeRequest request) {
  return server_.Serve(handle, uid, std::move(request));
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t /*uid*/,
                                    ServiceUpdateRequest request) {
  return server_.UpdateService(handle, std::move(request));
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t uid, AnswerRequest request) {
  if (const NestedCost cost = lead_.GetNestedCost(request.call_id); cost != NestedCost{})
    server_.RecordNestedCost({handle.client, uid, request.call_id, cost});
  server_.HandleAnswer(handle.client, std::move(request));
  return {};
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t /*uid*/,
                                    StopRequest /*request*/) {
  held_gathers_.Cancel(handle.client, handle.request_id);
  lead_.Cancel(handle.client, handle.request_id);
  server_.StopServing(handle.client, handle.request_id);
  return {};
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t /*uid*/, DeferRequest request) {
  server_.HandleDeferral(handle.client, request.call_id);
  return {};
}

Result<> GatherLayer::HandleRequest(RequestHandle handle, uint32_t /*uid*/,
                                    RetireRequest /*request*/) {
  server_.Retire(handle);
  return {};
}

std::vector<ServiceReport> GatherLayer::ListServices() const { return server_.ListServices(); }

void GatherLayer::HandleDisconnect(ClientId client) {
  held_gathers_.Cancel(client, std::nullopt);
  lead_.Cancel(client, std::nullopt);
  lead_.SetClientSlow(client, false);
  server_.StopServing(client, std::nullopt);
}

void GatherLayer::HandleReply(HostId peer, const ReplyFrame& frame, PayloadRef verified_reply) {
  if (Gather* gather = lead_.Find(frame.key))
    gather->HandleReply(peer, frame, std::move(verified_reply));
}

void GatherLayer::HandleFrame(HostId peer, const CallProgressFrame& frame) {
  lead_.HandleProgress(peer, frame);
}

void GatherLayer::HandleFrame(HostId peer, const GatherProposalFrame& frame) {
  if (Gather* gather = lead_.Find(frame.key)) gather->HandleProposal(peer, frame);
}

void GatherLayer::HandleFrame(HostId peer, const HandlerOverrunFrame& frame) {
  if (Gather* gather = lead_.Find(frame.key)) gather->HandleOverrun(peer, frame);
}

bool GatherLayer::HandleData(HostId peer, const DataFrame& frame) {
  if (frame.flow_id < kFirstRequestFlowId) {
    Gather* gather = lead_.Find(frame.key);
    if (gather != nullptr) gather->HandleData(peer, frame);
    return gather != nullptr;
  }
  if (!router_.HasDownload(frame)) return false;
  if (const auto request = router_.HandleData(peer, frame)) {
    server_.HandleRequest(request->peer, request->frame, request->payload, request->deadline);
  }
  return true;
}

bool GatherLayer::HandleGrant(HostId peer, const GrantFrame& frame) {
  server_.PrepareForGrant(peer, frame);
  return sender_.HandleGrant(peer, frame);
}

void GatherLayer::StartHeldGathers() {
  for (auto& [handle, uid, request] : held_gathers_.TakeReleased()) {
    lead_.RestartAges(handle.client);
    if (auto started = StartGather(handle, uid, std::move(request)); !started)
      services_.environment.SendReply(handle, std::move(started.error()));
  }
}

bool GatherLayer::Poll() {
  if (!held_gathers_.IsEmpty()) StartHeldGathers();
  sender_.SendProposals();
  router_.SendProposals();
  server_.Poll();
  for (const ParentUpdate& update : server_.TakeParentUpdates()) lead_.UpdateNestedGathers(update);
  const bool needs_port_poll = lead_.Poll();
  for (NestedDemotion& demotion : lead_.TakeNestedDemotions()) {
    server_.ReportNestedDemotion(std::move(demotion));
  }
  for (const NestedEnd& end : lead_.TakeNestedEnds()) server_.RecordNestedCost(end);
  return needs_port_poll;
}

void GatherLayer::ListHotState(CacheLineList& list) const {
  list.AddRange(this, 1);
  outliers_.ListHotState(list);
  list.AddMembers(socket_health_, server_);
  list.AddObjects(held_gathers_);
  server_.ListHotState(list);
  lead_.ListHotState(list);
}

void GatherLayer::FillGauges(NodeMetrics& metrics) const {
  metrics.running_gathers = lead_.GetGatherCount();
  metrics.known_outliers = outliers_.CountOutliers();
  metrics.is_outlier = socket_health_.IsOutlier();
  metrics.cached_calls = server_.GetCallCount();
  metrics.cached_reply_bytes = server_.GetCachedBytes();
}

}  // namespace coflow
