// The flows of a coflow, as its lead keeps them: grouped by receiver.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/options.h"
#include "wire/stored_frames.h"

namespace coflow {

struct FlowList {
  [[nodiscard]] std::span<const ListedFlow> GetFlows(HostId receiver) const;
  // Appends the flows of `move.from` to those of `move.to`.
  void MoveFlows(ReceiverMove move);

  absl::btree_map<HostId, std::vector<ListedFlow>> receivers;
  uint64_t digest = 0;  // Of the list that Open gave, in any order. Never 0 for a valid list.
  bool is_sent_by_lead = true;
};

// Validates the list of an Open, one slice at a time.
class FlowListBuilder {
 public:
  FlowListBuilder(const CoflowSpec& spec, std::vector<ExpectedFlow> flows)
      : spec_(spec), flows_(std::move(flows)) {}

  // Returns true once the list is finished.
  Result<bool> AddSlice(const Membership& membership);
  FlowList TakeList() { return std::move(list_); }
  std::vector<ExpectedFlow> TakeFlows() { return std::move(flows_); }
  [[nodiscard]] const CoflowSpec& GetSpec() const { return spec_; }
  // Fails if a flow names a host that is not in the cluster. That invalidates only a first Open,
  // because hosts can be removed while a coflow runs.
  [[nodiscard]] const Result<>& CheckHosts() const { return host_check_; }

 private:
  Result<> AddFlow(const Membership& membership, ExpectedFlow flow);

  CoflowSpec spec_;
  std::vector<ExpectedFlow> flows_;
  size_t next_index_ = 0;
  // Ids are usually below the flow count, and then need no hashing.
  std::vector<bool> has_low_id_ = std::vector<bool>(flows_.size());
  absl::flat_hash_set<FlowId> high_ids_;
  FlowList list_{.digest = 1};
  Result<> host_check_;
};

}  // namespace coflow
