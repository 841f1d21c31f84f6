#include "core/retention/unused_copy_collector.h"

namespace coflow {

bool UnusedCopyCollector::HasOriginalLead(const CoflowSpec& spec) const {
  return IsCurrentLead(services_, spec) ||
         (peers_.GetBootId(spec.lead) == spec.lead_boot_id && !peers_.HasReturned(spec.lead));
}

bool UnusedCopyCollector::IsForgotten(const CoflowSpec& spec) const {
  const NodeOptions& options = services_.options;
  const Duration lifetime = options.retry_period + (spec.finish_late ? options.copy_retention : 0s);
  const Time deadline =
      IsCurrentLead(services_, spec) ? Time(Duration(spec.rank)) : peers_.BoundDeadline(spec);
  return services_.now - lifetime > deadline;
}

// The lead announces the outcome to a host with a view, and responds only to its last query.
void UnusedCopyCollector::QueryLead(CoflowKey key, const CoflowSpec& spec) {
  const CoflowView* view = follower_.FindView(key);
  if (view != nullptr && view->GetState() != ViewState::kFinished) return;
  transmitter_.Post(spec.lead, ReportFrame{.key = key, .query = {{spec, services_.now}}},
                    kPacedDelay);
}

void UnusedCopyCollector::HandleHeartbeat(HostId receiver) {
  constexpr size_t kMaxVisitCount = 4 * kSliceSize;
  constexpr size_t kMaxQueryCount = kSliceSize / 4;
  const auto cursor = cursors_.extract(receiver);
  if (!monitor_.IsSilent(receiver)) return;
  size_t visit_count = 0;
  size_t query_count = 0;
  const auto visit = [&](CoflowKey key, const CoflowSpec& spec, const Outcome& outcome) {
    if (++visit_count > kMaxVisitCount || query_count == kMaxQueryCount) {
      cursors_[receiver] = key;
      return false;
    }
    if (!outcome.IsSuccess() && spec.lead != receiver && HasOriginalLead(spec) &&
        !IsForgotten(spec) && copies_.IsReceiverContinuous(key, receiver) &&
        !copies_.IsSending(key)) {
      ++query_count;
      QueryLead(key, spec);
    }
    return true;
  };
  copies_.VisitSets(receiver, cursor.empty() ? 0 : cursor.mapped(), visit);
}

void UnusedCopyCollector::RememberErasure(SetId id) {
  const NodeOptions& options = services_.options;
  if (erased_sets_.size() >= options.max_coflow_count || !erased_sets_.insert(id).second) return;
  erasure_expiries_.emplace_back(RoundUpToSecond(services_.now + options.retry_period), id);
  expiry_timer_.SetIfEarlier(erasure_expiries_.front().first);
}

void UnusedCopyCollector::ForgetErasures() {
  for (size_t count = 0; !erasure_expiries_.empty(); erasure_expiries_.pop_front(), ++count) {
    const auto& [expiry, id] = erasure_expiries_.front();
    if (count == kSliceSize || expiry > services_.now)
      return expiry_timer_.Set(std::max(expiry, services_.now + kSliceInterval));
    erased_sets_.erase(id);
  }
}

void UnusedCopyCollector::HandleStatus(HostId peer, const StatusFrame& frame) {
  const Outcome& outcome = frame.outcome;
  if (!outcome.HasEnded() && outcome.moved_receivers.empty()) return;
  const CoflowSpec* found_spec = copies_.FindSpec(frame.key);
  if (found_spec == nullptr || peer != found_spec->lead || !HasOriginalLead(*found_spec) ||
      copies_.IsSending(frame.key)) {
    return;
  }
  const CoflowSpec spec = *found_spec;
  size_t erased_count = 0;
  for (const HostId receiver : copies_.ListReceivers(frame.key)) {
    if (!monitor_.IsSilent(receiver)) continue;
    if (outcome.IsMoved(receiver) || outcome.IsFailure(spec)) {
      const size_t count = copies_.EraseUnusedSlice(frame.key, receiver, kSliceSize - erased_count);
      if (count > 0) RememberErasure({frame.key, receiver});
      erased_count += count;
    } else if (outcome.IsSuccess()) {
      copies_.MergeOutcome(frame.key, receiver, outcome.GetStatuses());
    }
  }
  if (erased_count == kSliceSize) QueryLead(frame.key, spec);
}

}  // namespace coflow
