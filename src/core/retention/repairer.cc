#include "core/retention/repairer.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// For each holder. Copies that a deadline waits for may exceed the limit for repairs.
constexpr size_t kMaxRepairTaskCount = 64;
constexpr size_t kMaxFirstCopyTaskCount = 512;
// Between the rounds in which every host refuses a copy.
constexpr Duration kRefusalBackoff = 100ms;
// After the bytes have failed their checksum. The scrubber finds out whether they are damaged here.
constexpr Duration kCorruptionBackoff = 5s;
constexpr uint32_t kMaxAlternativeHolderCount = 4;

}  // namespace

Repairer::Repairer(NodeServices& services, Transmitter& transmitter, Peers& peers,
                   const WitnessGroup& witnesses, const PeerMonitor& holder_monitor,
                   Inventory& inventory, CopySender& copy_sender)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      witnesses_(witnesses),
      holder_monitor_(holder_monitor),
      inventory_(inventory),
      copy_sender_(copy_sender),
      timer_(services.timers, [this] { AdvanceWork(); }),
      awaited_copy_timer_(services.timers, [this] { RequestOverdueCopies(); }) {}

void Repairer::Start() {
  is_started_ = true;
  CheckHolder(services_.options.host);
}

void Repairer::CheckHolder(HostId holder) {
  next_sweep_.is_holder_lost[holder] = holder == services_.options.host;
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

void Repairer::ReplaceHolder(HostId holder) {
  services_.environment.LogWarning(
      fmt::format("host {} was removed or has been silent for host_loss_timeout; its copies are "
                  "rebuilt elsewhere",
                  holder));
  CheckHolder(holder);
  next_sweep_.is_holder_lost[holder] = true;
}

std::pair<Holding*, const ManifestFlow*> Repairer::FindFlow(Id id) const {
  Holding* holding = inventory_.FindHolding(id.first);
  if (holding == nullptr || !holding->NeedsCopies()) return {};
  const ManifestFlow* flow = holding->manifest->FindFlow(id.second);
  if (flow == nullptr || flow->state == FlowState::kReleased) return {};
  return {holding, flow};
}

void Repairer::AdvanceWork() {
  if (sweep_.is_holder_lost.empty() && is_started_) sweep_ = std::exchange(next_sweep_, {});
  if (!sweep_.is_holder_lost.empty()) SweepSlice();
  for (size_t count = 0; count < kSliceSize / 8 && !ready_holders_.empty(); ++count) {
    const HostId holder = *ready_holders_.begin();
    HolderQueue& queue = queues_[holder];
    if (queue.flows.empty() || queue.task_count >= (uncopied_flows_.contains(queue.flows.front().id)
                                                        ? kMaxFirstCopyTaskCount
                                                        : kMaxRepairTaskCount)) {
      ready_holders_.erase(holder);
      if (queue.task_count == 0) queues_.erase(holder);
      continue;
    }
    const QueuedFlow flow = queue.flows.front();
    queue.flows.pop_front();
    StartTask(holder, flow);
  }
  if (!ready_holders_.empty() || !sweep_.is_holder_lost.empty() ||
      (is_started_ && !next_sweep_.is_holder_lost.empty())) {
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
    for (; holding.NeedsCopies() && sweep_.flow_index < flows.size(); ++sweep_.flow_index) {
      if (++work > 4 * kSliceSize) return;
      const ManifestFlow& flow = flows[sweep_.flow_index];
      const auto is_lost = sweep_.is_holder_lost.find(flow.holder);
      if (is_lost == sweep_.is_holder_lost.end()) continue;
      if (!is_lost->second) {
        EnqueueFlow(flow.holder, {{holding.key, flow.attempt.flow_id}});
      } else if (flow.state == FlowState::kStored) {
        work += 16;
        AssignHolder(holding, flow, 0);
      }
    }
  }
  sweep_ = {};
}

void Repairer::RequireCopy(Holding& holding, const ManifestFlow& flow, Duration delay) {
  const Id id{holding.key, flow.attempt.flow_id};
  uncopied_flows_.insert(id);
  if (flow.holder == services_.options.host) return AssignHolder(holding, flow, 0);
  if (delay == 0s) return EnqueueFlow(flow.holder, {id});
  awaited_copies_.emplace_back(services_.now + delay, id);
  awaited_copy_timer_.SetIfEarlier(awaited_copies_.front().first);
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
  if (flow == nullptr || flow->holder != peer || flow->attempt != attempt) return;
  uncopied_flows_.erase(id);
  FinishTask(key, attempt.flow_id);
  if (!HasUncopiedFlows(key)) inventory_.NoteChange(key);
}

void Repairer::RecoverFlow(CoflowKey key, FlowId flow_id) {
  const auto [holding, flow] = FindFlow({key, flow_id});
  if (flow == nullptr || flow->holder == services_.options.host) return;
  services_.environment.LogWarning(fmt::format(
      "stored flow {} of coflow {} is missing or damaged; requesting the copy on host {}", flow_id,
      holding->spec.id, flow->holder));
  holding->manifest->SetFlowState(*flow, FlowState::kMissing);
  EnqueueFlow(flow->holder, {{key, flow_id}});
}

bool Repairer::HasUncopiedFlows(CoflowKey key) const {
  const auto next = uncopied_flows_.lower_bound({key, 0});
  return next != uncopied_flows_.end() && next->first == key;
}

void Repairer::AssignHolder(Holding& holding, const ManifestFlow& flow, uint32_t refusal_count) {
  const Id id{holding.key, flow.attempt.flow_id};
  FinishTask(id.first, id.second);
  std::vector<HostId> hosts = peers_.ChooseHosts(
      refusal_count == 0 ? ComputeFingerprint(id.second, id.first) : flow.holder + 1, 2);
  if (hosts.size() > 1) std::erase(hosts, flow.holder);
  // Most hosts may have no store, but the witnesses do.
  if (refusal_count > 0 && refusal_count <= witnesses_.GetLinks().size()) {
    const HostId witness = std::next(witnesses_.GetLinks().begin(), refusal_count - 1)->host;
    if (witness != flow.holder && !peers_.IsUnreachable(witness)) hosts = {witness};
  }
  // A running coflow depends on its lead anyway, so that choice adds no host that could slow it.
  const HostId lead = holding.spec.lead;
  if (uncopied_flows_.contains(id) && refusal_count == 0 && lead != services_.options.host &&
      lead != flow.holder) {
    hosts = {lead};
  }
  holding.manifest->SetHolder(flow, hosts.empty() ? services_.options.host : hosts.front());
  holding.manifest->WriteParts(/*includes_last_part=*/false);
  if (!hosts.empty())
    return EnqueueFlow(hosts.front(), {id, refusal_count, /*is_new_holder=*/true});
  // A cluster of one host keeps one copy.
  if (uncopied_flows_.erase(id) > 0) inventory_.NoteChange(id.first);
}

void Repairer::EnqueueFlow(HostId holder, QueuedFlow flow) {
  std::deque<QueuedFlow>& flows = queues_[holder].flows;
  flows.insert(uncopied_flows_.contains(flow.id) ? flows.begin() : flows.end(), flow);
  ready_holders_.insert(holder);
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

void Repairer::StartTask(HostId holder, QueuedFlow queued) {
  const auto [holding, flow] = FindFlow(queued.id);
  if (flow == nullptr ||
      !(queued.is_search ? NeedsSearch(queued.id.first, *flow) : flow->holder == holder))
    return;
  FinishTask(queued.id.first, queued.id.second);
  Task& task = tasks_.try_emplace(queued.id, *this, queued.id).first->second;
  task.holder = holder;
  task.refusal_count = queued.refusal_count;
  ++queues_[holder].task_count;
  if (flow->state != FlowState::kStored) {
    if (!queued.is_search) holding->manifest->SetFlowState(*flow, FlowState::kMissing);
    return task.retry.Start(holder, 0s, Urgency::kBackground);
  }
  CopyOfferFrame offer{holding->spec, services_.options.host, flow->attempt};
  if (uncopied_flows_.contains(queued.id)) offer.time_left = holding->deadline - services_.now;
  offer.has_alternative = task.refusal_count < kMaxAlternativeHolderCount;
  // A holder that may have the copy is awaited for host_loss_timeout, unless a deadline is running.
  const bool can_replace = offer.time_left || (queued.is_new_holder && offer.has_alternative);
  PayloadSlicer slicer(1);
  copy_sender_.StartCopy(holder, holding->key, offer, holding->storage.GetPayload(*flow, slicer),
                         can_replace ? IfUnreachable::kRefuse : IfUnreachable::kWait);
}

void Repairer::HandleTimeout(Id id) {
  const Task& task = tasks_.at(id);
  const auto [holding, flow] = FindFlow(id);
  if (flow == nullptr) return FinishTask(id.first, id.second);
  if (flow->state == FlowState::kStored)
    return AssignHolder(*holding, *flow, task.refusal_count + 1);
  transmitter_.Post(task.holder, CopyRequestFrame{holding->spec, flow->attempt});
}

void Repairer::HandleResult(HostId peer, const CopyResultFrame& frame) {
  const Id id{frame.key, frame.attempt.flow_id};
  const auto found = tasks_.find(id);
  if (found == tasks_.end() || found->second.holder != peer) return;
  Task& task = found->second;
  const auto [holding, flow] = FindFlow(id);
  if (frame.result == CopyResult::kAbsent) {
    if (flow == nullptr || flow->state == FlowState::kStored) return;
    if (flow->holder != peer || flow->state == FlowState::kLost)
      return FinishTask(id.first, id.second);
    holding->manifest->SetFlowState(*flow, FlowState::kLost);
    // A sender rightly drops its copy of a coflow that missed while this host was down.
    if (holding->outcome.IsSuccess()) {
      ++services_.metrics.flows_lost;
      services_.environment.LogWarning(
          fmt::format("flow {} of coflow {} is lost, and host {} has lost its copy", id.second,
                      holding->spec.id, peer));
    }
    inventory_.NoteChange(id.first);
  } else if (frame.result == CopyResult::kRefused) {
    return task.retry.Start(
        peer, task.refusal_count < 2 * kMaxAlternativeHolderCount ? 0s : kRefusalBackoff,
        Urgency::kBackground);
  } else if (frame.result == CopyResult::kCorrupt) {
    return task.retry.Start(peer, kCorruptionBackoff, Urgency::kBackground);
  } else {
    ConfirmCopy(peer, frame.key, frame.attempt);
  }
  FinishTask(id.first, id.second);
}

void Repairer::FinishTask(CoflowKey key, FlowId flow_id) {
  const auto found = tasks_.find({key, flow_id});
  if (found == tasks_.end()) return;
  const HostId holder = found->second.holder;
  tasks_.erase(found);
  copy_sender_.CancelCopy(holder, key, flow_id);
  --queues_[holder].task_count;
  ready_holders_.insert(holder);
  if (!timer_.IsSet()) timer_.Set(services_.now);
}

void Repairer::HandleChange(const Holding& holding) {
  if (holding.NeedsCopies()) return;
  const Id first{holding.key, 0};
  const Id last{holding.key, UINT64_MAX};
  uncopied_flows_.erase(uncopied_flows_.lower_bound(first), uncopied_flows_.upper_bound(last));
  for (auto task = tasks_.lower_bound(first); task != tasks_.end() && task->first <= last;) {
    FinishTask(holding.key, (task++)->first.second);
  }
}

void Repairer::RequestLostFlows(HostId peer, const Holding& holding) {
  const Manifest& manifest = *holding.manifest;
  if (!holding.NeedsCopies() ||
      manifest.CountFlows(FlowState::kLost) + manifest.CountFlows(FlowState::kMissing) == 0) {
    return;
  }
  const std::vector<ManifestFlow>& flows = manifest.GetFlows();
  const size_t first_index = services_.random() % flows.size();
  for (size_t count = 0; count < std::min(flows.size(), 4 * kSliceSize); ++count) {
    const ManifestFlow& flow = flows[(first_index + count) % flows.size()];
    const auto queue = queues_.find(peer);
    if (queue != queues_.end() && queue->second.flows.size() >= 4 * kSliceSize) return;
    const bool is_candidate = flow.state == FlowState::kLost || flow.holder == peer ||
                              holder_monitor_.IsOverdue(flow.holder);
    if (is_candidate && NeedsSearch(holding.key, flow))
      EnqueueFlow(peer, {.id = {holding.key, flow.attempt.flow_id}, .is_search = true});
  }
}

bool Repairer::NeedsSearch(CoflowKey key, const ManifestFlow& flow) const {
  if (flow.state != FlowState::kMissing && flow.state != FlowState::kLost) return false;
  const auto task = tasks_.find({key, flow.attempt.flow_id});
  return task == tasks_.end() || peers_.IsUnreachable(task->second.holder);
}

size_t Repairer::CountUnrepairedFlows() const {
  // A flow that waits for its first copy has not been acknowledged.
  const auto is_repair = [&](const Id& id) { return !uncopied_flows_.contains(id); };
  size_t count =
      std::ranges::count_if(tasks_, [&](const auto& task) { return is_repair(task.first); });
  if (!is_started_) count += inventory_.GetUnreleasedCount();
  for (size_t index = 0; index < holder_monitor_.GetHostIdLimit(); ++index) {
    const auto holder = static_cast<HostId>(index);
    if (holder_monitor_.IsUnconfirmed(holder) || sweep_.is_holder_lost.contains(holder) ||
        next_sweep_.is_holder_lost.contains(holder)) {
      count += holder_monitor_.GetReferenceCount(holder);
    }
  }
  for (const auto& [holder, queue] : queues_) {
    count += queue.flows.end() - std::ranges::find_if(queue.flows, is_repair, &QueuedFlow::id);
  }
  return count;
}

}  // namespace coflow
