// The quorums of a witness set. Of the same hosts, each read quorum intersects each write quorum.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/options.h"
#include "wire/witness_frames.h"

namespace coflow {

// The timeouts of coordinators and witnesses, in ticks. A coordinator counts its ticks, and not
// time, so that its own pause does not look like a loss of the others.
struct WitnessTicks {
  static constexpr int kHeartbeat = 3;
  static constexpr int kStall = 4;        // A silent host is lost, if the others are no quorum.
  static constexpr int kCoordinator = 6;  // A silent coordinator no longer keeps a deputy out.
  static constexpr int kTakeover = 8;  // A witness notifies the owner, and then becomes a deputy.
  static constexpr int kLoss = 10;     // A silent host is lost.
  // So a takeover and the replacement of a lost witness end within host_loss_timeout.
  static constexpr int kHostLossTimeout = 30;
};

Duration GetWitnessTickInterval(const NodeOptions& options);

enum class Quorum : uint8_t { kWrite, kRead };

enum class Vote : uint8_t {
  kNo,
  kYes,
  // The host is gone for good. A quorum then needs at most all of the other hosts.
  kIneligible,
};

bool HasQuorum(Quorum quorum, std::span<const HostId> hosts,
               absl::FunctionRef<Vote(HostId)> get_vote);

// The witnesses, and then the spares.
std::vector<HostId> ListVoters(const Voters& voters);
// These count the next voters too.
bool IsWitness(const WitnessSet& set, HostId host);
bool IsVoter(const WitnessSet& set, HostId host);

// Whether a replica of `history` is obsolete for good, given that `set` exists.
bool HasMerged(const WitnessSet& set, HistoryId history);
// The same, or the owner is merging that history into `set`.
bool HasMergedOrIsMerging(const WitnessSet& set, HistoryId history);
// Appends `history` unless it is listed, and forgets the oldest beyond kMaxMergedHistoryCount.
void AddHistory(std::vector<HistoryId>& histories, HistoryId history);

// Whether `predicate` holds for the current voters, and for the next ones during a change.
bool HoldsForBothSides(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate);

}  // namespace coflow
