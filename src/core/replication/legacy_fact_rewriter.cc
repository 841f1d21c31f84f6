#include "core/replication/legacy_fact_rewriter.h"

namespace coflow {
namespace {

constexpr uint64_t kMinClockEpoch = 1 << 30;
// This much fits in the headroom of a large disk whose free space is unknown.
constexpr uint64_t kMaxUncheckedRewriteBytes = 32 << 20;

}  // namespace

std::vector<FactId> LegacyFactRewriter::StartRewrite() {
  cursor_ = {};
  remaining_bytes_ = 0;
  if (GetHistoryId(group_.GetEpoch()) != 0 || group_.GetEpoch() < kMinClockEpoch) return {};
  std::vector<FactId> ids;
  remaining_bytes_ = ListFacts(UINT64_MAX, ids);
  if (ids.empty() || (remaining_bytes_ <= kMaxUncheckedRewriteBytes && CheckSpace())) {
    remaining_bytes_ = 0;
    return ids;
  }
  timer_.Set(services_.now);
  return {};
}

uint64_t LegacyFactRewriter::ListFacts(uint64_t max_byte_count, std::vector<FactId>& ids) const {
  constexpr uint64_t kRecordOverheadBytes = 64;
  const FactTable::Map& facts = table_.GetFacts();
  uint64_t byte_count = 0;
  for (auto fact = facts.lower_bound(cursor_); fact != facts.end() && byte_count < max_byte_count;
       ++fact) {
    if (fact->second.version.epoch >= kMinClockEpoch) continue;
    ids.push_back(fact->first);
    byte_count += fact->second.value->GetSize() + kRecordOverheadBytes;
  }
  return byte_count;
}

bool LegacyFactRewriter::CheckSpace() {
  // Each disk also takes the rewrites of three other hosts.
  constexpr uint64_t kSpaceMultiple = 2 * (kWitnessCount + 1);
  const uint64_t required_bytes =
      kSpaceMultiple * std::min(remaining_bytes_, kMaxUncheckedRewriteBytes);
  if (store_.SampleRepairSpace() < required_bytes || store_.GetWriteError()) return false;
  bool has_space = true;
  for (WitnessLink& link : group_.GetLinks()) {
    if (!link.needs_session || link.silent_tick_count >= WitnessTicks::kLoss) continue;
    if (!link.free_bytes) {
      has_space &= remaining_bytes_ <= kMaxUncheckedRewriteBytes;
    } else if (*link.free_bytes < required_bytes) {
      has_space = false;
      link.RequestState();
    }
  }
  return has_space;
}

void LegacyFactRewriter::RewriteSlice() {
  constexpr uint64_t kSliceBytes = 128 << 10;
  static constexpr Duration kSliceDelay = 5ms;
  constexpr Duration kSpacePollInterval = 500ms;
  if (remaining_bytes_ == 0 || group_.GetState() == CoordinatorState::kResigned) return;
  const auto is_sample_pending = [](const WitnessLink& link) {
    return link.HasSession() && link.IsStateRequested();
  };
  if (std::ranges::any_of(group_.GetLinks(), is_sample_pending))
    return timer_.Set(services_.now + kSliceDelay);
  if (!CheckSpace()) return timer_.Set(services_.now + kSpacePollInterval);
  std::vector<FactId> ids;
  const uint64_t byte_count = ListFacts(kSliceBytes, ids);
  const auto request_samples = [this] {
    for (WitnessLink& link : group_.GetLinks()) {
      if (!link.HasSession()) continue;
      link.stream.RequestSync(0s);
      link.RequestState();
    }
    timer_.Set(services_.now + kSliceDelay);
  };
  if (ids.empty()) return;
  if (!rewrite_facts_(ids, request_samples)) return timer_.Set(services_.now + kSpacePollInterval);
  cursor_ = ids.back();
  remaining_bytes_ -= std::min(remaining_bytes_, byte_count);
}

}  // namespace coflow
