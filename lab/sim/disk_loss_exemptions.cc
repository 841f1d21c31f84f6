#include "sim/disk_loss_exemptions.h"

#include "core/replication/log_writer.h"
#include "store/disk_store.h"
#include "wire/facts.h"
#include "wire/key.h"

namespace coflow {

// An old disk's kFault precedes its restoration, and its kHeal follows at once.
void DiskLossExemptions::Record(const Event& event) {
  if (event.kind == EventKind::kKey) keys_[event.coflow] = event.detail;
  if (event.kind != EventKind::kFault && event.kind != EventKind::kHeal) return;
  const auto kind = static_cast<FaultKind>(event.value);
  if (event.kind == EventKind::kFault && LosesDisk(kind)) {
    DiskLoss& loss = losses_.emplace_back(DiskLoss{event.host});
    for (size_t host = 0; host < cluster_.GetOptions().host_count; ++host)
      loss.disks.push_back(cluster_.GetHost(host).GetFileSystem().TakeSnapshot());
  } else if (kind == FaultKind::kOldDisk) {
    losses_.back().restored_disk = cluster_.GetHost(event.host).GetFileSystem().TakeSnapshot();
  }
}

DiskLossExemptions::Replicas DiskLossExemptions::ReadReplicas(
    HostId host, const MemoryFileSystem::Snapshot& disk) const {
  if (!disk) return {};
  const auto file_system = std::make_shared<MemoryFileSystem>();
  file_system->Restore(disk);
  EventQueue queue;
  DiskModel executor(queue, {}, [] {});
  const auto store = OpenStore(file_system, executor, cluster_.GetOptions().store).value();
  Replicas replicas;
  store->Replay([&](Group group, Bytes bytes, const PayloadRef& payload) {
    const auto add_flow = [&](uint64_t key, HostId receiver, const Attempt& attempt) {
      replicas.flows.insert({key, EvidenceKind::kFlow, receiver,
                             ComputeFingerprint(attempt.flow_id, attempt.checksum)});
    };
    Decoder decoder(bytes);
    DecodeTagged<coflow::Record>(decoder, [&]<typename Type>(const Type& record) {
      if constexpr (std::is_same_v<Type, FactRecord>) {
        replicas.facts.erase({record.owner, record.id});
        if (payload)
          replicas.facts[{record.owner, record.id}] = {record.version,
                                                       LoadPayload(payload).value()};
      } else if constexpr (std::is_same_v<Type, ReplicaRecord>) {
        ReplicaRecord& last = replicas.records[record.owner];
        if (record.number >= last.number) last = record;
      } else if constexpr (std::is_same_v<Type, FlowRecord>) {
        if (record.durable_size == record.attempt.size) add_flow(group.key, host, record.attempt);
      } else if constexpr (std::is_same_v<Type, FlowBatchRecord>) {
        for (const FlowRecord& flow : record.flows) add_flow(group.key, host, flow.attempt);
      } else if constexpr (std::is_same_v<Type, CopyRecord>) {
        add_flow(ComputeKey(record.spec), record.receiver, record.attempt);
      } else if constexpr (std::is_same_v<Type, CopyBatchRecord>) {
        for (const Attempt& attempt : record.attempts)
          add_flow(ComputeKey(record.spec), record.receiver, attempt);
      }
    });
  });
  return replicas;
}

std::set<DiskLossExemptions::Evidence> DiskLossExemptions::ReadEvidence(
    HostId host, const MemoryFileSystem::Snapshot& disk, const FactVersions& known_facts) const {
  using enum EvidenceKind;
  constexpr uint64_t kAllFlows = UINT64_MAX;
  constexpr uint64_t kFinalOutcome = UINT64_MAX;
  Replicas replicas = ReadReplicas(host, disk);
  std::set<Evidence> evidence = std::move(replicas.flows);
  for (const auto& [name, version] : known_facts) {
    const auto& [owner, id] = name;
    const ReplicaRecord& record = replicas.records[owner];
    const FactVersion watermark = std::max(record.watermark, record.witnesses.erased_version);
    if (replicas.facts.contains(name) || watermark < version ||
        GetHistoryId(watermark.epoch) != GetHistoryId(version.epoch))
      continue;
    // A fact can be written again after its erasure.
    const uint64_t value = ComputeFingerprint(version.epoch, version.sequence);
    evidence.insert(id.kind == FactKind::kLead ? Evidence{id.key, kStatus, kUnknownHost, value}
                                               : Evidence{id.key, kRelease, owner, value});
  }
  const auto add_outcome = [&](uint64_t key, const CoflowSpec& spec, const Outcome& outcome) {
    for (const Status status : {outcome.decision, outcome.ending}) {
      if (status != Status::kPending)
        evidence.insert({key, kStatus, kUnknownHost, static_cast<uint64_t>(status)});
    }
    if (outcome.IsFinal(spec)) evidence.insert({key, kStatus, kUnknownHost, kFinalOutcome});
  };
  for (const auto& [name, entry] : replicas.facts) {
    const auto& [owner, id] = name;
    if (id.kind == FactKind::kLead && id.index > 0) continue;
    const Bytes bytes = entry.second->GetResidentBytes();
    if (id.kind == FactKind::kLead) {
      if (const auto fact = DecodeValue<LeadFact>(bytes))
        add_outcome(id.key, fact->spec, fact->outcome);
    } else if (id.index > 0) {
      for (const ManifestEntry& entry :
           DecodeValue<std::vector<ManifestEntry>>(bytes).value_or(std::vector<ManifestEntry>())) {
        if (entry.is_released) evidence.insert({id.key, kRelease, owner, entry.attempt.flow_id});
      }
    } else if (const auto fact = DecodeValue<ReceiverFact>(bytes)) {
      add_outcome(id.key, fact->spec, fact->outcome);
      if (fact->is_sealed) evidence.insert({id.key, kManifest, owner, fact->digest.sum});
      if (fact->outcome.IsSuccess()) evidence.insert({id.key, kManifest, owner, kFinalOutcome});
      if (fact->is_released) evidence.insert({id.key, kRelease, owner, kAllFlows});
    }
  }
  return evidence;
}

std::set<DiskLossExemptions::Evidence> DiskLossExemptions::FindLostEvidence() const {
  FactVersions known_facts;
  for (const DiskLoss& loss : losses_) {
    for (const auto& disk : {loss.disks[loss.host], loss.restored_disk}) {
      for (const auto& [name, entry] : ReadReplicas(loss.host, disk).facts) {
        if (name.second.index == 0) known_facts.emplace(name, entry.first);
      }
    }
  }
  std::set<Evidence> lost;
  for (const DiskLoss& loss : losses_) {
    std::set<Evidence> candidates = ReadEvidence(loss.host, loss.disks[loss.host], known_facts);
    for (size_t offset = 0; offset < loss.disks.size() && !candidates.empty(); ++offset) {
      const auto host = static_cast<HostId>((loss.host + offset) % loss.disks.size());
      const auto& disk = offset == 0 ? loss.restored_disk : loss.disks[host];
      for (const Evidence& kept : ReadEvidence(host, disk, known_facts)) candidates.erase(kept);
    }
    lost.merge(candidates);
  }
  return lost;
}

void DiskLossExemptions::RemoveExemptViolations(Violations& violations) const {
  using enum EvidenceKind;
  if (violations.subjects.empty()) return;
  const std::set<Evidence> lost = FindLostEvidence();
  violations.RemoveIf([&](const Violations::Subject& subject) {
    const auto key = keys_.find(subject.coflow);
    const auto is_lost = [&](EvidenceKind kind, HostId receiver) {
      return key != keys_.end() && lost.lower_bound({key->second, kind, receiver}) !=
                                       lost.upper_bound({key->second, kind, receiver, UINT64_MAX});
    };
    if (subject.check == "P1/read-after-release") {
      // A lead that has lost the ending can run the coflow again once the release is forgotten.
      const auto is_release = [&](const Evidence& evidence) {
        return evidence.key == key->second && evidence.kind == kRelease &&
               evidence.receiver == subject.host;
      };
      return is_lost(kRelease, subject.host) ||
             (is_lost(kStatus, kUnknownHost) &&
              std::ranges::none_of(
                  ReadEvidence(subject.host, losses_.back().disks[subject.host], {}), is_release));
    }
    if (subject.check == "P1/lost-data")
      return is_lost(kManifest, subject.host) || is_lost(kFlow, subject.host) ||
             is_lost(kStatus, kUnknownHost);
    return (subject.check == "P2/conflict" || subject.check == "P4/false-success") &&
           is_lost(kStatus, kUnknownHost);
  });
}

}  // namespace coflow
