// The core's log records: a type byte (the index in Record), then the fields.
#pragma once

#include <variant>

#include "store/store.h"
#include "wire/legacy_records.h"
#include "wire/receiver_state.h"

namespace coflow {

enum class GroupKind : uint8_t {
  kInbound,
  kLegacyTombstone,
  kCopy,
  kLegacyLead,
  kFlowList,
  kLegacyWitness,
  kLeadFacts,
  kReceiverFacts,
  kReplica,
  kAlternateReplica,
  kUpgrade,
  kClock,
  kCopyTombstone,
  kScrubPosition,
  kIncarnation,
  kContinuity,
  kOrphan,
};

constexpr Group MakeGroup(uint64_t key, GroupKind kind) {
  return {key, static_cast<uint8_t>(kind)};
}

// NOLINTBEGIN(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
struct CopyId {
  CoflowKey key = 0;
  HostId receiver = 0;
  FlowId flow_id = 0;
  uint64_t checksum = 0;

  auto operator<=>(const CopyId&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, receiver, flow_id, Fixed64{checksum});
  }
};
// NOLINTEND(modernize-use-nullptr)

// kInbound: a small flow with its payload, or the durable prefix of a blob. The last one counts.
struct FlowRecord {
  Attempt attempt;
  HostId sender = 0;
  uint64_t durable_size = 0;
  BootId sender_boot_id = 0;  // Only disk formats 1 and 2 use it.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(attempt.flow_id, sender, attempt.size, Fixed64{attempt.checksum}, durable_size,
          Fixed64{sender_boot_id});
    codec.Require(durable_size <= attempt.size);
  }
};

// kFlowList: the payload is an encoded list of ExpectedFlow. Together, the group's records list the
// flows of an unfinished bulk coflow.
// kInbound: the payload lists the ids of the flows that were not stored when the coflow ended.
struct FlowListRecord {
  template <typename Codec>
  void Serialize(Codec& /*codec*/) {}
};

// kInbound: several small flows, as if each had a FlowRecord. The payload is their bytes, in order.
struct FlowBatchRecord {
  std::vector<FlowRecord> flows;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flows);
  }
};

// kInbound: the first record of the group.
struct SpecRecord {
  CoflowSpec spec;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec);
  }
};

// kCopy: the second copy of a flow that `receiver` has. Without a payload, it is the group's blob.
struct CopyRecord {
  CoflowSpec spec;
  HostId receiver = 0;
  Attempt attempt;
  uint32_t generation = 0;  // Of the receiver's ContinuityRecord, or 0 for none.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, receiver, attempt);
    if (Codec::kIsDecoder || generation != 0) SerializeTrailingFields(codec, generation);
  }
};

// kCopy: the second copies of several small flows, whose bytes are the payload, in order.
struct CopyBatchRecord {
  CoflowSpec spec;
  HostId receiver = 0;
  std::vector<Attempt> attempts;
  uint32_t generation = 0;  // As in CopyRecord.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, receiver, attempts);
    if (Codec::kIsDecoder || generation != 0) SerializeTrailingFields(codec, generation);
  }
};

// kLeadFacts and kReceiverFacts: a fact, whose value is the payload. Without one, it is erased.
struct FactRecord {
  HostId owner = 0;
  FactId id;
  FactVersion version;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, id, version);
  }
};

// kReplica and kAlternateReplica: describes this host's replica of the facts of `owner`. The record
// with the highest `number` counts.
struct ReplicaRecord {
  HostId owner = 0;
  uint64_t number = 0;
  Ballot ballot;
  WitnessSet witnesses;
  FactVersion watermark;
  uint64_t directory_salt = 0;  // See FactTable::GetDirectoryId.
  bool has_conflict = false;  // The owner has seen another history, which this one may not ignore.
  std::optional<FactVersion> synced_version;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, number, ballot, witnesses, watermark);
    if (!Codec::kIsDecoder && !witnesses.HasExtensions() && directory_salt == 0 && !has_conflict &&
        !synced_version) {
      return;
    }
    SerializeTrailingFields(codec, witnesses.superseded);
    witnesses.SerializeDirectories(codec);
    SerializeTrailingFields(codec, directory_salt, has_conflict);
    witnesses.SerializeRegistrars(codec, synced_version.has_value());
    SerializeSyncedVersion(codec, synced_version);
  }
};

// kUpgrade: the log had format 1 or 2 up to `last_sequence`, and its conversion has not ended.
struct UpgradeRecord {
  LogSequence last_sequence = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(last_sequence);
  }
};

// kClock: a reading of this host's clock. The last one counts.
struct ClockRecord {
  uint64_t clock_id = 0;
  Time time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{clock_id}, time);
  }
};

// kCopyTombstone, with the key of a kCopy group: its copies were freed for a pending release.
struct CopyTombstoneRecord {
  HostId receiver = 0;
  CoflowKey key = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(receiver, Fixed64{key});
  }
};

// kCopy or kInbound: bytes that an earlier record of the group marks as suspect have proved intact.
struct IntactRecord {
  CopyId id;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(id);
  }
};

// kScrubPosition: how far the scrubber's checksum pass has come. The last one counts.
struct ScrubPositionRecord {
  // The next received flow. Without `flow_index`, the pass has reached the copies.
  CoflowKey key = 0;
  std::optional<uint64_t> flow_index;
  CopyId last_copy;
  // The flow or copy of which only a prefix is verified, unless `verifier_state` is empty.
  CopyId unfinished_id;
  std::vector<uint64_t> verifier_state;  // See PayloadVerifier::ExportState.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_index, last_copy, unfinished_id, verifier_state);
  }
};

// kInbound: a Release has named these flows of the group's FlowListRecord.
struct MissingFlowReleaseRecord {
  std::vector<FlowId> flow_ids;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_ids);
  }
};

// kIncarnation, with the boot id as the key: the start of an incarnation. The last one counts.
struct IncarnationRecord {
  uint64_t directory_id = 0;
  LogSequence start_sequence = 0;  // The last one that earlier incarnations left in the log.
  LogSequence directory_start_sequence = 0;  // The last one from before the id of the directory.
  uint64_t continuity_id = 0;                // See PongFrame.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{directory_id}, start_sequence, directory_start_sequence, Fixed64{continuity_id});
  }
};

// kContinuity, with a receiver as the key: the state of that host on which the copies with this
// `generation` rely. The last one counts.
struct ContinuityRecord {
  uint32_t generation = 0;
  BootId boot_id = 0;  // The last incarnation that this host has seen, or 0.
  ReceiverState state;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(generation, Fixed64{boot_id}, state);
  }
};

enum class OrphanCause : uint8_t {
  kUnknownToReceiver,  // A second copy, of which its receiver may have lost the manifest.
  kReceiverRemoved,    // A second copy for a host in removed_host_ids.
  kNoManifest,         // A flow that this host has received.
  kPruned,             // No bytes: an operator has erased the copies for a removed receiver.
};

// kOrphan: the bytes of one coflow and receiver are orphans. The last one counts.
struct OrphanRecord {
  CoflowKey key = 0;
  HostId receiver = 0;
  OrphanCause cause = OrphanCause::kUnknownToReceiver;
  Duration age{};

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, receiver, cause, age);
    codec.Require(cause <= OrphanCause::kPruned && age >= Duration::zero());
  }
};

// The order is the disk format: append only.
using Record =
    std::variant<legacy::InboundRecord, FlowRecord, legacy::ReleaseRecord, legacy::TombstoneRecord,
                 legacy::CopyRecord, legacy::LeadRecord, FlowListRecord, legacy::WitnessRecord,
                 legacy::RemovalRecord, FlowBatchRecord, SpecRecord, CopyRecord, FactRecord,
                 legacy::ReplicaRecord, ReplicaRecord, CopyBatchRecord, UpgradeRecord, ClockRecord,
                 CopyTombstoneRecord, IntactRecord, ScrubPositionRecord, MissingFlowReleaseRecord,
                 IncarnationRecord, ContinuityRecord, OrphanRecord>;

}  // namespace coflow
