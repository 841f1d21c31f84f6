#include "client/gather_view.h"

namespace coflow {

GatherView::GatherView(const GatherRequest& request)
    : shards_(request.GetShardCount(), ShardState::kAbsent),
      enough_reply_count_(request.min_reply_count != 0 ? request.min_reply_count
                                                       : request.GetShardCount()),
      state_{.deadline = request.deadline} {}

bool GatherView::HasEnoughResults() const {
  return reply_count_ >= enough_reply_count_ || result_count_ == shards_.size();
}

bool GatherView::AcceptResult(const ShardResult& result) {
  if (HasEnded() || HasEnoughResults() || result.shard_index >= shards_.size() ||
      shards_[result.shard_index] != ShardState::kAbsent) {
    return false;
  }
  shards_[result.shard_index] = result.result ? ShardState::kReplied : ShardState::kFailed;
  ++result_count_;
  if (result.result)
    std::atomic_ref(reply_count_).store(reply_count_ + 1, std::memory_order_relaxed);
  return true;
}

std::optional<GatherUpdate> GatherView::CheckCompletion(Time now) {
  if (HasEnded()) return std::nullopt;
  if (now >= state_.deadline) return DecideMissed(MissReason::kDeadline);
  if (!HasEnoughResults()) return std::nullopt;
  if (reply_count_ < enough_reply_count_) return DecideMissed(MissReason::kShardFailed);
  if (reply_count_ < shards_.size()) return DecideMissed(MissReason::kEnoughReplies);
  state_.status = Status::kComplete;
  state_.at_risk = false;
  state_.version = version_;
  has_ended_ = true;
  return CreateUpdate();
}

std::optional<GatherUpdate> GatherView::ApplyUpdate(Time now, const GatherUpdate& update) {
  if (auto final_update = CheckCompletion(now); final_update || HasEnded()) return final_update;
  // The node has enough replies, but this view does not.
  if (update.status == Status::kComplete || update.miss_reason == MissReason::kEnoughReplies)
    return DecideMissed(MissReason::kShardFailed);
  if (update.status == Status::kMissed) return DecideMissed(update.miss_reason);
  if (update.at_risk) return RaiseNotice(now);
  if (state_.status != Status::kPending || update.status == Status::kPending) return std::nullopt;
  state_.status = update.status;
  return CreateUpdate();
}

std::optional<GatherUpdate> GatherView::RaiseNotice(Time now) {
  if (state_.at_risk || state_.status >= Status::kDemoted || now >= state_.deadline) {
    return std::nullopt;
  }
  state_.at_risk = true;
  // The node does not learn of this demotion, and grants at the normal priority until its own,
  // which precedes the deadline. Both that and the expiry of its grants must fit in the 200 ms of
  // P3.
  constexpr Duration kMaxDemotionAdvance = std::chrono::milliseconds(100);
  if (state_.status == Status::kPending && state_.deadline - now <= kMaxDemotionAdvance) {
    state_.status = Status::kDemoted;
  }
  return CreateUpdate();
}

GatherUpdate GatherView::CreateUpdate() {
  state_.reply_count = std::atomic_ref(reply_count_).load(std::memory_order_relaxed);
  return state_;
}

GatherUpdate GatherView::DecideMissed(MissReason reason) {
  state_.status = Status::kMissed;
  state_.at_risk = false;
  has_ended_ = true;
  state_.miss_reason = reason;
  state_.version = version_;
  GatherUpdate update = CreateUpdate();
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index] != ShardState::kReplied) update.absent_shards.push_back(index);
  }
  return update;
}

}  // namespace coflow
