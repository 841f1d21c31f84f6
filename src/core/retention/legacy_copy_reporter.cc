#include "core/retention/legacy_copy_reporter.h"

namespace coflow {
namespace {

// A frame with this many fits the smallest path MTU.
constexpr size_t kLegacyAttemptsPerFrame = 12;
constexpr size_t kLegacyFramesPerSlice = 16;
constexpr Duration kLegacySliceInterval = 10ms;
constexpr Duration kLegacyPassInterval = 1s;

}  // namespace

void LegacyCopyReporter::Restore(const legacy::CopyRecord& record, const Attempt& attempt) {
  if (record.was_stored) receivers_[{ComputeKey(record.spec), record.flow_id}] = record.receiver;
  if (!record.outcome.IsSuccess() || record.receiver == services_.options.host) return;
  LegacyCopiesFrame& report = reports_[{ComputeKey(record.spec), record.receiver, kSuccess}];
  report.spec = record.spec;
  report.outcome.Merge(record.outcome.GetStatuses());
  if (record.manifest) report.digest = record.manifest;
  report.attempts.push_back(attempt);
  timer_.Set(services_.now);
}

void LegacyCopyReporter::HandleOffer(HostId peer, CoflowKey key, const CopyOfferFrame& frame) {
  const auto found = receivers_.find({key, frame.attempt.flow_id});
  if (found == receivers_.end() || frame.receiver != peer || found->second == peer) return;
  const LegacyCopiesFrame denial{
      .spec = frame.spec, .attempts = {frame.attempt}, .other_receiver = found->second};
  transmitter_.Post(peer, denial);
  reports_[{key, peer, kDenial}] = denial;
  timer_.SetIfEarlier(services_.now + kLegacyPassInterval);
}

bool LegacyCopyReporter::IsReporting(CoflowKey key) const {
  for (auto next = reports_.lower_bound({key, 0, kSuccess});
       next != reports_.end() && std::get<0>(next->first) == key; ++next) {
    if (!next->second.other_receiver) return true;
  }
  return false;
}

void LegacyCopyReporter::SendSlice() {
  const Membership& membership = *services_.options.membership;
  for (size_t count = 0; count < kLegacyFramesPerSlice; ++count) {
    const auto entry = reports_.lower_bound(next_id_);
    if (entry == reports_.end()) {
      next_id_ = {};
      next_index_ = 0;
      if (!reports_.empty()) timer_.Set(services_.now + kLegacyPassInterval);
      return;
    }
    if (std::exchange(next_id_, entry->first) != entry->first) next_index_ = 0;
    const auto [key, receiver, kind] = next_id_;
    const LegacyCopiesFrame& report = entry->second;
    if (!copies_.HasCoflow(key) || membership.IsRemoved(receiver)) {
      reports_.erase(entry);
      continue;
    }
    LegacyCopiesFrame frame{.spec = report.spec,
                            .outcome = report.outcome,
                            .digest = report.digest,
                            .other_receiver = report.other_receiver};
    while (next_index_ < report.attempts.size() && frame.attempts.size() < kLegacyAttemptsPerFrame)
      frame.attempts.push_back(report.attempts[next_index_++]);
    if (membership.Contains(receiver)) transmitter_.Post(receiver, frame);
    if (next_index_ < report.attempts.size()) continue;
    ++std::get<2>(next_id_);
    next_index_ = 0;
  }
  timer_.Set(services_.now + kLegacySliceInterval);
}

}  // namespace coflow
