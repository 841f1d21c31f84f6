// The log records that only earlier disk formats write. core/retention/migration.h converts those
// of formats 1 and 2.
#pragma once

#include "wire/facts.h"

namespace coflow::legacy {

// kInbound: first, and again when the receiver has every flow or learns the outcome.
struct InboundRecord {
  CoflowSpec spec;
  Outcome outcome;
  std::optional<ManifestDigest> manifest;
  bool was_reported = false;  // The lead may have counted this receiver as synced.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, manifest, was_reported);
  }
};

// kInbound: some of the flows were released.
struct ReleaseRecord {
  std::vector<FlowId> flow_ids;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_ids);
  }
};

// kLegacyTombstone: a receiver has freed the coflow. The payload is the flows' fingerprints.
struct TombstoneRecord {
  Outcome outcome;
  bool was_whole = false;
  ClockTime expiry;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(outcome, was_whole, expiry);
  }
};

// kCopy: a sender's copy of a flow, with its payload.
struct CopyRecord {
  CoflowSpec spec;
  FlowId flow_id = 0;
  HostId receiver = 0;
  uint64_t checksum = 0;
  bool was_stored = false;
  Outcome outcome;
  std::optional<ManifestDigest> manifest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, flow_id, receiver, Fixed64{checksum}, was_stored, outcome, manifest);
  }
};

struct HostManifest {
  HostId host = 0;
  ManifestDigest manifest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, manifest);
  }
};

struct WitnessAnchor {
  HostId host = 0;
  std::optional<ClockTime> deadline;  // On the witness's clock; never later than the true one.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, deadline);
  }
};

// kLegacyLead: the last one counts. Its payload, if any, is the encoded list of HostManifest.
struct LeadRecord {
  CoflowSpec spec;
  uint32_t epoch = 0;
  Outcome decided;
  Outcome announced;  // What may be repeated without asking the witnesses.
  ClockTime deadline;
  std::vector<WitnessAnchor> witnesses;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, epoch, decided, announced, deadline, witnesses);
  }
};

// kLegacyWitness: the last one counts.
struct WitnessRecord {
  uint32_t epoch = 0;
  Outcome outcome;
  Duration retention{};
  ClockTime expiry;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(epoch, outcome, retention, expiry);
  }
};

// kInbound: cancels the flow's earlier FlowRecords.
struct RemovalRecord {
  FlowId flow_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_id);
  }
};

// kReplica and kAlternateReplica, in format 3.
struct ReplicaRecord {
  HostId owner = 0;
  uint64_t number = 0;
  uint64_t epoch = 0;
  std::vector<HostId> witnesses;
  FactVersion watermark;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(owner, number, epoch, witnesses, watermark);
    codec.Require(witnesses.size() <= kWitnessCount);
  }
};

}  // namespace coflow::legacy
