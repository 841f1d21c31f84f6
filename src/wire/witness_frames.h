// Facts, and the frames that replicate a host's facts to its witnesses.
//
// A fact is a small value that must survive the loss of its host's disk: a coflow's status, or a
// part of a manifest. That host is the fact's owner, and the only one that changes it.
#pragma once

#include "base/codec.h"
#include "base/options.h"
#include "base/spec.h"

namespace coflow {

// A frame with one fact of this size fits the smallest path MTU.
inline constexpr size_t kMaxFactBytes = 420;
inline constexpr size_t kWitnessCount = 3;
inline constexpr size_t kSpareCount = 4;
inline constexpr size_t kRegistrarCount = 13;

// A time that survives a restart of the node, but not a reboot of the host with that clock.
struct ClockTime {
  uint64_t clock_id = 0;
  Time time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{clock_id}, time);
  }
};

// See wire/facts.h for the values.
enum class FactKind : uint8_t { kLead, kReceiver };

// NOLINTBEGIN(modernize-use-nullptr): clang-tidy 14 misreads the generated comparisons.
struct FactId {
  // In an erasure: every fact of this key and kind.
  static constexpr uint32_t kAllIndexes = ~uint32_t{0};

  CoflowKey key = 0;
  FactKind kind = FactKind::kLead;
  uint32_t index = 0;

  auto operator<=>(const FactId&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, kind, index);
    codec.Require(kind <= FactKind::kReceiver);
  }
};

// Orders all the changes that an owner ever made. No two of its incarnations use the same epoch.
struct FactVersion {
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  auto operator<=>(const FactVersion&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(epoch, sequence);
  }
};
// NOLINTEND(modernize-use-nullptr)

// A history is the changes that followed one first witness set, whose creator drew its id. The id
// is the high half of every epoch, and 0 before release 0.6.0. Versions of two histories have no
// order.
using HistoryId = uint32_t;
inline constexpr int kHistoryIdShift = 32;
inline constexpr size_t kMaxSupersededHistoryCount = 8;

constexpr HistoryId GetHistoryId(uint64_t epoch) {
  return static_cast<HistoryId>(epoch >> kHistoryIdShift);
}

// Greater than the id of any fact.
inline constexpr FactId kEndFactId{~CoflowKey{0}, FactKind::kReceiver, FactId::kAllIndexes};

struct Fact {
  FactId id;
  FactVersion version;
  Bytes value;  // Empty in an erasure.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(id, version, value);
    codec.Require(value.size() <= kMaxFactBytes &&
                  (value.empty() || id.index != FactId::kAllIndexes));
  }
};

struct HostDirectory {
  HostId host = kUnknownHost;
  DirectoryId directory_id = 0;

  bool operator==(const HostDirectory&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, Fixed64{directory_id});
  }
};

// A set with two whole lists of these fits the smallest path MTU.
struct Registrar {
  static constexpr uint32_t kDirectoryMask = (1 << 28) - 1;

  HostId host = kUnknownHost;
  uint32_t directory_bits = 0;  // Its directory id, masked.

  bool operator==(const Registrar&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, directory_bits);
    codec.Require(directory_bits <= kDirectoryMask);
  }
};

// The hosts that vote on an owner's witness set. The witnesses also keep its facts.
struct Voters {
  std::vector<HostId> witnesses;
  std::vector<HostId> spares;
  // Of the owner and of those hosts; see FactTable::GetDirectoryId. Release 0.6.0 records none, and
  // reports none of its own. A message has these in its trailing fields.
  std::vector<HostDirectory> directories;
  // The directories that `coflow recover` must tell; see core/replication/registrars.h. A message
  // has these in its trailing fields.
  std::vector<Registrar> registrars;

  bool operator==(const Voters&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(witnesses, spares);
    codec.Require(witnesses.size() <= kWitnessCount && spares.size() <= kSpareCount);
  }
};

// The histories that `coflow recover` has replaced with this one, so that their replicas are
// obsolete. Release 0.6.0 lists those that it has merged. One of the ids can be a RecoveryId, which
// stands for every history that lacks it.
struct SupersededHistories {
  std::vector<HistoryId> ids;

  bool operator==(const SupersededHistories&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    uint64_t reserved_flags = 0;
    std::vector<HistoryId> reserved_ids;
    codec(reserved_flags, ids, reserved_ids);
    codec.Require(ids.size() <= kMaxSupersededHistoryCount);
  }
};

// See FactTable::GetSyncedVersion. Releases up to 0.7.0 have none, and the watermark replaces it.
template <typename Codec>
void SerializeSyncedVersion(Codec& codec, std::optional<FactVersion>& synced_version) {
  if (Codec::kIsDecoder || synced_version) SerializeTrailingFields(codec, synced_version);
}

// Within a history, the set with the highest version is the current one. Version zero is no set.
struct WitnessSet {
  FactVersion version;
  Voters current;
  std::optional<Voters> next;  // During a change, which needs quorums of both.
  // The owner had erased every fact up to this version. The spares keep this watermark too, so it
  // survives the loss of all witnesses at once.
  FactVersion erased_version;
  SupersededHistories superseded;  // A message has this in its trailing fields.

  [[nodiscard]] bool Exists() const { return version != FactVersion{}; }
  [[nodiscard]] HistoryId GetHistory() const { return GetHistoryId(version.epoch); }
  [[nodiscard]] bool HasDirectories() const {
    return !current.directories.empty() || (next && !next->directories.empty());
  }
  [[nodiscard]] bool HasRegistrars() const {
    return !current.registrars.empty() || (next && !next->registrars.empty());
  }
  // Whether the set has any of the trailing fields.
  [[nodiscard]] bool HasExtensions() const {
    return HasDirectories() || HasRegistrars() || !superseded.ids.empty();
  }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(version, current, next, erased_version);
  }
  template <typename Codec>
  void SerializeDirectories(Codec& codec) {
    for (Voters* voters : {&current, next ? &*next : nullptr}) {
      if (voters == nullptr) continue;
      SerializeTrailingFields(codec, voters->directories);
      codec.Require(voters->directories.size() <= 1 + kWitnessCount + kSpareCount);
    }
  }
  template <typename Codec>
  void SerializeRegistrars(Codec& codec, bool has_later_fields = false) {
    if (!Codec::kIsDecoder && !HasRegistrars() && !has_later_fields) return;
    for (Voters* voters : {&current, next ? &*next : nullptr}) {
      if (voters == nullptr) continue;
      SerializeTrailingFields(codec, voters->registrars);
      codec.Require(voters->registrars.size() <= kRegistrarCount);
    }
  }
};

// The claim of one coordinator, which is the owner or a deputy, to an epoch. A host that has stored
// a ballot refuses every other one up to that epoch.
struct Ballot {
  uint64_t epoch = 0;
  uint64_t coordinator_id = 0;  // Random.

  bool operator==(const Ballot&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(epoch, Fixed64{coordinator_id});
  }
};

// Coordinator to any host: requests a WitnessStateFrame. Unless the epoch of `ballot` is 0, the
// host first stores it, and `witnesses` if that set is newer than its own. Without `needs_session`,
// a host that its set does not name as a witness then discards the owner's facts.
struct WitnessOpenFrame {
  HostId owner = kUnknownHost;
  uint64_t request_id = 0;
  Ballot ballot;
  WitnessSet witnesses;
  bool needs_session = false;
  bool reserved_flag = false;  // Only earlier releases use the reserved fields.
  // The host is draining, but without it the set would have fewer than two directories.
  bool is_irreplaceable = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, Fixed64{request_id}, ballot, witnesses);
    SerializeFlags(codec, needs_session, reserved_flag, is_irreplaceable);
    if (!Codec::kIsDecoder && !witnesses.HasExtensions()) return;
    SerializeTrailingFields(codec, witnesses.superseded);
    witnesses.SerializeDirectories(codec);
    witnesses.SerializeRegistrars(codec);
  }
};

struct WitnessStateFrame {
  HostId owner = kUnknownHost;
  uint64_t request_id = 0;
  bool has_store = false;  // A host without one cannot vote.
  bool is_draining = false;
  bool has_other_coordinator = false;  // Another host has coordinated these facts recently.
  Ballot ballot;
  WitnessSet witnesses;
  FactVersion watermark;  // See FactTable::GetWatermark.
  uint64_t session = 0;   // 0 if the request started none.
  ClockTime clock;
  bool has_had_facts = false;  // In the history of `witnesses`.
  // This host's removed_host_ids has listed the owner for copy_retention, and no receiver lacks a
  // success of this replica.
  bool may_erase_facts = false;
  // The highest epoch of a fact of this replica, if that is above the watermark's; otherwise 0.
  uint64_t fact_epoch = 0;
  DirectoryId directory_id = 0;  // See FactTable::GetDirectoryId.
  bool is_leaving = false;       // The drain waits for nothing but its removal from the sets.
  std::array<bool, 2> reserved_flags{};
  std::vector<HostId> reserved_hosts;
  std::optional<FactVersion> synced_version;

  [[nodiscard]] FactVersion GetSyncedVersion() const { return synced_version.value_or(watermark); }

  template <typename Codec>
  void Serialize(Codec& codec) {
    SerializeFlags(codec, has_store, is_draining, reserved_flags[0], has_other_coordinator,
                   reserved_flags[1], has_had_facts, may_erase_facts, is_leaving);
    codec(owner, Fixed64{request_id}, ballot, witnesses, watermark, Fixed64{session}, clock,
          reserved_hosts);
    std::optional<uint64_t> reserved_count;
    SerializeTrailingFields(codec, witnesses.superseded);
    SerializeTrailingFields(codec, fact_epoch);
    SerializeTrailingFields(codec, reserved_count);
    SerializeTrailingFields(codec, Fixed64{directory_id});
    witnesses.SerializeDirectories(codec);
    witnesses.SerializeRegistrars(codec, synced_version.has_value());
    SerializeSyncedVersion(codec, synced_version);
  }
};

// Witness to coordinator: requests a WitnessOpenFrame.
struct WitnessNoticeFrame {
  HostId owner = kUnknownHost;
  // As in WitnessStateFrame. Set only by a witness that cannot write, and so sends no state.
  bool is_draining = false;
  bool is_leaving = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner);
    SerializeTrailingFields(codec, is_draining);
    SerializeTrailingFields(codec, is_leaving);
  }
};

// Coordinator to witness: the changes of a session from position `first_index`, to be applied in
// order.
struct WitnessWriteFrame {
  HostId owner = kUnknownHost;
  uint64_t session = 0;
  uint64_t first_index = 0;
  std::vector<Fact> changes;
  FactVersion watermark;  // Holds once `changes` are applied.
  // The witness starts a sync within this time. If absent, the changes wait for its next sync.
  std::optional<Duration> sync_delay;
  std::optional<FactVersion> synced_version;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, Fixed64{session}, first_index, changes, watermark, sync_delay);
    SerializeSyncedVersion(codec, synced_version);
  }
};

enum class WriteResult : uint8_t {
  kDurable,    // The changes before `index` are on disk.
  kGap,        // The change at `index` has not arrived, but a later one has.
  kNoSession,  // The witness has restarted, or has stored another ballot.
};

struct WitnessAckFrame {
  HostId owner = kUnknownHost;
  uint64_t session = 0;
  WriteResult result = WriteResult::kDurable;
  uint64_t index = 0;
  Time time;  // On the witness's clock.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, Fixed64{session}, result, index, time);
    codec.Require(result <= WriteResult::kNoSession);
  }
};

// Coordinator to witness: requests the facts in [begin, end), unless they have this digest.
struct WitnessScanFrame {
  HostId owner = kUnknownHost;
  uint64_t session = 0;
  FactId begin;
  FactId end;
  uint64_t digest = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, Fixed64{session}, begin, end, Fixed64{digest});
    codec.Require(begin < end);
  }
};

// Witness to coordinator: all of its facts in [begin, end), which is a prefix of the requested
// range.
struct WitnessPageFrame {
  HostId owner = kUnknownHost;
  uint64_t session = 0;
  FactId begin;
  FactId end;
  std::optional<std::vector<Fact>> facts;  // Absent if the digest matched.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, Fixed64{session}, begin, end, facts);
    codec.Require(begin < end);
  }
};

template <typename Message>
concept WitnessRequest = std::is_same_v<Message, WitnessOpenFrame> ||
    std::is_same_v<Message, WitnessWriteFrame> || std::is_same_v<Message, WitnessScanFrame>;

template <typename Message>
concept WitnessResponse =
    std::is_same_v<Message, WitnessStateFrame> || std::is_same_v<Message, WitnessNoticeFrame> ||
    std::is_same_v<Message, WitnessAckFrame> || std::is_same_v<Message, WitnessPageFrame>;

}  // namespace coflow
