// The quorums of a witness set. They depend only on the set, and of the same hosts each read quorum
// intersects each write quorum.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/options.h"
#include "wire/witness_frames.h"

namespace coflow {

inline constexpr size_t kVoterCount = kWitnessCount + kSpareCount;
// The WitnessSet::erased_version of an owner that has had facts, and still has some.
inline constexpr FactVersion kVersionBeforeFirstFact{0, 1};

// The timeouts of coordinators and witnesses, in ticks. A coordinator counts its ticks, and not
// time, so that its own pause does not look like a loss of the others.
struct WitnessTicks {
  static constexpr int kHeartbeat = 3;
  static constexpr int kStall = 4;        // A silent host is lost, if the others are no quorum.
  static constexpr int kCoordinator = 6;  // A silent coordinator no longer keeps a deputy out.
  static constexpr int kTakeover = 8;  // A witness notifies the owner, and then becomes a deputy.
  static constexpr int kLoss = 10;     // A silent host is lost.
  // If the owner has never had a fact, this is added to kHeartbeat, kCoordinator and kTakeover.
  static constexpr int kIdleDelay = 6;
  // So a takeover and the replacement of a lost witness end within host_loss_timeout.
  static constexpr int kHostLossTimeout = 30;
};

Duration GetWitnessTickInterval(const NodeOptions& options);

enum class Quorum : uint8_t { kWrite, kRead };

// A write quorum is at least half of the hosts, and a read quorum more than half.
size_t GetQuorumSize(Quorum quorum, size_t host_count);
bool HasQuorum(Quorum quorum, std::span<const HostId> hosts,
               absl::FunctionRef<bool(HostId)> has_voted);

enum class Vote : uint8_t {
  kNo,
  kYes,
  kReplaced,  // The host has responded, with another directory than the set names.
};

using VoteFunction = absl::FunctionRef<Vote(HostId)>;

// `has_owner_vote`: the owner's table stands in for the replaced directories, provided that every
// other host votes. See CanOwnerVote.
bool HasQuorum(Quorum quorum, std::span<const HostId> hosts, VoteFunction get_vote,
               bool has_owner_vote);

// With so few witnesses, one replaced directory leaves no read quorum.
inline bool CanOwnerVote(const Voters& voters) { return voters.witnesses.size() < kWitnessCount; }

// What a voter has shown of its replica.
struct ReplicaIdentity {
  DirectoryId directory_id = 0;
  bool has_set = true;  // Of the history in question.
  bool has_watermark = true;
};

// 0 unless `voters` records a directory of `host`.
DirectoryId FindDirectoryId(const Voters& voters, HostId host);
// Whether `identity` is the directory that `voters`, a side of `set`, means by `host`.
bool IsNamedVoter(const WitnessSet& set, const Voters& voters, HostId host,
                  const ReplicaIdentity& identity);

inline bool ContainsHost(const std::vector<HostId>& hosts, HostId host) {
  return std::ranges::count(hosts, host) > 0;
}
// The witnesses, and then the spares.
std::vector<HostId> ListVoters(const Voters& voters);
// These include the next voters too.
std::vector<HostId> ListVoters(const WitnessSet& set);
// The voters, and then the other registrars.
std::vector<HostId> ListMembers(const WitnessSet& set);
bool IsWitness(const WitnessSet& set, HostId host);
bool IsVoter(const WitnessSet& set, HostId host);

// Whether `predicate` holds for the current voters, and for the next ones during a change.
bool HoldsForBothSides(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate);
bool HoldsForEitherSide(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate);

// For sets of one history. Release 0.6.0 stores a set without its directories.
bool IsNewerSet(const WitnessSet& set, const WitnessSet& other);
// Whether a replica of `history` is obsolete for good, given that `set` exists.
bool Supersedes(const WitnessSet& set, HistoryId history);
inline bool IsRecoveryId(HistoryId id) { return id >= kMinRecoveryId; }
// 0 unless `set` lists one.
RecoveryId FindRecoveryId(const WitnessSet& set);
// Whether the set that `host` stores names another directory of that host than `directory_id`. Its
// replica is then a backup, and has no vote.
bool IsBackup(const WitnessSet& stored_set, HostId host, DirectoryId directory_id);
// Whether the owner has had facts in the history of `set`. A backup of another history then does
// not stop it, because only a history that has a vote can go on.
inline bool OverridesBackups(const WitnessSet& set) { return set.erased_version != FactVersion{}; }
// Whether `set` is the first of a history that `coflow recover` has started. It names only the
// owner, so that no witness counts before it has every inherited fact.
bool IsFirstRecoveredSet(const WitnessSet& set);

}  // namespace coflow
