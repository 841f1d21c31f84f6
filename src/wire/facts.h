// The values of facts (see witness_frames.h). They are stored, so they are part of the disk format.
#pragma once

#include "wire/outcome.h"
#include "wire/witness_frames.h"

namespace coflow {

// One version of a flow's bytes.
struct Attempt {
  FlowId flow_id = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const Attempt&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_id, size, Fixed64{checksum});
    codec.Require(size <= kMaxFlowBytes);
  }
};

// The job gave the flows of receiver `from` to receiver `to`.
struct ReceiverMove {
  HostId from = kUnknownHost;
  HostId to = kUnknownHost;

  bool operator==(const ReceiverMove&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(from, to);
  }
};

inline Outcome DescribeMoves(std::span<const ReceiverMove> moves) {
  Outcome outcome;
  for (const ReceiverMove move : moves) outcome.moved_receivers.push_back(move.from);
  return outcome;
}

// FactKind::kLead, index 0: what the lead has decided. After a success, the later indexes list the
// receivers, each as a std::vector<HostId>.
struct LeadFact {
  CoflowSpec spec;
  Outcome outcome;
  uint64_t flow_list_digest = 0;  // 0 if the coflow was not opened.
  // Every receiver has recorded the success, so the lead need not repeat it.
  bool is_acknowledged = false;
  // On the lead's clock and on its witnesses' clocks, so that it survives a reboot of the lead.
  std::vector<ClockTime> deadline;
  std::vector<ReceiverMove> moves;
  // No incarnation can contradict the demotion, so even an old disk may repeat it.
  bool is_demotion_announced = false;
  uint32_t recorded_move_mask =
      0;  // A bit for each of `moves` that its old receiver has committed.
  // After a success, for each of `moves`: how many flows its target received in all.
  std::vector<uint32_t> target_flow_counts;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, Fixed64{flow_list_digest}, is_acknowledged, deadline, moves);
    const bool has_counts = Codec::kIsDecoder || !target_flow_counts.empty();
    if (has_counts || is_demotion_announced || recorded_move_mask != 0) {
      SerializeTrailingFields(codec, is_demotion_announced);
      SerializeTrailingFields(codec, recorded_move_mask);
    }
    if (has_counts) {
      std::vector<HostId> unfilled_witnesses;  // Only 0.6.0 has written any.
      SerializeTrailingFields(codec, unfilled_witnesses);
      SerializeTrailingFields(codec, target_flow_counts);
    }
    codec.Require(ValidateSpec(spec).has_value());
  }
};

// Returns the entry of LeadFact::target_flow_counts for `host`, or 0 if it has none.
inline uint32_t GetTargetFlowCount(std::span<const ReceiverMove> moves,
                                   std::span<const uint32_t> counts, HostId host) {
  const size_t index = std::ranges::find(moves, host, &ReceiverMove::to) - moves.begin();
  return index < counts.size() ? counts[index] : 0;
}

// Summarizes a set of attempts, in any order.
struct ManifestDigest {
  uint32_t flow_count = 0;
  uint64_t sum = 0;  // Of the fingerprints.

  bool operator==(const ManifestDigest&) const = default;

  void Add(const Attempt& attempt) {
    ++flow_count;
    sum += ComputeFingerprint(attempt.flow_id, attempt.checksum);
  }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_count, Fixed64{sum});
  }
};

// The AcceptedManifest::sum of a lead that has lost it, and has adopted the success from a report.
inline constexpr uint64_t kLostManifestSum = 1;

// FactKind::kLead, index 65536 + receiver / 32, as a std::vector.
struct AcceptedManifest {
  HostId receiver = kUnknownHost;
  uint64_t sum = 0;  // As in ManifestDigest; 0 if the receiver has not reported it.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(receiver, Fixed64{sum});
  }
};

// Why flows are kept, but not delivered. The directories are those of releases up to 0.3.0.
enum class Quarantine : uint8_t {
  kNone,
  kMayBeReleased,  // The directory is either a backup or from after a rollback.
  kOtherReceiver,  // The directory was another host's.
  kAbsent,         // A later directory lacked the flows, and may be from after their release.
  kOtherAttempts,  // The success has accepted a later manifest, which is lost.
  kUnverified,     // It may have done so; see kLostManifestSum.
};

// The ReceiverFact::legacy_sequence of a coflow that its lead has resumed, and that no converted
// log has had. Release 0.3.0 may have opened it, and can then complete it again after a rollback.
inline constexpr uint64_t kSequenceAfterConvertedLogs = UINT64_MAX;

// FactKind::kReceiver, index 0. The later indexes are the manifest: the attempts that the receiver
// stored, each index as a std::vector<ManifestEntry>.
struct ReceiverFact {
  CoflowSpec spec;
  Outcome outcome;
  ManifestDigest digest;   // The manifest counts only if it has this digest.
  bool is_sealed = false;  // The manifest has an attempt of every flow of this receiver.
  bool is_released = false;
  // When the coflow ended or was released, from which its retention counts. On several clocks.
  std::vector<ClockTime> end_time;
  // The job gave the flows to another receiver, so a success does not accept these attempts.
  bool is_moved = false;
  // The length of this receiver's flow list after the last move of which it knows; otherwise 0.
  uint32_t assigned_flow_count = 0;
  Quarantine quarantine = Quarantine::kNone;
  // Of the coflow's first record in a log of format 1 or 2; 0 if no such log has had its flows.
  uint64_t legacy_sequence = 0;
  // With `is_released`: no job has released the holding. It was never sealed, and has expired.
  bool has_expired_unsealed = false;

  // A lower bound of `legacy_sequence`. Facts that 0.4.0 or 0.5.0 has converted, or that were
  // rebuilt from copies, lack it. Only converted facts lack `end_time`.
  [[nodiscard]] uint64_t GetLegacySequence() const {
    return std::max<uint64_t>(legacy_sequence, end_time.empty() ? 1 : 0);
  }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, digest, is_sealed, is_released, end_time);
    // These are written only if they are set, so earlier disk formats decode too.
    const auto is_present = [&](bool is_set) {
      if constexpr (Codec::kIsDecoder) return codec.GetRemainingSize() > 0;
      return is_set;
    };
    const bool has_suffix =
        quarantine != Quarantine::kNone || legacy_sequence > 0 || has_expired_unsealed;
    if (is_present(is_moved || assigned_flow_count > 0 || has_suffix)) codec(is_moved);
    if (is_present(assigned_flow_count > 0 || has_suffix)) codec(assigned_flow_count);
    if (is_present(has_suffix)) codec(quarantine);
    if (is_present(legacy_sequence > 0 || has_expired_unsealed)) codec(legacy_sequence);
    if (is_present(has_expired_unsealed)) codec(has_expired_unsealed);
    codec.Require(ValidateSpec(spec).has_value() && quarantine <= Quarantine::kUnverified);
  }
};

// The key of a host's ConversionFacts, which have FactKind::kReceiver and the indexes from 1.
inline constexpr CoflowKey kConversionKey = 0;

// What identifies a log that continues a converted one.
struct ConvertedLog {
  uint64_t last_sequence = 0;
  // The oldest coflow that the log still had, and its first sequence; 0 if it had none.
  CoflowKey oldest_key = 0;
  uint64_t oldest_sequence = 0;
};

// A part of what the host has taken over from releases up to 0.3.0. It is never erased.
struct ConversionFact {
  ConvertedLog log;  // Set only in the last part of a log's conversion.
  // The key of each coflow whose success or release was converted. For a manifest without either,
  // the fingerprint of the key and the manifest's digest. For a lead's success, the
  // complement of the key.
  std::vector<CoflowKey> keys;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(log.last_sequence, keys);
    SerializeTrailingFields(codec, log.oldest_key, log.oldest_sequence);
  }
};

struct ManifestEntry {
  Attempt attempt;
  HostId holder = kUnknownHost;  // The host that keeps the second copy.
  bool is_released = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(attempt, holder, is_released);
  }
};

}  // namespace coflow
