// A bulk status is announced once the lead and either of two witnesses have synced it, so one dead
// witness delays nothing. A restarted lead cannot trust its own disk, so it reads both witnesses
// and continues from the record with the highest epoch.
#include "core/retention/replicator.h"
#include "core/status/lead.h"

namespace coflow {
namespace {

constexpr size_t kWitnessCount = 2;

}  // namespace

Lead::WitnessLink::WitnessLink(Lead& lead, Coflow& coflow, const WitnessAnchor& witness_anchor)
    : anchor(witness_anchor),
      retry(lead.peers_, [this, &lead, &coflow] { lead.SendWitnessRequest(coflow, anchor.host); }) {
}

bool Lead::IsResumable(const CoflowSpec& spec) {
  return IsBulk(spec) && spec.owner_uid != Replicator::kOwnerUid;
}

void Lead::Log(Coflow& coflow) {
  LeadRecord record{coflow.spec,
                    coflow.epoch,
                    coflow.decided,
                    coflow.announced.ToEvidence(),
                    {context_.options.clock_id, *coflow.deadline}};
  for (const WitnessLink& witness : coflow.witnesses) record.witnesses.push_back(witness.anchor);
  coflow.is_logged = true;
  context_.AppendRecord(
      MakeGroup(coflow.key, GroupKind::kLead), record,
      coflow.manifests.empty() ? nullptr : MemoryPayload::Copy(Encode(coflow.manifests)));
}

void Lead::StartJournal(Coflow& coflow) {
  for (const HostId host : peers_.ChooseHosts(coflow.key, kWitnessCount)) {
    coflow.witnesses.emplace_back(*this, coflow, WitnessAnchor{host});
  }
  context_.AppendRecord(MakeGroup(coflow.key, GroupKind::kFlowList), FlowListRecord{},
                        MemoryPayload::Copy(Encode(coflow.flows)));
  Commit(coflow);
}

void Lead::Commit(Coflow& coflow) {
  const Outcome decided = coflow.decided;
  // Before Open nothing is journaled, so no later incarnation can resume and contradict it.
  const bool is_journaled = IsResumable(coflow.spec) && coflow.phase == Phase::kOpen &&
                            (coflow.is_logged || !decided.HasEnded());
  if (!is_journaled && !decided.IsSuccess()) {
    // If this record is lost, a later incarnation answers that the outcome is unknown.
    if (decided.HasEnded()) Log(coflow);
    return Announce(coflow, decided);
  }
  Log(coflow);
  context_.WaitUntilDurable(/*force_sync=*/true, [this, key = coflow.key, decided] {
    Coflow* synced = Find(key);
    if (synced == nullptr) return;
    synced->durable.Merge(decided);
    if (synced->witnesses.empty()) return Announce(*synced, decided);
    for (WitnessLink& witness : synced->witnesses) {
      witness.retry.Start(witness.anchor.host,
                          context_.GetRetransmissionTimeout() + 2 * context_.sync_latency,
                          Urgency::kUrgent);
      SendWitnessRequest(*synced, witness.anchor.host);
    }
  });
}

void Lead::SendWitnessRequest(const Coflow& coflow, HostId host) {
  WitnessRequestFrame frame{.key = coflow.key, .sent_time = coflow.recovery_time};
  if (coflow.phase == Phase::kOpen) {
    frame.epoch = coflow.epoch;
    frame.outcome = coflow.durable;
    frame.retention = std::max(*coflow.deadline - context_.now, Duration::zero()) +
                      2 * context_.options.retry_period;
  }
  transmitter_.Post(host, frame);
}

void Lead::HandleWitnessReply(HostId peer, const WitnessReplyFrame& frame) {
  Coflow* coflow = Find(frame.key);
  if (coflow == nullptr) return;
  const auto witness = std::ranges::find_if(
      coflow->witnesses, [&](const WitnessLink& link) { return link.anchor.host == peer; });
  if (witness == coflow->witnesses.end()) return;
  std::optional<ClockTime>& anchor = witness->anchor.deadline;
  const bool has_anchor = anchor && anchor->clock_id == frame.clock_id;

  if (coflow->phase == Phase::kRecovering) {
    // A delayed or replayed answer to an earlier incarnation can be out of date.
    if (frame.request_time != coflow->recovery_time) return;
    witness->retry.Stop();
    witness->reply = frame;
    // The witness read its clock after the request left, so this is never late.
    if (!coflow->deadline && has_anchor) {
      const Duration time_left = anchor->time - frame.witness_time;
      coflow->deadline =
          frame.request_time + time_left - Scale(coflow->spec.timeout, kClockRateTolerance);
    }
    if (std::ranges::all_of(coflow->witnesses,
                            [](const auto& link) { return link.reply.has_value(); })) {
      Resume(*coflow);
    }
    return;
  }
  if (coflow->phase != Phase::kOpen || frame.epoch != coflow->epoch) return;
  if (frame.outcome.Covers(coflow->durable)) witness->retry.Stop();
  if (!has_anchor) {
    anchor = {frame.clock_id, frame.witness_time + (*coflow->deadline - context_.now)};
    Log(*coflow);
    context_.store.RequestSync();  // Without an anchor, a reboot would orphan the coflow.
  }
  if (!coflow->durable.Covers(frame.outcome) || coflow->announced.Covers(frame.outcome)) return;
  Announce(*coflow, frame.outcome);
  Log(*coflow);
}

void Lead::Restore(CoflowKey key, const LeadRecord& record, const PayloadRef& payload) {
  Coflow& coflow = coflows_.try_emplace(key, *this, record.spec, key).first->second;
  coflow.phase = Phase::kRecovering;
  coflow.is_logged = true;
  coflow.epoch = record.epoch;
  coflow.decided = record.decided;
  coflow.announced = record.witnesses.empty() ? record.decided : record.announced;
  coflow.deadline.reset();
  if (record.deadline.clock_id == context_.options.clock_id) coflow.deadline = record.deadline.time;
  if (payload) coflow.manifests = DecodePayload<std::vector<HostManifest>>(payload);
  coflow.witnesses.clear();
  for (const WitnessAnchor& anchor : record.witnesses) {
    coflow.witnesses.emplace_back(*this, coflow, anchor);
  }
}

void Lead::RestoreFlowList(CoflowKey key, const PayloadRef& payload) {
  restored_lists_[key] = payload;
}

void Lead::FinishRestore() {
  for (const auto& [key, payload] : std::exchange(restored_lists_, {})) {
    Coflow* coflow = Find(key);
    auto flows = DecodePayload<std::vector<ExpectedFlow>>(payload);
    if (coflow != nullptr && flows.size() == coflow->spec.flow_count) {
      SetFlows(*coflow, std::move(flows));
    } else {
      context_.store.Drop(MakeGroup(key, GroupKind::kFlowList));
    }
  }
  for (auto& [key, coflow] : coflows_) {
    if (coflow.announced.IsFinal(coflow.spec)) {
      Retire(coflow);
      // Repeated restarts must not keep a tombstone forever; receivers ask again at once.
      if (coflow.deadline) {
        coflow.timer.Set(std::max(*coflow.deadline + context_.options.retry_period,
                                  context_.now + 2 * context_.options.outcome_timeout));
      }
    } else if (coflow.flows_checksum == 0) {
      Orphan(coflow);
    } else if (coflow.witnesses.empty()) {
      Resume(coflow);
    } else {
      coflow.recovery_time = context_.now;
      const Time deadline = coflow.deadline.value_or(context_.now + coflow.spec.timeout);
      coflow.timer.Set(std::max(deadline, context_.now) + context_.options.outcome_timeout);
      for (WitnessLink& witness : coflow.witnesses) {
        witness.retry.Start(witness.anchor.host, Duration::zero(), Urgency::kUrgent);
      }
    }
  }
}

void Lead::Resume(Coflow& coflow) {
  Outcome latest = coflow.decided;
  uint32_t epoch = coflow.epoch;
  for (const WitnessLink& witness : coflow.witnesses) {
    if (witness.reply->epoch > epoch) latest = {};
    epoch = std::max(epoch, witness.reply->epoch);
    if (witness.reply->epoch == epoch) latest.Merge(witness.reply->outcome);
  }
  // Without a clock, or once the witnesses may have forgotten, no decision is safe.
  if (!coflow.deadline || context_.now > *coflow.deadline + context_.options.retry_period) {
    return Orphan(coflow);
  }
  if (!latest.IsSuccess() || epoch > coflow.epoch) coflow.manifests.clear();
  coflow.decided = coflow.announced;
  coflow.decided.Merge(latest);
  coflow.resumed = coflow.decided.ToEvidence();
  coflow.epoch = epoch + 1;
  coflow.phase = Phase::kOpen;
  coflow.timer.Stop();
  Commit(coflow);
  for (auto& [host, participant] : coflow.participants) {
    if (participant.flow_count > 0 && !coflow.decided.IsFinal(coflow.spec)) {
      SendList(coflow, host, participant);
    }
  }
  Decide(coflow);
}

void Lead::Orphan(Coflow& coflow) {
  coflow.phase = Phase::kOrphaned;
  coflow.witnesses.clear();
  coflow.manifests.clear();
  coflow.timer.Set(context_.now + context_.options.outcome_timeout);
  Announce(coflow, {.is_orphaned = true});
}

}  // namespace coflow
