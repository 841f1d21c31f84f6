#include "core/retention/manifest.h"

#include <bit>

namespace coflow {
namespace {

constexpr size_t kUnindexedFlowCount = 512;
// The checksum, the largest holder and the release flag.
constexpr size_t kFixedEntryBytes = 12;
constexpr size_t kMaxFlowsPerPart = kMaxFactBytes / (kFixedEntryBytes + 2);

size_t BoundEntrySize(const Attempt& attempt) {
  const auto get_size = [](uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; };
  return kFixedEntryBytes + get_size(attempt.flow_id) + get_size(attempt.size);
}

}  // namespace

void Manifest::StopMonitoring() {
  if (!is_monitoring_) return;
  for (const ManifestFlow& flow : flows_) {
    if (IsMonitored(flow)) holder_monitor_.RemoveHost(flow.holder);
  }
  is_monitoring_ = false;
}

void Manifest::StartMonitoring() {
  if (is_monitoring_ || is_recomputable_) return;
  is_monitoring_ = true;
  for (const ManifestFlow& flow : flows_) {
    if (IsMonitored(flow)) holder_monitor_.AddHost(flow.holder);
  }
}

void Manifest::Reserve(size_t flow_count) {
  flows_.reserve(flow_count);
  if (flow_count > kUnindexedFlowCount) positions_.reserve(flow_count);
}

void Manifest::AddFlow(const ManifestFlow& flow) {
  flows_.push_back(flow);
  if (flows_.size() > kUnindexedFlowCount || !positions_.empty()) {
    for (size_t index = positions_.empty() ? 0 : flows_.size() - 1; index < flows_.size();
         ++index) {
      positions_[flows_[index].attempt.flow_id] = index;
    }
  }
  digest_.Add(flow.attempt);
  total_size_ += flow.attempt.size;
  ++state_counts_.at(static_cast<size_t>(flow.state));
  if (IsMonitored(flow)) holder_monitor_.AddHost(flow.holder);
}

void Manifest::RemoveFlow(FlowId flow_id) {
  COFLOW_CHECK(part_ends_.empty());
  const ManifestFlow* flow = FindFlow(flow_id);
  if (flow == nullptr) return;
  --digest_.flow_count;
  digest_.sum -= ComputeFingerprint(flow_id, flow->attempt.checksum);
  total_size_ -= flow->attempt.size;
  --state_counts_.at(static_cast<size_t>(flow->state));
  if (IsMonitored(*flow)) holder_monitor_.RemoveHost(flow->holder);
  if (!positions_.empty()) positions_[flows_.back().attempt.flow_id] = flow - flows_.data();
  positions_.erase(flow_id);
  GetMutableFlow(*flow) = flows_.back();
  flows_.pop_back();
}

const ManifestFlow* Manifest::FindFlow(FlowId flow_id) const {
  if (!positions_.empty()) {
    const auto found = positions_.find(flow_id);
    return found == positions_.end() ? nullptr : &flows_[found->second];
  }
  for (const ManifestFlow& flow : flows_) {
    if (flow.attempt.flow_id == flow_id) return &flow;
  }
  return nullptr;
}

void Manifest::SetFlowState(const ManifestFlow& flow, FlowState state) {
  --state_counts_.at(static_cast<size_t>(flow.state));
  ++state_counts_.at(static_cast<size_t>(state));
  const bool was_monitored = IsMonitored(flow);
  SetState(GetMutableFlow(flow).state, state);
  if (was_monitored && !IsMonitored(flow)) holder_monitor_.RemoveHost(flow.holder);
  if (!was_monitored && IsMonitored(flow)) holder_monitor_.AddHost(flow.holder);
  if (state == FlowState::kReleased) NoteChange(flow);
}

void Manifest::SetLocation(const ManifestFlow& flow, FlowLocation location) {
  GetMutableFlow(flow).location = location;
  SetFlowState(flow, FlowState::kStored);
}

void Manifest::SetHolder(const ManifestFlow& flow, HostId holder) {
  if (holder == flow.holder) return;
  if (IsMonitored(flow)) {
    holder_monitor_.AddHost(holder);
    holder_monitor_.RemoveHost(flow.holder);
  }
  GetMutableFlow(flow).holder = holder;
  NoteChange(flow);
}

void Manifest::NoteChange(const ManifestFlow& flow) {
  const auto part = std::ranges::upper_bound(part_ends_, &flow - flows_.data());
  if (part != part_ends_.end()) changed_parts_.insert(part - part_ends_.begin());
}

bool Manifest::WriteParts(bool includes_last_part) {
  if (is_recomputable_) return true;
  for (size_t count = 0; count < kSliceSize / 8; ++count) {
    if (!changed_parts_.empty()) {
      WritePart(changed_parts_.extract(changed_parts_.begin()).value());
      continue;
    }
    size_t end = part_ends_.empty() ? 0 : part_ends_.back();
    if (flows_.size() - end < (includes_last_part ? 1 : kMaxFlowsPerPart)) return true;
    for (size_t size = 1; end < flows_.size(); ++end) {
      size += BoundEntrySize(flows_[end].attempt);
      if (size > kMaxFactBytes) break;
    }
    part_ends_.push_back(end);
    WritePart(part_ends_.size() - 1);
  }
  return false;
}

void Manifest::WritePart(size_t part_index) {
  std::vector<ManifestEntry> entries;
  entries.reserve(kMaxFlowsPerPart);
  for (size_t index = part_index == 0 ? 0 : part_ends_[part_index - 1];
       index < part_ends_[part_index]; ++index) {
    const ManifestFlow& flow = flows_[index];
    entries.push_back({flow.attempt, flow.holder, flow.state == FlowState::kReleased});
  }
  facts_.WriteFact({key_, FactKind::kReceiver, static_cast<uint32_t>(part_index + 1)}, entries);
}

void Manifest::ResetParts() {
  part_ends_.clear();
  changed_parts_.clear();
  if (CountFlows(FlowState::kReleased) > 0) {
    std::stable_partition(flows_.begin(), flows_.end(), [](const ManifestFlow& flow) {
      return flow.state == FlowState::kReleased;
    });
    for (size_t index = 0; index < positions_.size(); ++index)
      positions_[flows_[index].attempt.flow_id] = index;
  }
}

// ResetParts moves the released flows to the front, so the loop ends before it reaches one.
void Manifest::RemoveAbsentFlows() {
  ResetParts();
  for (size_t index = flows_.size(); CountAbsentFlows() > 0;) {
    const ManifestFlow& flow = flows_[--index];
    if (flow.state != FlowState::kStored) RemoveFlow(flow.attempt.flow_id);
  }
}

void Manifest::ReadReleasedFlows(const Manifest& stored) {
  FactId id{key_, FactKind::kReceiver, 1};
  for (; const auto entries = facts_.ReadFact<std::vector<ManifestEntry>>(id); ++id.index) {
    for (const ManifestEntry& entry : *entries) {
      if (entry.is_released && FindFlow(entry.attempt.flow_id) == nullptr)
        AddFlow({entry.attempt, {}, entry.holder, FlowState::kReleased});
    }
  }
  for (const ManifestFlow& flow : stored.flows_) {
    if (FindFlow(flow.attempt.flow_id) == nullptr) AddFlow(flow);
  }
}

bool Manifest::ReadParts(size_t flow_count, const Manifest& stored) {
  for (const size_t end = std::min(flow_count, flows_.size() + kSliceSize); flows_.size() < end;) {
    const auto entries = facts_.ReadFact<std::vector<ManifestEntry>>(
        {key_, FactKind::kReceiver, static_cast<uint32_t>(part_ends_.size() + 1)});
    if (!entries || entries->empty()) return true;
    for (const ManifestEntry& entry : *entries) {
      ManifestFlow flow{entry.attempt, {}, entry.holder, FlowState::kMissing};
      // An old disk can have another attempt of the flow, which does not count.
      if (const ManifestFlow* found = stored.FindFlow(entry.attempt.flow_id);
          found != nullptr && found->attempt == entry.attempt) {
        flow.location = found->location;
        flow.state = FlowState::kStored;
      }
      if (entry.is_released) flow.state = FlowState::kReleased;
      AddFlow(flow);
    }
    part_ends_.push_back(flows_.size());
  }
  return flows_.size() >= flow_count;
}

}  // namespace coflow
