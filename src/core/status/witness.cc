#include "core/status/witness.h"

namespace coflow {

Witness::Entry::Entry(Witness& owner, CoflowKey key)
    : expiry_timer(owner.context_.timers, [&owner, key] {
        owner.context_.store.Drop(MakeGroup(key, GroupKind::kWitness));
        owner.entries_.erase(key);
      }) {}

void Witness::HandleRequest(HostId peer, const WitnessRequestFrame& frame) {
  if (frame.epoch > 0 && !entries_.contains(frame.key) &&
      entries_.size() >= context_.options.max_coflow_count) {
    return;
  }
  WitnessReplyFrame reply{
      .key = frame.key, .request_time = frame.sent_time, .clock_id = context_.options.clock_id};
  if (frame.epoch > 0 || entries_.contains(frame.key)) {
    Entry& entry = entries_.try_emplace(frame.key, *this, frame.key).first->second;
    if (frame.epoch > entry.epoch) entry.outcome = {};
    if (frame.epoch >= entry.epoch &&
        (entry.outcome.Merge(frame.outcome) || frame.epoch > entry.epoch)) {
      entry.epoch = frame.epoch;
      const Time expiry = RoundUpToSecond(context_.now + frame.retention);
      entry.expiry_timer.Set(expiry);
      context_.AppendRecord(
          MakeGroup(frame.key, GroupKind::kWitness),
          WitnessRecord{
              entry.epoch, entry.outcome, frame.retention, {context_.options.clock_id, expiry}});
    }
    reply.epoch = entry.epoch;
    reply.outcome = entry.outcome;
  }
  // A retransmission to a host whose disk has failed must not grow the queue of waiters.
  if (context_.store.GetWriteError()) return;
  context_.WaitUntilDurable(/*force_sync=*/true, [this, peer, reply]() mutable {
    reply.witness_time = context_.now;
    transmitter_.Post(peer, reply);
  });
}

void Witness::Restore(CoflowKey key, const WitnessRecord& record) {
  Entry& entry = entries_.try_emplace(key, *this, key).first->second;
  entry.epoch = record.epoch;
  entry.outcome = record.outcome;
  entry.expiry_timer.Set(context_.RestoreTime(record.expiry, record.retention));
}

}  // namespace coflow
