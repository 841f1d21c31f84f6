#include "core/retention/copy_handover.h"

#include "core/retention/repair_tuning.h"

namespace coflow {

CopyHandover::Request::Request(CopyHandover& handover, const CopyId& id, const Attempt& attempt)
    : start_time(handover.services_.now), retry(handover.peers_, [&handover, id, attempt] {
        handover.transmitter_.Post(id.receiver,
                                   CopyHandoverFrame{.key = id.key,
                                                     .attempt = attempt,
                                                     .time = handover.services_.now,
                                                     .is_relocation = !handover.is_draining_});
      }) {
  retry.Start(id.receiver, 0s, Urgency::kBackground);
}

void CopyHandover::SetDraining(bool is_draining) {
  if (std::exchange(is_draining_, is_draining) != is_draining) passes_.clear();
  is_draining ? timer_.SetIfEarlier(services_.now) : timer_.Stop();
}

void CopyHandover::HandleHeartbeat(HostId receiver) {
  if (is_draining_) return;
  if (!placement_.IsMisplaced(receiver) || !services_.options.membership->Contains(receiver)) {
    passes_.erase(receiver);
    return;
  }
  Pass& pass = passes_[receiver];
  // A receiver that has lost the manifest does not respond.
  std::erase_if(pass.requests, [&](const auto& entry) {
    return !copies_.FindIntegrity(entry.first) || copies_.IsOrphaned(entry.first.key, receiver);
  });
  if (!pass.position) pass.position.emplace();
  AdvancePass(receiver, pass);
}

void CopyHandover::HandleMembership() {
  std::erase_if(passes_, [&](const auto& entry) {
    return !services_.options.membership->Contains(entry.first) ||
           !(is_draining_ || placement_.IsInOwnRack(entry.first));
  });
}

void CopyHandover::VisitReceivers() {
  const Membership& membership = *services_.options.membership;
  const std::map<HostId, uint64_t>& counts = copies_.GetCopyCounts();
  if (next_receiver_ == 0) {
    std::erase_if(passes_, [&](const auto& entry) { return !counts.contains(entry.first); });
  }
  size_t visited_count = 0;
  for (auto entry = counts.lower_bound(next_receiver_); entry != counts.end(); ++entry) {
    next_receiver_ = entry->first;
    if (visited_count >= kSliceSize / 8) return timer_.Set(services_.now + 10 * kSliceInterval);
    if (!membership.Contains(entry->first)) continue;
    Pass& pass = passes_[entry->first];
    if (!pass.position) pass.position.emplace();
    visited_count += AdvancePass(entry->first, pass);
  }
  next_receiver_ = 0;
  timer_.Set(services_.now + RepairTuning::kPollInterval);
}

size_t CopyHandover::AdvancePass(HostId receiver, Pass& pass) {
  const size_t max_request_count =
      is_draining_ ? RepairTuning::kMaxTaskCount : RepairTuning::kMaxRelocationCount;
  size_t count = 0;
  for (; count < kSliceSize && pass.position && pass.requests.size() < max_request_count; ++count) {
    const std::optional<CopyRecord> copy = copies_.TakeNextCopy(receiver, *pass.position);
    if (!copy) {
      pass.position.reset();
    } else if (!copies_.IsSending(pass.position->key) &&
               !copies_.IsOrphaned(pass.position->key, receiver)) {
      const CopyId id = MakeCopyId(pass.position->key, receiver, copy->attempt);
      pass.requests.try_emplace(id, *this, id, copy->attempt);
    }
  }
  return count;
}

void CopyHandover::HandleAck(HostId receiver, const CopyHandoverFrame& frame) {
  const auto pass = passes_.find(receiver);
  if (pass == passes_.end()) return;
  const CopyId id = MakeCopyId(frame.key, receiver, frame.attempt);
  const auto request = pass->second.requests.find(id);
  // The response to an earlier incarnation can echo another clock.
  if (request == pass->second.requests.end() || frame.time < request->second.start_time ||
      frame.time > services_.now) {
    return;
  }
  pass->second.requests.erase(request);
  if (!copies_.IsSending(id.key)) copies_.HandleHandover(receiver, frame);
  AdvancePass(receiver, pass->second);
}

}  // namespace coflow
