// One observer's view of a gather: the shards that have a result, and the status. It filters what
// the node reports, so that the promises hold for the observer however late the node is:
//
// - Each shard has at most one result.
// - The status only moves forward, and is complete only if every shard's reply was accepted.
// - From the deadline on, the only possible update is missed.
//
// RaiseNotice may run on one thread while AcceptResult and HasEnded run on another.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/gather_requests.h"

namespace coflow {

class GatherView {
 public:
  explicit GatherView(const GatherRequest& request);

  // Returns false if the observer must not see `result`: it is a duplicate or the gather has ended.
  bool AcceptResult(const ShardResult& result);
  // Call it before the results of `progress`.
  void RecordVersion(const GatherProgress& progress) {
    if (!progress.versions) return;
    const GatherVersions& versions = *progress.versions;
    version_ = versions.alias.empty() ? versions.tree_version.GetVersion() : versions.alias;
  }

  // Each of the following returns the update that the observer must see, if there is one.

  // Ends the gather if the accepted results or the deadline decide it.
  std::optional<GatherUpdate> CheckCompletion(Time now);
  // Applies the status, miss_reason and at_risk of `update`.
  std::optional<GatherUpdate> ApplyUpdate(Time now, const GatherUpdate& update);
  // Warns of the deadline, once: sets at_risk, and demotes a pending gather whose deadline is near.
  std::optional<GatherUpdate> RaiseNotice(Time now);

  [[nodiscard]] bool HasEnded() const { return has_ended_; }
  // The min_reply_count for a repetition, in which the replies of the failed shards do not count.
  [[nodiscard]] uint32_t GetRepeatedReplyCount() const {
    return std::min<size_t>(enough_reply_count_ + result_count_ - reply_count_, shards_.size());
  }
  [[nodiscard]] Time GetDeadline() const { return state_.deadline; }

 private:
  [[nodiscard]] bool HasEnoughResults() const;
  GatherUpdate CreateUpdate();
  GatherUpdate DecideMissed(MissReason reason);

  enum class ShardState : uint8_t { kAbsent, kReplied, kFailed };

  std::vector<ShardState> shards_;
  uint32_t enough_reply_count_;
  uint32_t result_count_ = 0;
  uint32_t reply_count_ = 0;  // Written, and read by CreateUpdate, through std::atomic_ref.
  bool has_ended_ = false;
  GatherUpdate state_;
  std::string version_;  // Only the final update has it, because RaiseNotice must not read it.
};

}  // namespace coflow
