#include "core/status/flow_list.h"

#include "base/error.h"
#include "core/replication/log_writer.h"

namespace coflow {

std::span<const ListedFlow> FlowList::GetFlows(HostId receiver) const {
  const auto found = receivers.find(receiver);
  return found == receivers.end() ? std::span<const ListedFlow>() : found->second;
}

void FlowList::MoveFlows(ReceiverMove move) {
  const auto moved = receivers.extract(move.from);
  if (moved.empty()) return;
  std::vector<ListedFlow>& flows = receivers[move.to];
  flows.insert(flows.end(), moved.mapped().begin(), moved.mapped().end());
}

Result<bool> FlowListBuilder::AddSlice(const Membership& membership) {
  if (flows_.size() != spec_.flow_count) {
    return MakeError(ErrorCode::kInvalidArgument, "the spec has flow_count {}, but flows has {}",
                     spec_.flow_count, flows_.size());
  }
  for (const size_t end = std::min(flows_.size(), next_index_ + 4 * kSliceSize); next_index_ < end;
       ++next_index_) {
    if (auto added = AddFlow(membership, flows_[next_index_]); !added) {
      return tl::unexpected(std::move(added.error()));
    }
  }
  return next_index_ == flows_.size();
}

Result<> FlowListBuilder::AddFlow(const Membership& membership, ExpectedFlow flow) {
  if (flow.receiver == kUnknownHost) flow.receiver = spec_.lead;
  if (host_check_ && (!membership.Contains(flow.receiver) ||
                      (flow.sender != kUnknownHost && !membership.Contains(flow.sender)))) {
    host_check_ = MakeError(ErrorCode::kInvalidArgument,
                            "flow {} names a host that is not in the cluster file, as stored "
                            "coflows require: sender {}, receiver {}",
                            flow.id, flow.sender, flow.receiver);
  }
  const bool is_low = flow.id < has_low_id_.size();
  if (!is_low) high_ids_.reserve(flows_.size());
  if (is_low ? has_low_id_[flow.id] : !high_ids_.insert(flow.id).second) {
    return MakeError(ErrorCode::kInvalidArgument, "flow id {} is listed twice", flow.id);
  }
  if (is_low) has_low_id_[flow.id] = true;
  std::vector<ListedFlow>& flows = list_.receivers[flow.receiver];
  if (flows.size() == spec_.max_fan_in) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "host {} receives more flows than the spec's max_fan_in {}", flow.receiver,
                     spec_.max_fan_in);
  }
  if (spec_.max_fan_in == spec_.flow_count) flows.reserve(spec_.flow_count);
  flows.push_back({flow.id, flow.sender});
  list_.digest += 2 * ComputeFingerprint(flow.id, uint64_t{flow.receiver} << 16 | flow.sender);
  list_.is_sent_by_lead &= flow.sender == spec_.lead;
  return {};
}

}  // namespace coflow
