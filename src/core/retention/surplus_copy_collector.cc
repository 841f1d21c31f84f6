#include "core/retention/surplus_copy_collector.h"

#include "core/retention/repair_tuning.h"

namespace coflow {

void SurplusCopyCollector::RequestPass(HostId receiver) {
  if (copies_.GetCopyCounts().contains(receiver)) passes_[receiver].is_next_requested = true;
}

void SurplusCopyCollector::FinishPass(Pass& pass) const {
  const Duration routine_interval = GetRoutineSweepPause(services_.options);
  pass.is_running = false;
  pass.backoff =
      std::exchange(pass.has_undecided_copy, false)
          ? std::min(std::max(2 * pass.backoff, RepairTuning::kPassBackoff), routine_interval)
          : 0s;
  pass.is_routine = pass.backoff == 0s || pass.backoff == routine_interval;
  pass.next_start_time = services_.now + (pass.is_routine ? routine_interval : pass.backoff);
}

void SurplusCopyCollector::HandleHeartbeat(HostId receiver) {
  if (receiver == services_.options.host) return;
  Pass& pass = passes_[receiver];
  if (monitor_.IsSilent(receiver) || copies_.IsMirrorRequested(receiver)) {
    pass = {.is_next_requested = true};
    return;
  }
  if (!peers_.HasCapability(receiver, Capability::kSurplusCopies)) return;
  // A receiver does not respond about a flow that it is repairing.
  const Time expired_time = services_.now - GetRepairDelay(services_) - pass.backoff;
  pass.has_undecided_copy |= absl::erase_if(pass.query_times, [&](const auto& query) {
                               return query.second <= expired_time;
                             }) > 0;
  if (!pass.position && pass.query_times.empty() &&
      (pass.is_running || pass.next_start_time == kNever)) {
    FinishPass(pass);
  }
  if (pass.is_next_requested) {
    pass.is_routine = false;
    pass.backoff = 0s;
  }
  if (!pass.is_running && (pass.is_next_requested || services_.now >= pass.next_start_time)) {
    pass.is_running = true;
    pass.is_next_requested = false;
    pass.position.emplace();
  }
  SendQueries(receiver, pass);
}

void SurplusCopyCollector::SendQueries(HostId receiver, Pass& pass) {
  for (size_t count = 0;
       count < kSliceSize && pass.position && pass.query_times.size() < RepairTuning::kMaxTaskCount;
       ++count) {
    const std::optional<CopyRecord> copy = copies_.TakeNextCopy(receiver, *pass.position);
    if (!copy) return pass.position.reset();
    const CoflowKey key = pass.position->key;
    if (copies_.IsSending(key)) {
      pass.has_undecided_copy = true;
    } else if (!copies_.IsOrphaned(key, receiver)) {
      pass.query_times[MakeCopyId(key, receiver, copy->attempt)] = services_.now;
      transmitter_.Post(receiver,
                        CopyHandoverFrame{.key = key,
                                          .attempt = copy->attempt,
                                          .time = services_.now,
                                          .is_surplus_query = true},
                        RepairTuning::kSurplusQueryDelay);
    }
  }
}

void SurplusCopyCollector::HandleOffer(const CopyId& id) {
  const auto pass = passes_.find(id.receiver);
  if (pass != passes_.end() && pass->second.query_times.erase(id) > 0)
    pass->second.has_undecided_copy = true;
}

void SurplusCopyCollector::HandleResponse(HostId receiver, const CopyHandoverFrame& frame) {
  const auto found = passes_.find(receiver);
  if (found == passes_.end()) return;
  Pass& pass = found->second;
  const CopyId id = MakeCopyId(frame.key, receiver, frame.attempt);
  const auto query = pass.query_times.find(id);
  if (query == pass.query_times.end() || query->second != frame.time) return;
  pass.query_times.erase(query);
  if (copies_.IsSending(id.key)) {
    pass.has_undecided_copy = true;
  } else if (frame.has_evidence && !copies_.IsOrphaned(id.key, receiver)) {
    copies_.EraseCopy(id);
  }
  if (!pass.is_routine) SendQueries(receiver, pass);
}

}  // namespace coflow
