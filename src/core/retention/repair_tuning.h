// The tuning constants of the repair, the search and the handover of second copies.
#pragma once

#include "core/services.h"

namespace coflow {

struct RepairTuning {
  // The offers or requests in progress between one receiver and one holder.
  static constexpr size_t kMaxTaskCount = 64;
  // The same, for copies that a coflow's deadline waits for.
  static constexpr size_t kMaxFirstCopyTaskCount = 512;
  // The same, for copies that only move to another rack.
  static constexpr size_t kMaxRelocationCount = 4;
  // After this many refusals of a copy, a draining host accepts it.
  static constexpr uint32_t kMaxAlternativeHolderCount = 4;
  // After this many, a flow that has lost its second copy may get one in its receiver's rack.
  static constexpr uint32_t kMaxPromptRefusalCount = 2 * kMaxAlternativeHolderCount;
  // Between a receiver's offers of a copy, from then on.
  static constexpr Duration kRefusalBackoff = 100ms;
  // After the bytes have failed their checksum. The scrubber finds out which host has the damage.
  static constexpr Duration kCorruptionBackoff = 5s;
  // Before a holder repeats a pass over its copies in which no destination took one.
  static constexpr Duration kPassBackoff = 1s;
  // How often a draining holder looks for copies to hand over, and a receiver that lacks flows
  // looks for silent hosts.
  static constexpr Duration kPollInterval = 200ms;
  // A receiver offers all its flows to their holders again, in case it has missed an event. It
  // pauses for this many times host_loss_timeout between two such sweeps.
  static constexpr int kRoutineSweepPauseMultiple = 10;
  // The flows that such a sweep visits in each kPollInterval.
  static constexpr size_t kRoutineSweepSliceSize = 32;
  // From this size on, a first copy resumes after its receiver's restart.
  static constexpr uint64_t kMinResumedCopyBytes = 8 << 20;
  // Each of a holder's queries for surplus copies waits this long, which limits their rate.
  static constexpr Duration kSurplusQueryDelay = 5ms;
};

inline Duration GetRoutineSweepPause(const NodeOptions& options) {
  return RepairTuning::kRoutineSweepPauseMultiple * options.host_loss_timeout;
}

}  // namespace coflow
