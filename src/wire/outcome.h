#pragma once

#include <array>

#include "wire/key.h"

namespace coflow {

// What the lead has announced about a coflow. Each field changes at most once, so any two views
// merge without epochs, and any node may relay one.
struct Outcome {
  Status decision = Status::kPending;  // Pending, admitted or demoted: the priority class.
  Status ending = Status::kPending;    // Pending, complete or missed.
  MissReason miss_reason = MissReason::kNone;
  bool finished_late = false;
  // The incarnation of the lead that could decide is gone.
  bool is_lead_lost = false;
  // The lead has no record of the coflow, or has been silent for too long. A status replaces this.
  bool is_unknown = false;

  bool operator==(const Outcome&) const = default;

  [[nodiscard]] Status GetStatus() const { return HasEnded() ? ending : decision; }
  [[nodiscard]] bool HasEnded() const { return ending != Status::kPending; }
  [[nodiscard]] bool IsDemoted() const { return decision == Status::kDemoted; }
  // Without its lead a coflow cannot complete, and a demotion may have been forgotten with it.
  [[nodiscard]] bool HasLowPriority() const {
    return IsDemoted() || ending == Status::kMissed || is_lead_lost;
  }
  [[nodiscard]] bool IsSuccess() const { return ending == Status::kComplete || finished_late; }
  // The status by which the ports schedule the coflow.
  [[nodiscard]] Status GetDemandStatus() const {
    return is_lead_lost && !HasEnded() ? Status::kMissed : GetStatus();
  }
  [[nodiscard]] StatusUpdate ToUpdate() const {
    return {.status = GetStatus(), .finished_late = finished_late, .miss_reason = miss_reason};
  }
  [[nodiscard]] bool IsFinal(const CoflowSpec& spec) const {
    return IsFinalUpdate(spec, ToUpdate());
  }
  [[nodiscard]] bool IsFailure(const CoflowSpec& spec) const {
    return IsFinal(spec) && !IsSuccess();
  }
  // The statuses alone, without the sender's opinion of the lead.
  [[nodiscard]] Outcome GetStatuses() const {
    return {decision, ending, miss_reason, finished_late};
  }

  // Returns true if anything changed.
  bool Merge(const Outcome& other) {
    const Outcome before = *this;
    if (decision == Status::kPending) decision = other.decision;
    if (!HasEnded()) ending = other.ending;
    miss_reason = std::max(miss_reason, other.miss_reason);
    finished_late |= other.finished_late;
    is_lead_lost |= other.is_lead_lost;
    is_unknown |= other.is_unknown;
    return *this != before;
  }
  [[nodiscard]] bool Covers(const Outcome& other) const { return !Outcome(*this).Merge(other); }

  template <typename Codec>
  void Serialize(Codec& codec) {
    uint32_t bits = static_cast<uint32_t>(decision) |
                    (HasEnded() ? static_cast<uint32_t>(ending) - 2 : 0) << 2 |
                    static_cast<uint32_t>(miss_reason) << 4 | uint32_t{finished_late} << 7 |
                    uint32_t{is_lead_lost} << 8 | uint32_t{is_unknown} << 9;
    codec(bits);
    if constexpr (Codec::kIsDecoder) {
      const uint32_t ending_bits = (bits >> 2) & 3;
      decision = static_cast<Status>(bits & 3);
      ending = static_cast<Status>(ending_bits == 0 ? 0 : ending_bits + 2);
      miss_reason = static_cast<MissReason>((bits >> 4) & 7);
      finished_late = (bits & 1 << 7) != 0;
      is_lead_lost = (bits & 1 << 8) != 0;
      is_unknown = (bits & 1 << 9) != 0;
      codec.Require(decision <= Status::kDemoted && ending <= Status::kMissed &&
                    miss_reason <= MissReason::kRefused);
    }
  }
};

// Identifies one attempt of one flow.
inline uint64_t ComputeFingerprint(FlowId flow_id, uint64_t checksum) {
  const std::array fields{flow_id, checksum};
  return ComputeChecksum(std::as_bytes(std::span(fields)));
}

}  // namespace coflow
