#include "core/retention/repairer.h"

#include <fmt/format.h>

#include "core/retention/repair_tuning.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

bool ShouldRepair(const Holding& holding) {
  return holding.NeedsCopies() || holding.state == HoldingState::kRestored;
}

}  // namespace

Repairer::Repairer(NodeServices& services, Transmitter& transmitter, Peers& peers, FactLog& facts,
                   const CopyPlacement& placement, const PeerMonitor& holder_monitor,
                   Inventory& inventory, CopySender& copy_sender, CopySearch& search)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      facts_(facts),
      placement_(placement),
      holder_monitor_(holder_monitor),
      inventory_(inventory),
      copy_sender_(copy_sender),
      search_(search),
      timer_(services.timers, [this] { AdvanceWork(); }),
      awaited_copy_timer_(services.timers, [this] { RequestOverdueCopies(); }),
      start_timer_(services.timers, [this] { CheckAllHolders(); }),
      routine_timer_(services.timers, [this] { AdvanceRoutineSweep(); }) {
  start_timer_.Set(services.now + GetRepairDelay(services));
}

void Repairer::Start() {
  is_started_ = true;
  start_timer_.Stop();
  search_.Invalidate();
  candidates_.clear();  // The facts can name other holders than the log did.
  // Sweeps before the catch-up have consumed the holders' events without knowing the manifests.
  std::exchange(can_sweep_, true) ? CheckAllHolders() : HandleMembership();
}

void Repairer::CheckAllHolders() {
  can_sweep_ = true;
  CheckHolder(services_.options.host);
  for (size_t index = 0; index < holder_monitor_.GetHostIdLimit(); ++index) {
    const auto holder = static_cast<HostId>(index);
    if (holder_monitor_.GetReferenceCount(holder) == 0) continue;
    holder_monitor_.IsSilent(holder) ? ReplaceHolder(holder) : CheckHolder(holder);
  }
}

void Repairer::CheckHolder(HostId holder) {
  check_times_[holder] = services_.now;
  next_sweep_.is_holder_lost[holder] = holder == services_.options.host;
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

void Repairer::HandleMembership() {
  CheckHolder(services_.options.host);
  for (size_t index = 0; index < holder_monitor_.GetHostIdLimit(); ++index) {
    const auto holder = static_cast<HostId>(index);
    if (holder_monitor_.GetReferenceCount(holder) > 0 &&
        !services_.options.membership->Contains(holder)) {
      ReplaceHolder(holder);
    }
  }
}

void Repairer::ReplaceHolder(HostId holder) {
  services_.environment.LogWarning(fmt::format(
      "host {} is silent or not in the cluster file; its copies are rebuilt elsewhere", holder));
  CheckHolder(holder);
  next_sweep_.is_holder_lost[holder] = true;
}

std::pair<Holding*, const ManifestFlow*> Repairer::FindFlow(Id id) const {
  Holding* holding = inventory_.FindHolding(id.first);
  if (holding == nullptr || !ShouldRepair(*holding)) return {};
  const ManifestFlow* flow = holding->manifest->FindFlow(id.second);
  if (flow == nullptr || flow->state == FlowState::kReleased) return {};
  return {holding, flow};
}

void Repairer::AdvanceWork() {
  if (sweep_.is_holder_lost.empty() && can_sweep_) sweep_ = std::exchange(next_sweep_, {});
  if (!sweep_.is_holder_lost.empty()) SweepSlice();
  for (size_t count = 0; count < kSliceSize / 8 && !ready_queues_.empty(); ++count) {
    const QueueId queue_id = *ready_queues_.begin();
    const auto [holder, is_first_copy] = queue_id;
    HolderQueue& queue = queues_[queue_id];
    if (queue.flows.empty() ||
        queue.task_count >=
            (is_first_copy ? RepairTuning::kMaxFirstCopyTaskCount : RepairTuning::kMaxTaskCount)) {
      ready_queues_.erase(queue_id);
      if (queue.task_count == 0) queues_.erase(queue_id);
      continue;
    }
    const QueuedFlow flow = queue.flows.front();
    queue.flows.pop_front();
    StartTask(holder, flow);
  }
  if (!ready_queues_.empty() || !sweep_.is_holder_lost.empty() ||
      (can_sweep_ && !next_sweep_.is_holder_lost.empty())) {
    timer_.Set(services_.now + kSliceInterval);
  }
}

void Repairer::SweepSlice() {
  const auto& holdings = inventory_.GetHoldings();
  size_t work = 0;
  for (auto entry = holdings.lower_bound(sweep_.key); entry != holdings.end(); ++entry) {
    if (std::exchange(sweep_.key, entry->first) != entry->first) sweep_.flow_index = 0;
    if (work += 4; work > 4 * kSliceSize) return;
    Holding& holding = *entry->second;
    const std::vector<ManifestFlow>& flows = holding.manifest->GetFlows();
    for (; ShouldRepair(holding) && sweep_.flow_index < flows.size(); ++sweep_.flow_index) {
      if (++work > 4 * kSliceSize) return;
      const ManifestFlow& flow = flows[sweep_.flow_index];
      const auto is_lost = sweep_.is_holder_lost.find(flow.holder);
      if (is_lost == sweep_.is_holder_lost.end() || flow.state == FlowState::kLost) continue;
      const Id id{holding.key, flow.attempt.flow_id};
      // The holder's confirmation no longer counts, so the coflow must not succeed.
      if (holding.NeedsCopies() && !holding.HasOutcome() && flow.state == FlowState::kStored) {
        if (!HasUncopiedFlows(holding.key)) inventory_.NoteChange(holding.key);
        uncopied_flows_.try_emplace(id);
      }
      if (!is_lost->second) {
        EnqueueFlow(flow.holder, {id});
      } else if (flow.state == FlowState::kStored) {
        work += 16;
        if (!candidates_.contains(id)) AssignHolder(holding, flow, 0);
      } else if (flow.state == FlowState::kMissing) {
        work += 16;
        RecoverFlow(holding, flow);
      }
    }
  }
  sweep_ = {};
}

void Repairer::AdvanceRoutineSweep() {
  Sweep& sweep = routine_sweep_;
  const auto& holdings = inventory_.GetHoldings();
  routine_timer_.Set(services_.now + RepairTuning::kPollInterval);
  size_t holding_count = 0;
  size_t flow_count = 0;
  for (auto entry = holdings.lower_bound(sweep.key); entry != holdings.end(); ++entry) {
    if (std::exchange(sweep.key, entry->first) != entry->first) sweep.flow_index = 0;
    if (++holding_count > kSliceSize) return;
    const std::vector<ManifestFlow>& flows = entry->second->manifest->GetFlows();
    for (; entry->second->NeedsCopies() && sweep.flow_index < flows.size(); ++sweep.flow_index) {
      if (++flow_count > RepairTuning::kRoutineSweepSliceSize) return;
      const ManifestFlow& flow = flows[sweep.flow_index];
      const Id id{sweep.key, flow.attempt.flow_id};
      const auto queue = queues_.find({flow.holder, false});
      if (flow.state != FlowState::kStored || flow.holder == services_.options.host ||
          HasPendingWork(id) ||
          (queue != queues_.end() && queue->second.task_count >= RepairTuning::kMaxTaskCount)) {
        continue;
      }
      StartTask(flow.holder, {id});
      tasks_.at(id).is_routine = true;
    }
  }
  sweep = {};
  routine_timer_.Stop();
  if (inventory_.GetUnreleasedCount() > 0) ScheduleRoutineSweep();
}

void Repairer::ScheduleRoutineSweep() {
  if (routine_timer_.IsSet()) return;
  routine_timer_.Set(services_.now + GetRoutineSweepPause(services_.options));
}

void Repairer::RequireCopy(Holding& holding, const ManifestFlow& flow, Duration delay,
                           HostId other_sender) {
  const Id id{holding.key, flow.attempt.flow_id};
  if (candidates_.contains(id)) FinishTask(id.first, id.second);
  if (placement_.IsMisplaced(flow.holder)) {
    uncopied_flows_[id].other_sender = other_sender;
    if (holding.state != HoldingState::kOpen) return AssignHolder(holding, flow, 0);
    holding.manifest->SetHolder(flow, services_.options.host);
  }
  uncopied_flows_[id].is_local = flow.holder == services_.options.host;
  if (flow.holder == services_.options.host) return AssignHolder(holding, flow, 0);
  if (delay == 0s) return EnqueueFlow(flow.holder, {id});
  awaited_copies_.emplace_back(services_.now + delay, id);
  awaited_copy_timer_.SetIfEarlier(awaited_copies_.front().first);
}

void Repairer::RecoverFlow(Holding& holding, const ManifestFlow& flow) {
  if (flow.holder == services_.options.host || holder_monitor_.IsLost(flow.holder))
    return MarkLost(holding, flow);
  EnqueueFlow(flow.holder, {{holding.key, flow.attempt.flow_id}});
}

void Repairer::RemoveLostFlow(Holding& holding, FlowId flow_id) {
  FinishTask(holding.key, flow_id);
  uncopied_flows_.erase({holding.key, flow_id});
  inventory_.RefundBytes(holding, holding.manifest->FindFlow(flow_id)->attempt.size);
  holding.manifest->ResetParts();
  holding.manifest->RemoveFlow(flow_id);
  for (Sweep* sweep : {&sweep_, &routine_sweep_}) {
    if (sweep->key == holding.key) sweep->flow_index = 0;  // The flows have new indexes.
  }
  inventory_.NoteChange(holding.key);
}

void Repairer::RequestOverdueCopies() {
  for (size_t count = 0; !awaited_copies_.empty(); awaited_copies_.pop_front(), ++count) {
    const auto [time, id] = awaited_copies_.front();
    if (count == kSliceSize) return awaited_copy_timer_.Set(services_.now + kSliceInterval);
    if (!uncopied_flows_.contains(id)) continue;
    if (time > services_.now) return awaited_copy_timer_.Set(time);
    if (const ManifestFlow* flow = FindFlow(id).second) EnqueueFlow(flow->holder, {id});
  }
}

void Repairer::ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt) {
  const Id id{key, attempt.flow_id};
  if (!uncopied_flows_.contains(id)) return;
  const ManifestFlow* flow = FindFlow(id).second;
  if (flow == nullptr || flow->holder != peer || flow->attempt != attempt ||
      placement_.IsMisplaced(peer)) {
    return;
  }
  uncopied_flows_.erase(id);
  if (flow->state == FlowState::kStored) FinishTask(key, attempt.flow_id);
  if (!HasUncopiedFlows(key)) inventory_.NoteChange(key);
}

void Repairer::HandleVerdict(CoflowKey key, FlowId flow_id, Integrity integrity) {
  const auto [holding, flow] = FindFlow({key, flow_id});
  if (flow == nullptr) return;
  const bool has_holder = flow->holder != services_.options.host && flow->state != FlowState::kLost;
  const bool is_intact = integrity == Integrity::kIntact;
  if (is_intact != (flow->state == FlowState::kStored)) {
    services_.environment.LogWarning(fmt::format(
        "stored flow {} of coflow {} is {}", flow_id, holding->spec.id,
        is_intact ? "readable again"
        : has_holder
            ? fmt::format("missing or damaged; requesting the copy on host {}", flow->holder)
            : "missing or damaged, and has no second copy"));
    FinishTask(key, flow_id);
    holding->manifest->SetFlowState(*flow, is_intact ? FlowState::kStored : FlowState::kMissing);
    inventory_.NoteChange(key);
    if (!is_intact) {
      search_.Invalidate();
      holding->storage.LogSuspect(flow->attempt);
    } else if (holding->storage.GetVersion(flow_id) == 0) {
      // A later version can be that of a failed repair in place, whose bytes are not synced.
      holding->storage.LogIntact(flow->attempt);
    }
    if (is_intact && (!has_holder || holder_monitor_.IsSilent(flow->holder)))
      return AssignHolder(*holding, *flow, 0);
    if (has_holder) EnqueueFlow(flow->holder, {{key, flow_id}});
  }
  if (integrity == Integrity::kDamaged && !has_holder) MarkLost(*holding, *flow);
}

void Repairer::HandleRecovery(CoflowKey key, FlowId flow_id) {
  FinishTask(key, flow_id);
  const Id id{key, flow_id};
  if (uncopied_flows_.contains(id)) EnqueueFlow(FindFlow(id).second->holder, {id});
}

// The manifest keeps the holder, which may return with its copy, also after a restart of this host.
void Repairer::MarkLost(Holding& holding, const ManifestFlow& flow) {
  FinishTask(holding.key, flow.attempt.flow_id);
  search_.AddHolder(flow.holder);
  holding.manifest->SetFlowState(flow, FlowState::kLost);
  inventory_.NoteChange(holding.key);
  search_.Start();
}

bool Repairer::HasUncopiedFlows(CoflowKey key) const {
  const auto next = uncopied_flows_.lower_bound({key, 0});
  return next != uncopied_flows_.end() && next->first.first == key;
}

bool Repairer::NeedsFirstCopy(Id id) const {
  const Holding* holding =
      uncopied_flows_.contains(id) ? inventory_.FindHolding(id.first) : nullptr;
  return holding != nullptr && holding->state == HoldingState::kOpen;
}

bool Repairer::IsRepairPending(const Holding& holding, const ManifestFlow& flow) const {
  if (flow.holder == services_.options.host) return !services_.options.allow_single_copy;
  const Id id{holding.key, flow.attempt.flow_id};
  const auto task = tasks_.find(id);
  if (candidates_.contains(id) ||
      (task != tasks_.end() && !task->second.is_routine && !task->second.handover)) {
    return true;
  }
  // The flow may wait for its turn, unless its holder has had no event since the outcome.
  const auto check_time = check_times_.find(flow.holder);
  if (check_time == check_times_.end() || check_time->second < holding.end_time) return false;
  const auto queue = queues_.find({flow.holder, false});
  return sweep_.is_holder_lost.contains(flow.holder) ||
         next_sweep_.is_holder_lost.contains(flow.holder) ||
         (queue != queues_.end() && !queue->second.flows.empty());
}

bool Repairer::RecordRefusal(HostId peer, const CopyResultFrame& frame) {
  const auto flow = uncopied_flows_.find({frame.key, frame.attempt.flow_id});
  const Holding* holding = inventory_.FindHolding(frame.key);
  if (flow == uncopied_flows_.end() || !NeedsFirstCopy(flow->first)) return false;
  UncopiedFlow& uncopied = flow->second;
  uncopied.is_over_quota[peer] = frame.is_over_quota;
  // Refusals follow each other quickly, unless a host was taking the copy in between.
  if (std::exchange(uncopied.refusal_time, services_.now) <
      services_.now - GetRepairDelay(services_))
    uncopied.wait_expiry = kNever;
  if (!frame.is_over_quota) return false;
  if (uncopied.is_local && uncopied.wait_expiry == kNever) {
    Duration timeout = GetSilenceLimit(services_);
    if (!holding->spec.finish_late)
      timeout = std::min(timeout, (holding->deadline - services_.now) * 3 / 4);
    uncopied.wait_expiry = services_.now + timeout;
  }
  const Membership& membership = *services_.options.membership;
  for (size_t index = 0; index < membership.link_mbps.size(); ++index) {
    const auto host = static_cast<HostId>(index);
    if (host == services_.options.host || !membership.Contains(host) ||
        placement_.IsMisplaced(host))
      continue;
    const auto refusal = uncopied.is_over_quota.find(host);
    const bool has_refused = refusal != uncopied.is_over_quota.end();
    if (has_refused && refusal->second) continue;
    if (services_.now < uncopied.wait_expiry || !(has_refused || peers_.IsUnreachable(host)))
      return false;
  }
  return true;
}

// Peers forgets an unreachable host whenever no retransmission waits for it.
bool Repairer::IsUnreachable(HostId host) const {
  const WitnessLink* link = facts_.GetWitnessGroup().FindLink(host);
  return peers_.IsUnreachable(host) || holder_monitor_.IsSilent(host) ||
         (link != nullptr && link->silent_tick_count >= WitnessTicks::kLoss);
}

std::optional<HostId> Repairer::ChooseHolder(Id id, HostId previous_host, uint32_t refusal_count,
                                             bool allows_own_rack) const {
  if (facts_.GetWitnessGroup().IsOnlyStoringHost()) return std::nullopt;
  const auto is_eligible = [&](HostId host) {
    return allows_own_rack || !placement_.IsMisplaced(host);
  };
  const auto is_usable = [&](HostId host) {
    return host != previous_host && is_eligible(host) && !IsUnreachable(host);
  };
  // Most hosts may be stopped or have no store, so the links that respond come first.
  uint32_t link_count = 0;
  for (const WitnessLink& link : facts_.GetWitnessGroup().GetLinks()) {
    if (link.has_voted && link.silent_tick_count < WitnessTicks::kStall && is_eligible(link.host) &&
        ++link_count == refusal_count && is_usable(link.host)) {
      return link.host;
    }
  }
  // Each further refusal advances by one host in the hash order, which reaches them all.
  const uint64_t seed =
      refusal_count == 0 ? ComputeFingerprint(id.second, id.first) : previous_host;
  std::vector<HostId> hosts = peers_.ChooseHosts(seed, 1, is_usable);
  if (hosts.empty()) hosts = peers_.ChooseHosts(seed, 2, is_eligible);
  if (hosts.size() > 1) std::erase(hosts, previous_host);
  return hosts.empty() ? std::nullopt : std::optional(hosts.front());
}

std::optional<HostId> Repairer::ChooseFirstHolder(const Holding& holding,
                                                  const ManifestFlow& flow) const {
  const auto is_eligible = [&](HostId host) {
    return host != services_.options.host && host != flow.holder && !placement_.IsMisplaced(host);
  };
  // The lead's port would be the bottleneck for the flows within all racks of a shuffle.
  if (const auto other_sender =
          uncopied_flows_.at({holding.key, flow.attempt.flow_id}).other_sender) {
    if (services_.options.membership->Contains(*other_sender) && is_eligible(*other_sender) &&
        !IsUnreachable(*other_sender))
      return other_sender;
  } else if (is_eligible(holding.spec.lead)) {
    return holding.spec.lead;
  } else if (IsBulk(holding.spec)) {
    return std::nullopt;
  }
  // A query has no time to find out that a host has stopped. A witness announces its drain.
  std::vector<HostId> witnesses;
  for (const WitnessLink& link : facts_.GetWitnessGroup().GetLinks()) {
    if (link.HasSession() && !link.is_draining && is_eligible(link.host) &&
        !peers_.IsUnreachable(link.host))
      witnesses.push_back(link.host);
  }
  if (witnesses.empty()) return std::nullopt;
  return witnesses[ComputeFingerprint(flow.attempt.flow_id, holding.key) % witnesses.size()];
}

void Repairer::AssignHolder(Holding& holding, const ManifestFlow& flow, uint32_t refusal_count) {
  const Id id{holding.key, flow.attempt.flow_id};
  const HostId previous_host = FindCandidate(id).value_or(flow.holder);
  FinishTask(id.first, id.second);
  std::optional<HostId> holder;
  if (refusal_count == 0 && uncopied_flows_.contains(id) &&
      (NeedsFirstCopy(id) || !IsBulk(holding.spec))) {
    holder = ChooseFirstHolder(holding, flow);
  }
  // A copy in this rack is better than none, but no flow is acknowledged with it.
  const bool allows_own_rack =
      !uncopied_flows_.contains(id) && refusal_count >= RepairTuning::kMaxPromptRefusalCount;
  if (!holder) holder = ChooseHolder(id, previous_host, refusal_count, allows_own_rack);
  // A host that is cut off would offer each flow to every host, and queue facts without end.
  const auto& links = facts_.GetWitnessGroup().GetLinks();
  const bool is_cut_off =
      !links.empty() && std::ranges::all_of(links, [&](const WitnessLink& link) {
        return link.silent_tick_count >= WitnessTicks::kStall;
      });
  if (previous_host != services_.options.host &&
      (is_cut_off || (refusal_count > 0 && holder && IsUnreachable(*holder)))) {
    holder = previous_host;
  }
  // A flow that may be acknowledged keeps its holder until the candidate has the copy.
  if (!holder || holding.state == HoldingState::kOpen)
    RecordHolder(holding, flow, holder.value_or(services_.options.host));
  if (holder) {
    candidates_[id] = *holder;
    return EnqueueFlow(*holder, {id, refusal_count, /*is_new_holder=*/true});
  }
  // No other host has a data directory, or the cluster file omits those that have one.
  if (services_.options.allow_single_copy && uncopied_flows_.erase(id) > 0)
    inventory_.NoteChange(id.first);
}

void Repairer::RecordHolder(Holding& holding, const ManifestFlow& flow, HostId holder) {
  if (flow.holder == holder) return;
  NoteSurplus(flow.holder);
  holding.manifest->SetHolder(flow, holder);
  // After a restart, the same host must get the offer, since it has a prefix of the copy.
  if (holding.state == HoldingState::kOpen && flow.state == FlowState::kStored &&
      flow.attempt.size >= RepairTuning::kMinResumedCopyBytes) {
    holding.storage.LogHolder(flow.attempt, holder);
  }
  if (holding.state != HoldingState::kRestored)
    holding.manifest->WriteParts(/*includes_last_part=*/false);
}

std::optional<HostId> Repairer::FindCandidate(Id id) const {
  const auto found = candidates_.find(id);
  return found == candidates_.end() ? std::nullopt : std::optional(found->second);
}

bool Repairer::HasPendingWork(Id id) const {
  return tasks_.contains(id) || candidates_.contains(id) || uncopied_flows_.contains(id);
}

void Repairer::EnqueueFlow(HostId holder, QueuedFlow flow) {
  const bool is_first_copy = NeedsFirstCopy(flow.id);
  std::deque<QueuedFlow>& flows = queues_[{holder, is_first_copy}].flows;
  flows.insert(is_first_copy ? flows.begin() : flows.end(), flow);
  ready_queues_.emplace(holder, is_first_copy);
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

Repairer::Task& Repairer::CreateTask(Id id, HostId holder, uint32_t refusal_count) {
  FinishTask(id.first, id.second);
  Task& task = tasks_.try_emplace(id, *this, id).first->second;
  task.holder = holder;
  task.refusal_count = refusal_count;
  task.is_first_copy = NeedsFirstCopy(id);
  ++queues_[{holder, task.is_first_copy}].task_count;
  return task;
}

void Repairer::StartTask(HostId holder, QueuedFlow queued) {
  const auto [holding, flow] = FindFlow(queued.id);
  if (flow == nullptr) return FinishTask(queued.id.first, queued.id.second);
  // The silent holder has returned before the flow's turn, and probably has its copy.
  if (queued.is_new_holder && queued.refusal_count == 0 && flow->holder != holder &&
      FindCandidate(queued.id) == holder && flow->holder != services_.options.host &&
      !holder_monitor_.IsSilent(flow->holder) && !placement_.IsInOwnRack(flow->holder)) {
    FinishTask(queued.id.first, queued.id.second);
    return EnqueueFlow(flow->holder, {queued.id});
  }
  // A check of the holder must not return a search to its first candidate.
  const std::optional<HostId> candidate = FindCandidate(queued.id);
  if (queued.is_new_holder
          ? candidate != holder || tasks_.contains(queued.id)
          : candidate || flow->holder != holder || holder == services_.options.host) {
    return;
  }
  Task& task = CreateTask(queued.id, holder, queued.refusal_count);
  if (candidate) candidates_[queued.id] = holder;
  task.may_add_copy = candidate.has_value();
  if (flow->state != FlowState::kStored) return task.retry.Start(holder, 0s, Urgency::kBackground);
  CopyOfferFrame offer{holding->spec, services_.options.host, flow->attempt};
  if (task.is_first_copy) offer.time_left = holding->deadline - services_.now;
  offer.has_alternative = task.refusal_count < RepairTuning::kMaxAlternativeHolderCount;
  // A holder that may have the copy is awaited until it stalls, unless a deadline is running.
  IfUnreachable if_unreachable =
      queued.is_new_holder ? IfUnreachable::kRefuseBeforeGrant : IfUnreachable::kWait;
  if (offer.time_left || (queued.is_new_holder && offer.has_alternative))
    if_unreachable = IfUnreachable::kRefuse;
  PayloadSlicer slicer(1);
  copy_sender_.StartCopy(holder, holding->key, offer, holding->storage.GetPayload(*flow, slicer),
                         if_unreachable,
                         /*is_destination_sender=*/offer.time_left && !queued.is_new_holder &&
                             flow->attempt.size > kMaxLoggedFlowBytes);
}

void Repairer::HandleTimeout(Id id) {
  const Task& task = tasks_.at(id);
  const auto [holding, flow] = FindFlow(id);
  if (flow == nullptr) return FinishTask(id.first, id.second);
  const uint32_t refusal_count = task.refusal_count + 1;
  if (task.handover) {
    if (task.handover->request.is_surplus_query) return FinishTask(id.first, id.second);
    const std::optional<HostId> holder = ChooseHolder(id, task.holder, refusal_count);
    const bool abandons_relocation = task.handover->request.is_relocation &&
                                     (refusal_count >= RepairTuning::kMaxPromptRefusalCount ||
                                      !placement_.IsMisplaced(task.handover->source));
    if (!holder || flow->state != FlowState::kStored || abandons_relocation)
      return FinishTask(id.first, id.second);
    return OfferHandover(*holding, *flow, *task.handover, *holder, refusal_count);
  }
  // The facts can name another holder than the log did.
  if (FindCandidate(id).value_or(flow->holder) != task.holder)
    return FinishTask(id.first, id.second);
  if (flow->state == FlowState::kStored) return AssignHolder(*holding, *flow, refusal_count);
  transmitter_.Post(task.holder, CopyRequestFrame{holding->spec, flow->attempt});
}

void Repairer::HandleResult(HostId peer, const CopyResultFrame& frame) {
  const Id id{frame.key, frame.attempt.flow_id};
  const auto found = tasks_.find(id);
  if (found == tasks_.end() || found->second.holder != peer) return;
  Task& task = found->second;
  task.is_routine = false;
  const auto [holding, flow] = FindFlow(id);
  if (frame.result == CopyResult::kAbsent) {
    if (flow == nullptr || flow->state == FlowState::kStored) return;
    if (flow->holder == peer) MarkLost(*holding, *flow);
  } else if (frame.result == CopyResult::kRefused) {
    task.may_add_copy = false;
    // Only its result may be lost.
    if (peers_.IsUnreachable(peer)) NoteSurplus(peer);
    return task.retry.Start(peer,
                            task.refusal_count < RepairTuning::kMaxPromptRefusalCount
                                ? 0s
                                : RepairTuning::kRefusalBackoff,
                            Urgency::kBackground);
  } else if (frame.result == CopyResult::kCorrupt) {
    return task.retry.Start(peer, RepairTuning::kCorruptionBackoff, Urgency::kBackground);
  } else if (uncopied_flows_.contains(id) && placement_.IsMisplaced(peer)) {
    return task.retry.Start(peer, RepairTuning::kRefusalBackoff, Urgency::kBackground);
  } else if (!task.handover) {
    if (flow != nullptr && flow->attempt == frame.attempt && FindCandidate(id) == peer)
      RecordHolder(*holding, *flow, peer);
    ConfirmCopy(peer, frame.key, frame.attempt);
  } else if (flow != nullptr && flow->attempt == frame.attempt &&
             flow->state == FlowState::kStored) {
    task.handover->request.is_surplus_query ? RecordHolder(*holding, *flow, peer)
                                            : holding->manifest->SetHolder(*flow, peer);
    if (holding->manifest->WriteParts(/*includes_last_part=*/false))
      AcknowledgeHandover(*task.handover);
    ConfirmCopy(peer, frame.key, frame.attempt);
  }
  FinishTask(id.first, id.second);
}

void Repairer::FinishTask(CoflowKey key, FlowId flow_id) {
  candidates_.erase({key, flow_id});
  const auto found = tasks_.find({key, flow_id});
  if (found == tasks_.end()) return;
  const HostId holder = found->second.holder;
  const QueueId queue_id{holder, found->second.is_first_copy};
  if (const Holding* holding = found->second.may_add_copy ? inventory_.FindHolding(key) : nullptr) {
    const ManifestFlow* flow = FindFlow({key, flow_id}).second;
    // A restored or suspended holding can choose its holders again.
    if (holding->state <= HoldingState::kSuspended || (flow != nullptr && flow->holder != holder))
      NoteSurplus(holder);
  }
  tasks_.erase(found);
  copy_sender_.CancelCopy(holder, services_.options.host, key, flow_id);
  --queues_[queue_id].task_count;
  ready_queues_.insert(queue_id);
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

void Repairer::HandleChange(const Holding& holding) {
  const Id first{holding.key, 0};
  const Id last{holding.key, UINT64_MAX};
  if (holding.HasOutcome() || !ShouldRepair(holding))
    uncopied_flows_.erase(uncopied_flows_.lower_bound(first), uncopied_flows_.upper_bound(last));
  if (ShouldRepair(holding)) {
    ScheduleRoutineSweep();
    if (holding.manifest->CountFlows(FlowState::kReleased) == 0) return;
    // A released flow needs no second copy, so the coflow must not wait for one.
    for (auto next = uncopied_flows_.lower_bound(first);
         next != uncopied_flows_.end() && next->first <= last;) {
      if (FindFlow(next->first).second != nullptr) {
        ++next;
        continue;
      }
      FinishTask(holding.key, next->first.second);
      next = uncopied_flows_.erase(next);
      inventory_.NoteChange(holding.key);
    }
    return;
  }
  candidates_.erase(candidates_.lower_bound(first), candidates_.upper_bound(last));
  for (auto task = tasks_.lower_bound(first); task != tasks_.end() && task->first <= last;) {
    FinishTask(holding.key, (task++)->first.second);
  }
}

size_t Repairer::CountUnrepairedFlows() const {
  // A flow that waits for its first copy has not been acknowledged.
  const auto is_repair = [&](const Id& id) { return !NeedsFirstCopy(id); };
  size_t count =
      search_.CountSoughtFlows() + std::ranges::count_if(tasks_, [&](const auto& entry) {
        const auto& [id, task] = entry;
        return is_repair(id) && !task.handover &&
               (!task.is_routine || copy_sender_.IsTransferring(task.holder, id.first, id.second));
      });
  if (!is_started_) count += inventory_.GetUnreleasedCount();
  for (size_t index = 0; index < holder_monitor_.GetHostIdLimit(); ++index) {
    const auto holder = static_cast<HostId>(index);
    if (holder_monitor_.IsUnconfirmed(holder) || sweep_.is_holder_lost.contains(holder) ||
        next_sweep_.is_holder_lost.contains(holder)) {
      count += holder_monitor_.GetReferenceCount(holder);
    }
  }
  for (const auto& [queue_id, queue] : queues_) count += queue_id.second ? 0 : queue.flows.size();
  return count;
}

size_t Repairer::CountHeldFlows(bool is_own_rack_only) const {
  size_t count = 0;
  for (size_t index = 0; index < holder_monitor_.GetHostIdLimit(); ++index) {
    const auto holder = static_cast<HostId>(index);
    if (!is_own_rack_only || placement_.IsInOwnRack(holder))
      count += holder_monitor_.GetReferenceCount(holder);
  }
  return count;
}

}  // namespace coflow
