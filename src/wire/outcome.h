#pragma once

#include <algorithm>
#include <array>

#include "wire/key.h"

namespace coflow {

// A rack's worth. A frame with two lists of that many hosts still fits the smallest MTU.
inline constexpr size_t kMaxMoveCount = 64;
// Release 0.6.0 decodes no more.
inline constexpr size_t kMaxLegacyMoveCount = 32;

// What the lead has announced about a coflow. Each field changes at most once or only grows, so any
// two views merge without epochs, and any node may relay one.
struct Outcome {
  Status decision = Status::kPending;  // Pending, admitted or demoted: the priority class.
  Status ending = Status::kPending;    // Pending, complete or missed.
  MissReason miss_reason = MissReason::kNone;
  bool finished_late = false;
  // The incarnation of the lead that could decide is gone.
  bool is_lead_lost = false;
  // The lead has no record of the coflow, or has been silent for too long. A status replaces this.
  bool is_unknown = false;
  // The hosts whose flows the job gave to others, in the order of the moves. A success names all of
  // them, because it does not accept their manifests.
  std::vector<HostId> moved_receivers;
  // A part of a success: a receiver can have sealed other attempts before those that were accepted.
  bool may_have_other_manifests = false;

  bool operator==(const Outcome&) const = default;

  [[nodiscard]] Status GetStatus() const { return HasEnded() ? ending : decision; }
  [[nodiscard]] bool HasEnded() const { return ending != Status::kPending; }
  [[nodiscard]] bool IsDemoted() const { return decision == Status::kDemoted; }
  // Without its lead a coflow cannot complete, and a demotion may have been forgotten with it.
  [[nodiscard]] bool HasLowPriority() const {
    return IsDemoted() || ending == Status::kMissed || is_lead_lost;
  }
  [[nodiscard]] bool IsSuccess() const { return ending == Status::kComplete || finished_late; }
  [[nodiscard]] bool IsMoved(HostId receiver) const {
    return std::ranges::count(moved_receivers, receiver) > 0;
  }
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
  // The statuses and the moves, without the sender's opinion of the lead.
  [[nodiscard]] Outcome GetStatuses() const {
    return {decision, ending, miss_reason,     finished_late,
            false,    false,  moved_receivers, may_have_other_manifests};
  }

  // Returns true if anything changed.
  bool Merge(const Outcome& other) {
    const Outcome before = *this;
    if (decision == Status::kPending) decision = other.decision;
    if (!HasEnded()) ending = other.ending;
    miss_reason = std::max(miss_reason, other.miss_reason);
    finished_late |= other.finished_late;
    // Release 0.5.0 drops it, and its acknowledgement must still cover the success.
    if (IsSuccess() && !before.IsSuccess())
      may_have_other_manifests = other.may_have_other_manifests;
    is_lead_lost |= other.is_lead_lost;
    is_unknown |= other.is_unknown;
    if (other.moved_receivers.size() > moved_receivers.size())
      moved_receivers = other.moved_receivers;
    return *this != before;
  }
  [[nodiscard]] bool Covers(const Outcome& other) const { return !Outcome(*this).Merge(other); }

  template <typename Codec>
  void Serialize(Codec& codec) {
    uint32_t bits = static_cast<uint32_t>(decision) |
                    (HasEnded() ? static_cast<uint32_t>(ending) - 2 : 0) << 2 |
                    static_cast<uint32_t>(miss_reason) << 4 | uint32_t{finished_late} << 7 |
                    uint32_t{is_lead_lost} << 8 | uint32_t{is_unknown} << 9 |
                    uint32_t{!moved_receivers.empty()} << 10 |
                    uint32_t{may_have_other_manifests} << 11;
    codec(bits);
    if ((bits & 1 << 10) != 0) codec(moved_receivers);
    if constexpr (Codec::kIsDecoder) {
      const uint32_t ending_bits = (bits >> 2) & 3;
      decision = static_cast<Status>(bits & 3);
      ending = static_cast<Status>(ending_bits == 0 ? 0 : ending_bits + 2);
      miss_reason = static_cast<MissReason>((bits >> 4) & 7);
      finished_late = (bits & 1 << 7) != 0;
      is_lead_lost = (bits & 1 << 8) != 0;
      is_unknown = (bits & 1 << 9) != 0;
      may_have_other_manifests = (bits & 1 << 11) != 0;
      codec.Require(decision <= Status::kDemoted && ending <= Status::kMissed &&
                    miss_reason <= MissReason::kRefused && moved_receivers.size() <= kMaxMoveCount);
    }
  }
};

// Identifies one attempt of one flow.
inline uint64_t ComputeFingerprint(FlowId flow_id, uint64_t checksum) {
  const std::array fields{flow_id, checksum};
  return ComputeChecksum(std::as_bytes(std::span(fields)));
}

}  // namespace coflow
