#include "core/status/witness.h"

namespace coflow {
namespace {

constexpr Duration kRefillInterval = 1s;

}  // namespace

size_t BoundEncodedSize(const Fact& fact) {
  constexpr size_t kMaxFactHeaderBytes = 36;
  return fact.value.size() + kMaxFactHeaderBytes;
}

size_t GetFactCapacity(const Transmitter& transmitter, HostId peer) {
  constexpr size_t kMaxFactFrameBytes = 1190;
  constexpr size_t kFrameHeaderBytes = 50;
  return std::min(transmitter.GetMaxPlaintextSize(peer), kMaxFactFrameBytes) - kFrameHeaderBytes;
}

Witness::Replica::Replica(Witness& witness, HostId owner)
    : table(witness.services_, witness.log_, owner),
      ack_timer(witness.services_.timers,
                [this, &witness, owner] {
                  witness.transmitter_.Post(
                      owner, WitnessAckFrame{session.id, WriteResult::kDurable,
                                             session.durable_count, witness.services_.now});
                }),
      idle_timer(witness.services_.timers,
                 [this, &witness, owner] { witness.HandleIdleTimeout(owner, *this); }),
      discard_timer(witness.services_.timers, [this, &witness] { witness.DiscardFacts(*this); }),
      refill_timer(witness.services_.timers,
                   [this, &witness, owner] { witness.RefillWitnesses(owner, *this); }) {
  idle_timer.Set(witness.services_.now + witness.services_.options.host_loss_timeout);
}

// An owner with facts sends heartbeats to its witnesses, and dismisses any other host that writes.
void Witness::HandleIdleTimeout(HostId owner, Replica& replica) {
  if (replica.table.GetFacts().empty()) return;
  transmitter_.Post(owner, WitnessAckFrame{.result = WriteResult::kNoSession});
  replica.idle_timer.Set(services_.now + services_.options.host_loss_timeout);
  RefillWitnesses(owner, replica);
}

void Witness::RefillWitnesses(HostId owner, Replica& replica) {
  const Membership& membership = *services_.options.membership;
  if (replica.table.GetFacts().empty() || !membership.Contains(owner)) return;
  for (const HostId peer : replica.table.GetWitnesses().hosts) {
    if (peer != services_.options.host && membership.Contains(peer))
      SendRefill(owner, replica, peer);
  }
  replica.refill_timer.Set(services_.now + kRefillInterval);
}

void Witness::SendRefill(HostId owner, Replica& replica, HostId peer) {
  Refill& refill = replica.refills[peer];
  if (refill.boot_id != peers_.GetBootId(peer)) refill = {peers_.GetBootId(peer)};
  if (refill.cursor == kEndFactId) return;
  WitnessRefillFrame frame{owner, refill.cursor, kEndFactId, replica.table.GetWitnesses()};
  frame.facts = ReadPage(replica, peer, frame.begin, frame.end);
  transmitter_.Post(peer, frame);
}

// The watermark stays, so the result is no worse than an old disk, which catching up tolerates.
void Witness::HandleRefill(HostId peer, const WitnessRefillFrame& frame) {
  if (frame.owner == services_.options.host || !services_.options.membership->Contains(frame.owner))
    return;
  Replica& replica = GetReplica(frame.owner);
  if (!frame.witnesses) {
    const auto refill = replica.refills.find(peer);
    if (refill == replica.refills.end() || refill->second.cursor != frame.begin) return;
    refill->second.cursor = frame.end;
    return SendRefill(frame.owner, replica, peer);
  }
  if (log_.GetStore().GetWriteError()) return;
  FactTable& table = replica.table;
  if (replica.session.id == 0 && table.GetWitnesses().epoch <= frame.witnesses->epoch) {
    if (table.GetWitnesses().epoch < frame.witnesses->epoch) table.SetWitnesses(*frame.witnesses);
    for (const Fact& fact : frame.facts) {
      const auto own = table.GetFacts().find(fact.id);
      if (!fact.value.empty() &&
          fact.version >
              (own == table.GetFacts().end() ? table.GetWatermark() : own->second.version)) {
        table.ApplyChange(fact.id, fact.version, MemoryPayload::Copy(fact.value));
        replica.refill_timer.SetIfEarlier(services_.now + kRefillInterval);
      }
    }
  }
  transmitter_.Post(peer, WitnessRefillFrame{frame.owner, frame.begin, frame.end});
}

std::vector<Fact> Witness::ReadPage(const Replica& replica, HostId peer, const FactId& begin,
                                    FactId& end) const {
  std::vector<Fact> facts;
  const FactTable::Map& table = replica.table.GetFacts();
  size_t size = 0;
  for (auto entry = table.lower_bound(begin); entry != table.end() && entry->first < end; ++entry) {
    const Fact fact{entry->first, entry->second.version, entry->second.value->GetResidentBytes()};
    size += BoundEncodedSize(fact);
    if (!facts.empty() && size > GetFactCapacity(transmitter_, peer)) {
      end = fact.id;
    } else {
      facts.push_back(fact);
    }
  }
  return facts;
}

Witness::Replica& Witness::GetReplica(HostId owner) {
  return replicas_.try_emplace(owner, *this, owner).first->second;
}

Witness::Replica* Witness::FindSession(HostId owner, uint64_t session) {
  Replica& replica = GetReplica(owner);
  if (session != 0 && replica.session.id == session) return &replica;
  transmitter_.Post(owner, WitnessAckFrame{session, WriteResult::kNoSession});
  return nullptr;
}

void Witness::HandleOpen(HostId owner, const WitnessOpenFrame& frame) {
  Replica& replica = GetReplica(owner);
  if (!frame.witnesses || frame.witnesses->epoch < replica.table.GetWitnesses().epoch) {
    return SendState(owner, frame.request_id);
  }
  // The owner repeats the frame, and in the end replaces a witness that cannot write.
  if (log_.GetStore().GetWriteError()) return;
  if (frame.request_id != replica.session.request_id) {
    const bool is_member = std::ranges::count(frame.witnesses->hosts, services_.options.host) > 0;
    replica.session = {is_member ? services_.random() | 1 : 0, frame.request_id};
    replica.is_verified &= is_member;
    replica.ack_timer.Stop();
    replica.discard_timer.Stop();
    replica.table.SetWitnesses(*frame.witnesses);
  }
  log_.WaitUntilDurable(0s, [this, &replica, owner, request_id = frame.request_id] {
    if (replica.session.request_id != request_id) return;
    if (replica.session.id == 0) DiscardFacts(replica);
    SendState(owner, request_id);
  });
}

void Witness::SendState(HostId owner, uint64_t request_id) {
  const Replica& replica = GetReplica(owner);
  const Session& session = replica.session;
  transmitter_.Post(owner,
                    WitnessStateFrame{.request_id = request_id,
                                      .has_store = true,
                                      .is_verified = replica.is_verified,
                                      .witnesses = replica.table.GetWitnesses(),
                                      .watermark = replica.table.GetWatermark(),
                                      .session = session.request_id == request_id ? session.id : 0,
                                      .clock = {services_.options.clock_id, services_.now}});
}

void Witness::DiscardFacts(Replica& replica) {
  const FactTable::Map& facts = replica.table.GetFacts();
  for (size_t count = 0; count < kSliceSize && !facts.empty(); ++count) {
    const FactId id = facts.begin()->first;
    replica.table.ApplyChange({id.key, id.kind, FactId::kAllIndexes}, {}, nullptr);
  }
  if (!facts.empty()) replica.discard_timer.Set(services_.now + kSliceInterval);
}

void Witness::HandleWrite(HostId owner, const WitnessWriteFrame& frame) {
  Replica* replica = FindSession(owner, frame.session);
  if (replica == nullptr || log_.GetStore().GetWriteError()) return;
  replica->idle_timer.Set(services_.now + services_.options.host_loss_timeout);
  replica->refill_timer.Stop();
  replica->refills.clear();
  Session& session = replica->session;
  if (frame.first_index > session.applied_count) {
    if (std::exchange(session.reported_gap, session.applied_count) == session.applied_count) return;
    return transmitter_.Post(owner, WitnessAckFrame{session.id, WriteResult::kGap,
                                                    session.applied_count, services_.now});
  }
  for (; session.applied_count < frame.first_index + frame.changes.size();
       ++session.applied_count) {
    const Fact& fact = frame.changes[session.applied_count - frame.first_index];
    replica->table.ApplyChange(fact.id, fact.version,
                               fact.value.empty() ? nullptr : MemoryPayload::Copy(fact.value));
  }
  replica->table.AdvanceWatermark(frame.watermark);
  replica->is_verified |= frame.watermark != FactVersion{};
  log_.WaitUntilDurable(frame.sync_delay, [this, replica, written = session] {
    if (replica->session.id != written.id) return;
    replica->session.durable_count = written.applied_count;
    replica->ack_timer.Set(services_.now);
  });
}

void Witness::HandleScan(HostId owner, const WitnessScanFrame& frame) {
  const Replica* replica = FindSession(owner, frame.session);
  if (replica == nullptr) return;
  WitnessPageFrame page{frame.session, frame.begin, frame.end};
  if (replica->table.ComputeDigest(frame.begin, frame.end) != frame.digest) {
    page.facts = ReadPage(*replica, owner, page.begin, page.end);
  }
  transmitter_.Post(owner, page);
}

size_t Witness::CountFacts() const {
  size_t count = 0;
  for (const auto& [owner, replica] : replicas_) count += replica.table.GetFacts().size();
  return count;
}

}  // namespace coflow
