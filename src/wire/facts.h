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
  // A bit for each of `moves` that its old receiver has committed.
  uint64_t recorded_move_mask = 0;
  // After a success, for each of `moves`: how many flows its target received in all.
  std::vector<uint32_t> target_flow_counts;
  bool has_move_facts = false;  // Those have the fields about moves, which are then empty here.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, Fixed64{flow_list_digest}, is_acknowledged, deadline, moves);
    const bool has_suffix = Codec::kIsDecoder || has_move_facts;
    const bool has_counts = has_suffix || !target_flow_counts.empty();
    if (has_counts || is_demotion_announced || recorded_move_mask != 0) {
      SerializeTrailingFields(codec, is_demotion_announced);
      SerializeTrailingFields(codec, recorded_move_mask);
    }
    if (has_counts) {
      std::vector<HostId> unfilled_witnesses;  // Only 0.6.0 has written any.
      SerializeTrailingFields(codec, unfilled_witnesses);
      SerializeTrailingFields(codec, target_flow_counts);
    }
    if (has_suffix) SerializeTrailingFields(codec, has_move_facts);
    codec.Require(ValidateSpec(spec).has_value());
  }
};

// FactKind::kLead, from index 131072: 16 elements of each list of a LeadFact with has_move_facts.
struct MoveFact {
  std::vector<ReceiverMove> moves;
  uint64_t recorded_move_mask = 0;
  std::vector<uint32_t> target_flow_counts;
  std::vector<HostId> moved_receivers;  // Of the outcome.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(moves, recorded_move_mask, target_flow_counts, moved_receivers);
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

// Why flows are kept, but not delivered as the coflow's result.
enum class Quarantine : uint8_t {
  kNone,
  kMayBeReleased,  // Only 0.6.0 has set it, for a directory of 0.3.0 that may have been a backup.
  kOtherReceiver,  // The directory of a release up to 0.3.0 was another host's.
  kAbsent,         // Only 0.6.0 has set it, for flows that a later directory of 0.3.0 lacked.
  kOtherAttempts,  // The success has accepted a later manifest, which is lost.
  kUnverified,     // It may have done so; see kLostManifestSum.
  kRecovered,      // The manifest is from before `coflow recover`, which can lose a release.
  kUnconfirmedDirectory,  // No sender has ruled out kOtherReceiver yet.
};

// Whether the cause is only a lack of evidence, which `coflow recover --assume-current` supplies.
constexpr bool CanBeLifted(Quarantine quarantine) {
  return quarantine != Quarantine::kNone && quarantine != Quarantine::kOtherReceiver &&
         quarantine != Quarantine::kOtherAttempts;
}

// Whether a Read has returned flows of a manifest that a later flow list could open again.
enum class EarlyDelivery : uint8_t {
  kNone,
  kListed,    // The writer's manifest has an entry for each of them.
  kUnlisted,  // It may lack some, so no flow can be named as missing.
};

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
  // With `is_released`: no job has released the holding. It was never sealed, and has expired.
  bool has_expired_unsealed = false;
  EarlyDelivery early_delivery = EarlyDelivery::kNone;
  // A release has set outcome.is_lead_lost, and not the lead. So the coflow may still run.
  bool is_abandoned = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, digest, is_sealed, is_released, end_time);
    // These are written only if they are set, so earlier disk formats decode too.
    const auto is_present = [&](bool is_set) {
      if constexpr (Codec::kIsDecoder) return codec.GetRemainingSize() > 0;
      return is_set;
    };
    const bool has_early_delivery = early_delivery != EarlyDelivery::kNone || is_abandoned;
    const bool has_sequence = has_expired_unsealed || has_early_delivery;
    const bool has_suffix = quarantine != Quarantine::kNone || has_sequence;
    if (is_present(is_moved || assigned_flow_count > 0 || has_suffix)) codec(is_moved);
    if (is_present(assigned_flow_count > 0 || has_suffix)) codec(assigned_flow_count);
    if (is_present(has_suffix)) codec(quarantine);
    uint64_t legacy_sequence = 0;  // Only 0.6.0 has written another value.
    if (is_present(has_sequence)) codec(legacy_sequence);
    if (is_present(has_sequence)) codec(has_expired_unsealed);
    if (is_present(has_early_delivery)) codec(early_delivery);
    if (is_present(is_abandoned)) codec(is_abandoned);
    codec.Require(ValidateSpec(spec).has_value() &&
                  quarantine <= Quarantine::kUnconfirmedDirectory &&
                  early_delivery <= EarlyDelivery::kUnlisted);
  }
};

// The key of a host's ConversionFacts, which have FactKind::kReceiver and the indexes from 1.
inline constexpr CoflowKey kConversionKey = 0;

// A time on the clock of one incarnation of a lead.
struct LeadTime {
  BootId boot_id = 0;
  Time time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{boot_id}, time);
  }
};

// When the daemon started on which `coflow recover` has begun this history.
struct RecoveryFact {
  std::optional<ClockTime> start_time;  // Absent once no coflow from before it can be running.
  Duration min_age{};                   // When this was written; it replaces a lost clock.
  // Each is later than `start_time`, and so are the coflows that its lead has created since.
  std::vector<LeadTime> later_times;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(start_time, min_age);
    SerializeTrailingFields(codec, later_times);
  }
};

inline constexpr FactId kRecoveryFactId{kConversionKey, FactKind::kReceiver, 0};

// A part of what the host has taken over from releases up to 0.3.0. It is never erased.
struct ConversionFact {
  uint64_t last_sequence = 0;  // Of a log whose conversion this part ends; otherwise 0.
  // The coflows whose manifests were rebuilt from their copies. 0.6.0 has written other keys too.
  std::vector<CoflowKey> keys;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(last_sequence, keys);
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
