#include "core/retention/copy_receiver.h"

#include "core/retention/copy_sender.h"
#include "core/retention/repair_tuning.h"

namespace coflow {
namespace {

// A source repeats its offer for as long as it sends the copy.
constexpr Duration kCopyIdleTimeout = 10s;

}  // namespace

CopyReceiver::Sink::Sink(CopyReceiver& owner, InboundGroup& inbound_group, CoflowKey coflow_key,
                         const CopyOfferFrame& copy_offer, Group store_group)
    : FlowSink(owner.sinks_, inbound_group, copy_offer.attempt, store_group, /*needs_syncs=*/true),
      key(coflow_key),
      offer(copy_offer),
      group(store_group),
      idle_timer(owner.ports_.GetServices().timers, [this] { owner_.HandleIdleTimeout(*this); }),
      owner_(owner) {}

// The blob can have held another attempt, whose record must no longer count.
void CopyReceiver::Sink::HandleProgress(uint64_t durable_size) {
  if (durable_size > 0 || PreservesBlob() || !owner_.IsOwnFlow(offer) ||
      owner_.FindMissingFlow(key, offer.attempt) == nullptr)
    return;
  owner_.inventory_.FindHolding(key)->storage.LogProgress(offer.attempt, source, 0);
  owner_.ScheduleBlobCheck(*this, kNever);
}

void CopyReceiver::ScheduleBlobCheck(const Sink& sink, Time check_time) {
  const CopyOfferFrame& offer = sink.offer;
  if (sink.is_in_place_repair && FindMissingFlow(sink.key, offer.attempt) != nullptr)
    scrubber_.ScheduleBlobCheck(MakeCopyId(sink.key, offer.receiver, offer.attempt), check_time);
}

// No bytes arrive while a slow disk writes the buffered ones, and a Read must wait for that too.
void CopyReceiver::Sink::HandleBlobSync() {
  Holding* holding = owner_.IsOwnFlow(offer) ? owner_.inventory_.FindHolding(key) : nullptr;
  if (holding == nullptr) return;
  holding->recovery_time = owner_.ports_.GetServices().now;
  owner_.inventory_.NoteChange(key);
}

CopyReceiver::Sink* CopyReceiver::FindSink(CoflowKey key, FlowId flow_id) {
  const auto found = inbound_copies_.find({key | 1, flow_id});
  return found == inbound_copies_.end() ? nullptr : found->second.sink.get();
}

const ManifestFlow* CopyReceiver::FindMissingFlow(CoflowKey key, const Attempt& attempt) const {
  const Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || !holding->NeedsCopies()) return nullptr;
  const ManifestFlow* flow = holding->manifest->FindFlow(attempt.flow_id);
  const bool is_missing = flow != nullptr && flow->attempt == attempt &&
                          (flow->state == FlowState::kMissing || flow->state == FlowState::kLost);
  return is_missing ? flow : nullptr;
}

void CopyReceiver::HandleOffer(HostId peer, CoflowKey key, const CopyOfferFrame& offer,
                               bool is_copying, DrainState drain_state) {
  const Time now = ports_.GetServices().now;
  const Attempt& attempt = offer.attempt;
  const auto respond = [&](CopyResult result, bool is_over_quota = false) {
    ports_.GetTransmitter().Post(
        peer, CopyResultFrame{key, attempt, result, offer.receiver, is_over_quota});
  };
  const bool is_draining = drain_state != DrainState::kNone;
  if (offer.is_handover && is_draining) return respond(CopyResult::kRefused);
  const CopyId id = MakeCopyId(key, offer.receiver, attempt);
  const bool is_own = IsOwnFlow(offer);
  // A repair that no other host can take matters more than the space that is kept for releases.
  const bool can_use_headroom = is_own || (!offer.time_left && !offer.has_alternative);
  const Store& store = log_.GetStore();
  const bool is_full =
      (can_use_headroom ? store.GetWriteError() : store.GetFlowWriteError()).has_value();
  if (Sink* sink = FindSink(key, attempt.flow_id)) {
    const bool is_repeated = sink->source == peer && sink->offer.receiver == offer.receiver &&
                             sink->offer.attempt == attempt;
    // Another host can take the copy, and its bytes would keep this disk full.
    if (is_repeated && !is_own && is_full && copies_.GetState(id) != CopyState::kSynced) {
      if (copies_.GetState(id) == CopyState::kUnsynced) copies_.EraseCopy(id);
      return FinishCopy(*sink, CopyResult::kRefused);
    }
    // The next offer finds no space for a second file.
    if (is_repeated && is_full && sink->PreservesBlob())
      return FinishCopy(*sink, CopyResult::kRefused);
    if (sink->is_verified) return;
    const bool is_detached = sink->GetState() == InboundTransferState::kDetached;
    if (is_repeated && sink->offer.time_left.has_value() == offer.time_left.has_value()) {
      if (is_detached) StartSink(*sink, peer);
      return sink->idle_timer.Set(now + kCopyIdleTimeout);
    }
    if (sink->source != peer && !is_detached && !ports_.GetPeers().IsUnreachable(sink->source))
      return;
    FinishCopy(*sink, std::nullopt);
  }
  const CopyState state = copies_.RenewCopy(id);
  copies_.NoteSource(id, peer);
  if (is_own ? FindMissingFlow(key, attempt) == nullptr : state == CopyState::kSynced)
    return respond(CopyResult::kStored);
  if (is_full) return respond(CopyResult::kRefused);
  if (state == CopyState::kUnsynced) return log_.GetStore().RequestSync();
  if (is_copying) return;
  if (!is_own && (drain_state == DrainState::kFinished || (is_draining && offer.has_alternative)))
    return respond(CopyResult::kRefused);
  if (!is_own && !(can_use_headroom || offer.is_handover
                       ? copies_.HasRoom(id, attempt.size)
                       : copies_.CheckRoom(id, offer.spec.owner_uid, attempt.size).has_value())) {
    return respond(CopyResult::kRefused, /*is_over_quota=*/true);
  }
  // A full witness could not vote, and no receiver could then restart and release these copies.
  if (!is_own && can_use_headroom && !store.HasRepairSpace(inbound_bytes_ + attempt.size))
    return respond(CopyResult::kRefused);
  // The blob may be intact after all, and the transfer can fail. Only without space for both is it
  // overwritten, once the damage is confirmed.
  const std::optional<Integrity> integrity = scrubber_.FindIntegrity(id);
  const bool has_blob = is_own && integrity && attempt.size > kMaxLoggedFlowBytes;
  const bool preserves_blob = has_blob && store.HasRepairSpace(inbound_bytes_ + attempt.size);
  if (has_blob && !preserves_blob && integrity == Integrity::kSuspect)
    return scrubber_.AllowSecondRead(id);
  inbound_bytes_ += attempt.size;
  if (!is_own) copies_.ReserveCopy(id, offer.spec.owner_uid, attempt.size);
  const CoflowKey transfer_key = offer.GetTransferKey();
  std::shared_ptr<InboundGroup>& group = groups_[transfer_key];
  if (!group)
    group = std::make_shared<InboundGroup>(ports_, transfer_key, sinks_.GetBuffers(), proposals_);
  ScheduleCopy(*group, offer, now);
  Copy& copy = inbound_copies_[{key | 1, attempt.flow_id}];
  copy.group = group;
  copy.sink =
      std::make_unique<Sink>(*this, *group, key, offer,
                             is_own ? MakeGroup(key, GroupKind::kInbound) : copies_.CreateGroup());
  if (can_use_headroom) copy.sink->AllowHeadroom();
  if (preserves_blob) copy.sink->PreserveBlob();
  copy.sink->is_in_place_repair = has_blob && !preserves_blob;
  // A long write counts as a stall, at the source and in the store. A deadline has no time for more
  // syncs.
  if (!offer.time_left) copy.sink->UseSmallWrites();
  if (offer.time_left && attempt.size >= RepairTuning::kMinResumedCopyBytes)
    copy.sink->resume_expiry = now + std::max(*offer.time_left, kCopyIdleTimeout);
  copy.sink->idle_timer.Set(now + kCopyIdleTimeout);
  StartSink(*copy.sink, peer);
  copy.sink->AcceptBytes(0, {});
}

void CopyReceiver::StartSink(Sink& sink, HostId source) {
  sink.source = source;
  sink.source_boot_id = ports_.GetPeers().GetBootId(source);
  sink.Start(source, 0);
}

// A silent source repeats its offer if it returns. One that runs has chosen another host. The
// prefix reserves the quota of the whole flow, so it does not wait for a lost source.
void CopyReceiver::HandleIdleTimeout(Sink& sink) {
  const NodeServices& services = ports_.GetServices();
  const Time now = services.now;
  const Time heard_time = ports_.GetPeers().GetLastDatagramTime(sink.source);
  const Time expiry = std::min(sink.resume_expiry, heard_time + services.options.host_loss_timeout);
  if (heard_time >= now - kCopyIdleTimeout / 2 || now >= expiry ||
      !services.options.membership->Contains(sink.source)) {
    return FinishCopy(sink, std::nullopt);
  }
  sink.Detach();
  sink.idle_timer.Set(std::min(now + kCopyIdleTimeout, expiry));
}

void CopyReceiver::HandleData(HostId peer, const DataFrame& frame) {
  Sink* sink = FindSink(~frame.key, frame.flow_id);
  if (sink == nullptr || sink->source != peer || sink->IsReceived()) return;
  if (Holding* holding = IsOwnFlow(sink->offer) ? inventory_.FindHolding(sink->key) : nullptr) {
    holding->recovery_time = ports_.GetServices().now;
    inventory_.NoteRecovery(peer);
  }
  if (frame.status == Status::kDemoted)
    groups_.at(sink->offer.GetTransferKey())->MergeStatus(frame.status);
  sink->AcceptBytes(frame.offset, frame.payload);
}

void CopyReceiver::HandleWithdraw(HostId peer, const WithdrawFrame& frame) {
  Sink* sink = FindSink(~frame.key, frame.flow_id);
  if (sink == nullptr || sink->source != peer || sink->IsReceived()) return;
  const Time now = ports_.GetServices().now;
  if (now >= sink->resume_expiry || sink->source_boot_id == ports_.GetPeers().GetBootId(peer))
    return FinishCopy(*sink, std::nullopt);
  // The source has restarted, and has yet to repeat its offer.
  sink->Detach();
  sink->idle_timer.Set(now + kCopyIdleTimeout);
}

// A blob must not be written after its group was dropped, once it has proved intact, or by the
// receiver at the same time.
void CopyReceiver::HandleChange(const Holding& holding) {
  auto entry = inbound_copies_.lower_bound({holding.key | 1, 0});
  while (entry != inbound_copies_.end() && entry->second.sink->key == holding.key) {
    Sink& sink = *(entry++)->second.sink;
    if (IsOwnFlow(sink.offer) && FindMissingFlow(holding.key, sink.offer.attempt) == nullptr)
      FinishCopy(sink, CopyResult::kStored);
  }
}

void CopyReceiver::StoreCopy(Sink& sink, PayloadRef payload) {
  const CoflowKey key = sink.key;
  const Attempt attempt = sink.offer.attempt;
  NodeMetrics& metrics = ports_.GetServices().metrics;
  if (!IsOwnFlow(sink.offer)) {
    const CopyRecord record{sink.offer.spec, sink.offer.receiver, attempt};
    sink.is_verified = true;
    sink.idle_timer.Stop();
    metrics.copies_rebuilt += !sink.offer.time_left;
    const std::optional<ReceiverState>& state = sink.offer.receiver_state;
    copies_.AddCopy(key, record, sink.group, std::move(payload),
                    /*is_current=*/sink.source == record.receiver ||
                        (state && copies_.GetContinuity().ImportState(record.receiver, *state)));
    if (!sink.offer.time_left) copies_.MarkIdle(key, record.receiver);
    const CopyId id = MakeCopyId(key, record.receiver, attempt);
    copies_.NoteSource(id, sink.source);
    if (sink.source != record.receiver) {
      copies_.MarkUnconfirmed(key, record.receiver);
      on_mirrored_(record.receiver);
    }
    return log_.WaitUntilDurable(0s, [this, id, group = sink.group] { HandleSync(id, group); });
  }
  if (const ManifestFlow* flow = FindMissingFlow(key, attempt)) {
    Holding& holding = *inventory_.FindHolding(key);
    holding.manifest->SetLocation(
        *flow, holding.storage.AddFlow(attempt, sink.source, std::move(payload)));
    holding.manifest->SetHolder(*flow, sink.source);
    holding.manifest->WriteParts(/*includes_last_part=*/false);
    ++unsynced_flow_count_;
    log_.WaitUntilDurable(kLazyDelay, [this] { --unsynced_flow_count_; });
    inventory_.NoteChange(key);
    ++metrics.flows_recovered;
    on_recovered_(key, attempt.flow_id);
  }
  FinishCopy(sink, CopyResult::kStored);
}

void CopyReceiver::HandleSync(const CopyId& id, Group group) {
  Sink* sink = FindSink(id.key, id.flow_id);
  if (sink == nullptr || sink->group != group) return;
  // The copy can have been erased during the sync. The source then repeats its offer.
  FinishCopy(*sink, copies_.GetState(id) == CopyState::kSynced ? std::optional(CopyResult::kStored)
                                                               : std::nullopt);
}

void CopyReceiver::FinishCopy(Sink& sink, std::optional<CopyResult> result) {
  if (result)
    ports_.GetTransmitter().Post(
        sink.source, CopyResultFrame{sink.key, sink.offer.attempt, *result, sink.offer.receiver});
  ScheduleBlobCheck(sink, ports_.GetServices().now);
  const Group store_group = sink.group;
  // A verified blob belongs to the copy store.
  const bool leaves_blob =
      !sink.is_verified && !IsOwnFlow(sink.offer) && sink.GetSize() > kMaxLoggedFlowBytes;
  const auto found = inbound_copies_.find({sink.key | 1, sink.GetFlowId()});
  const std::weak_ptr<InboundGroup> group = found->second.group;
  inbound_bytes_ -= sink.GetSize();
  copies_.CancelReservation(MakeCopyId(sink.key, sink.offer.receiver, sink.offer.attempt));
  inbound_copies_.erase(found);
  if (group.use_count() == 1) groups_.erase(group.lock()->GetKey());
  if (leaves_blob) log_.GetStore().Drop(store_group);
}

}  // namespace coflow
