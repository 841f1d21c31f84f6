// Facts, and the frames that replicate a host's facts to its witnesses.
//
// A fact is a small value that must survive the loss of its host's disk: a coflow's status, or a
// part of a manifest. That host is the fact's owner, and the only one that changes it.
#pragma once

#include "base/codec.h"
#include "base/spec.h"

namespace coflow {

// A frame with one fact of this size fits the smallest path MTU.
inline constexpr size_t kMaxFactBytes = 420;
inline constexpr size_t kWitnessCount = 3;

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

// An owner's witnesses. The set with the highest epoch is the current one.
struct WitnessSet {
  uint64_t epoch = 0;
  std::vector<HostId> hosts;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(epoch, hosts);
    codec.Require(hosts.size() <= kWitnessCount);
  }
};

// Owner to any host: requests a WitnessStateFrame. With `witnesses`, the host first stores that
// set. It then starts a session if the set includes it, and discards the owner's facts otherwise.
struct WitnessOpenFrame {
  uint64_t request_id = 0;
  std::optional<WitnessSet> witnesses;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{request_id}, witnesses);
  }
};

struct WitnessStateFrame {
  uint64_t request_id = 0;
  bool has_store = false;  // A host without one cannot be a witness.
  // The owner has compared this replica with its own since the witness started, so the witness's
  // disk is not an old one.
  bool is_verified = false;
  WitnessSet witnesses;
  FactVersion watermark;  // See FactTable::GetWatermark.
  uint64_t session = 0;   // 0 if the request started none.
  ClockTime clock;

  template <typename Codec>
  void Serialize(Codec& codec) {
    SerializeFlags(codec, has_store, is_verified);
    codec(Fixed64{request_id}, witnesses, watermark, Fixed64{session}, clock);
  }
};

// Owner to witness: the changes of a session from position `first_index`, to be applied in order.
struct WitnessWriteFrame {
  uint64_t session = 0;
  uint64_t first_index = 0;
  std::vector<Fact> changes;
  FactVersion watermark;  // Holds once `changes` are applied.
  // The witness starts a sync within this time. If absent, the changes wait for its next sync.
  std::optional<Duration> sync_delay;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{session}, first_index, changes, watermark, sync_delay);
  }
};

enum class WriteResult : uint8_t {
  kDurable,    // The changes before `index` are on disk.
  kGap,        // The change at `index` has not arrived, but a later one has.
  kNoSession,  // The witness has restarted.
};

struct WitnessAckFrame {
  uint64_t session = 0;
  WriteResult result = WriteResult::kDurable;
  uint64_t index = 0;
  Time time;  // On the witness's clock.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{session}, result, index, time);
    codec.Require(result <= WriteResult::kNoSession);
  }
};

// Owner to witness: requests the facts in [begin, end), unless they have this digest.
struct WitnessScanFrame {
  uint64_t session = 0;
  FactId begin;
  FactId end;
  uint64_t digest = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{session}, begin, end, Fixed64{digest});
    codec.Require(begin < end);
  }
};

// Witness to owner: all of its facts in [begin, end), which is a prefix of the requested range.
struct WitnessPageFrame {
  uint64_t session = 0;
  FactId begin;
  FactId end;
  std::optional<std::vector<Fact>> facts;  // Absent if the digest matched.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{session}, begin, end, facts);
    codec.Require(begin < end);
  }
};

// Witness to witness, while `owner` is silent: the source's facts in [begin, end). The destination
// acknowledges it with a frame that has no `witnesses`.
struct WitnessRefillFrame {
  HostId owner = kUnknownHost;
  FactId begin;
  FactId end;
  std::optional<WitnessSet> witnesses;
  std::vector<Fact> facts;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, begin, end, witnesses, facts);
    codec.Require(begin < end);
  }
};

}  // namespace coflow
