#include "core/retention/directory_owner_check.h"

#include <fmt/format.h>

namespace coflow {

void DirectoryOwnerCheck::StartTimeout() {
  if (!defers_reads_ || timer_.IsSet()) return;
  timer_.Set(services_.now + 2 * services_.options.outcome_timeout);
  for (const auto& [key, digest] : digests_) {
    if (Holding* holding = inventory_.FindHolding(key))
      inventory_.DeferRetention(*holding, timer_.GetTime());
  }
}

void DirectoryOwnerCheck::HandleReport(HostId holder, const LegacyCopiesFrame& frame) {
  const Holding* reported = inventory_.FindHolding(ComputeKey(frame.spec));
  if (!inventory_.IsRecovered() || reported == nullptr || !reported->was_sealed) return;
  // After a MoveReceiver, the holding rightly has the flows of another receiver.
  const auto legacy = digests_.find(reported->key);
  if (legacy == digests_.end() || legacy->second != reported->digest) return;
  const bool has_flow = std::ranges::any_of(frame.attempts, [&](const Attempt& attempt) {
    return reported->manifest->FindFlow(attempt.flow_id) != nullptr;
  });
  const bool has_other_digest =
      reported->outcome.IsSuccess() && frame.digest.value_or(reported->digest) != reported->digest;
  if (!(frame.other_receiver ? has_flow : has_other_digest)) {
    if (has_flow) ResumeReads();
    return;
  }
  services_.environment.LogWarning(fmt::format(
      "the data directory belonged to another host before the upgrade: according to host {}, "
      "its flows of coflow {} were not sent to host {}",
      holder, frame.spec.id, services_.options.host));
  for (const auto& [key, digest] : digests_) {
    if (Holding* holding = inventory_.FindHolding(key))
      inventory_.SetQuarantine(*holding, Quarantine::kOtherReceiver);
  }
  ResumeReads();
  digests_.clear();
}

void DirectoryOwnerCheck::ResumeReads() {
  timer_.Stop();
  if (!std::exchange(defers_reads_, false)) return;
  for (const auto& [key, digest] : digests_) inventory_.NoteChange(key);
  on_reads_resumed_();
}

}  // namespace coflow
