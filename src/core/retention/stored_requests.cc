// How StoredCoflows authorizes and dispatches the requests of clients.
#include "base/error.h"
#include "base/overloaded.h"
#include "core/retention/stored_coflows.h"

namespace coflow {

Result<> StoredCoflows::Authorize(const CoflowSpec& spec, uint32_t uid) const {
  if (uid != 0 && uid != spec.owner_uid) {
    return MakeError(ErrorCode::kPermissionDenied, "coflow {} belongs to uid {}, not to uid {}",
                     spec.id, spec.owner_uid, uid);
  }
  if (auto error = facts_.GetFencingError()) return tl::unexpected(std::move(*error));
  if (const auto& error = migration_.GetRefusal()) return tl::unexpected(*error);
  // Flows stay readable after their lead is removed from the cluster.
  if (!services_.options.membership->Contains(spec.lead) && inventory_.IsKnown(ComputeKey(spec)) &&
      inventory_.FindHolding(ComputeKey(spec)) == nullptr) {
    // The spec of a removed lead was valid, and its coflow may have ended in any way.
    const bool is_removed = services_.options.membership->IsRemoved(spec.lead);
    return MakeError(is_removed ? ErrorCode::kOutcomeUnknown : ErrorCode::kInvalidArgument,
                     "lead {} of coflow {} is not in the cluster file, as stored coflows require",
                     spec.lead, spec.id);
  }
  if (IsCurrentLead(services_, spec) &&
      Time(Duration(spec.rank)) > services_.now + spec.timeout + 1s) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "rank {} of coflow {} is later than its timeout allows", spec.rank, spec.id);
  }
  return ValidateSpec(spec);
}

ViewRef StoredCoflows::GetView(const CoflowSpec& spec) {
  const CoflowKey key = ComputeKey(spec);
  const Holding* holding = inventory_.FindHolding(key);
  return follower_.GetView(spec, key,
                           holding != nullptr ? holding->outcome.GetStatuses() : Outcome{});
}

void StoredCoflows::HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) {
  Environment& environment = services_.environment;
  const CoflowSpec* spec = FindSpec(request);
  Result<> result = spec != nullptr ? Authorize(*spec, uid) : Result<>();
  if (result && spec != nullptr) {
    if (std::holds_alternative<OpenRequest>(request)) shedder_.RecordOpen(handle.client, *spec);
    if (spec->is_shed) return environment.SendReply(handle, shedder_.AnswerRequest(request));
  }
  using enum Watchers::Kind;
  const Overloaded dispatch{
      [&](OpenRequest& open) { HandleOpen(handle, std::move(open)); },
      [&](SendRequest& send) { result = HandleSend(handle, std::move(send)); },
      [&](WatchRequest& watch) {
        watchers_.AddRequest(handle, kWatch, GetView(watch.spec),
                             watch.start_time.value_or(kNever));
      },
      [&](CancelRequest& cancel) { watchers_.AddRequest(handle, kCancel, GetView(cancel.spec)); },
      [&](StatusRequest& status) { watchers_.AddRequest(handle, kStatus, GetView(status.spec)); },
      [&](ReadRequest& read) {
        const ViewRef view = GetView(read.spec);
        readers_.HandleRead(handle, std::move(read), view);
      },
      [&](ReleaseRequest& release) {
        const ViewRef view = GetView(release.spec);
        readers_.HandleRelease(handle, std::move(release), view);
      },
      [&](PendingReleaseRequest& pending) {
        receiver_.GetLimits().GetPendingReleases().SetFlowCount(
            handle.client, ComputeKey(pending.spec), pending.flow_count);
      },
      [&](MoveRequest& move) {
        lead_.MoveReceiver(
            move.spec, {move.from_host, move.to_host}, [&environment, handle](Result<> moved) {
              environment.SendReply(handle, moved ? NodeReply(Done{}) : std::move(moved.error()));
            });
      },
      [&](ListRequest& list) { list_requests_.HandleRequest(handle, uid, list); },
      [&](auto& /*gather_message*/) { COFLOW_CHECK(false); }};
  if (result) std::visit(dispatch, request);
  if (!result) environment.SendReply(handle, AddOrphanRemedy(services_.metrics, result.error()));
}

void StoredCoflows::HandleOpen(RequestHandle handle, OpenRequest request) {
  const CoflowSpec spec = request.spec;
  const bool watch = request.watch;
  // The watch can learn the outcome from this host's holding, or give up, during the recovery.
  const bool is_watching = watch && lead_.AwaitsRecovery(spec);
  if (is_watching) watchers_.AddRequest(handle, Watchers::Kind::kWatch, GetView(spec));
  ReceiveLimits& limits = receiver_.GetLimits();
  lead_.Open(std::move(request),
             limits.GetRefusal(spec, 0, limits.GetPendingReleases().GetRefund(spec.owner_uid)),
             [this, handle, spec, watch, is_watching](Result<> opened) {
               if (!opened) opened.error() = AddOrphanRemedy(services_.metrics, opened.error());
               // The lead forgets a coflow that has ended, and an Open of it has nothing to do.
               if (!opened && opened.error().code == ErrorCode::kOutcomeUnknown) {
                 const auto fact =
                     facts_.ReadFact<ReceiverFact>({ComputeKey(spec), FactKind::kReceiver, 0});
                 if (watch || (fact && fact->outcome.IsFinal(spec))) opened = {};
               }
               if (is_watching) {
                 if (!opened) watchers_.FailRequest(ComputeKey(spec), handle, opened.error());
               } else if (opened && watch) {
                 watchers_.AddRequest(handle, Watchers::Kind::kWatch, GetView(spec));
               } else {
                 services_.environment.SendReply(
                     handle, opened ? NodeReply(Done{}) : std::move(opened.error()));
               }
             });
}

Result<> StoredCoflows::HandleSend(RequestHandle handle, SendRequest request) {
  if (request.receiver == kUnknownHost) request.receiver = request.spec.lead;
  if (!services_.options.membership->Contains(request.receiver)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "receiver {} of flow {} is not in the cluster file, as stored coflows require",
                     request.receiver, request.flow_id);
  }
  if (request.payload->GetSize() > kMaxFlowBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "flow {} has {} bytes; the limit is {}",
                     request.flow_id, request.payload->GetSize(), kMaxFlowBytes);
  }
  return sender_.HandleSend(handle, ComputeKey(request.spec), request);
}

PayloadRef StoredCoflows::FindReceivedPayload(CoflowKey key, const Attempt& attempt) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || holding->state == HoldingState::kReleased) return nullptr;
  const ManifestFlow* flow = holding->manifest->FindFlow(attempt.flow_id);
  if (flow == nullptr || flow->attempt != attempt || flow->state != FlowState::kStored)
    return nullptr;
  PayloadSlicer slicer(1);
  return holding->storage.GetPayload(*flow, slicer);
}

std::optional<ReportList> StoredCoflows::ListCoflows(const ListRequest& request,
                                                     uint32_t uid) const {
  const bool is_complete =
      request.filter.is_running_only || (inventory_.IsRecovered() && lead_.IsRecovered());
  if (!is_complete && !request.filter.id) return std::nullopt;
  CoflowListing listing(request, uid);
  copies_.Describe(listing);
  sender_.Describe(listing);
  inventory_.Describe(listing);
  receiver_.Describe(listing);
  lead_.Describe(listing);
  ReportList page = listing.TakePage();
  // A coflow of this incarnation does not depend on the catch-up, and can be found by its id.
  const auto is_new = [&](const CoflowReport& report) {
    return IsCurrentLead(services_, report.spec) || inventory_.IsKnown(ComputeKey(report.spec));
  };
  if (is_complete || (!page.reports.empty() && std::ranges::all_of(page.reports, is_new)))
    return page;
  return std::nullopt;
}

// The client's Sends are not searched for. They end by themselves, and the driver drops the
// replies.
void StoredCoflows::HandleDisconnect(ClientId client) {
  watchers_.HandleDisconnect(client);
  shedder_.HandleDisconnect(client);
  readers_.HandleDisconnect(client);
  receiver_.GetLimits().GetPendingReleases().HandleDisconnect(client);
}

}  // namespace coflow
