// The core's log records: a type byte (the index in Record), then the fields.
#pragma once

#include <variant>

#include "store/store.h"
#include "wire/outcome.h"

namespace coflow {

enum class GroupKind : uint8_t { kInbound, kTombstone, kCopy, kLead, kFlowList, kWitness };

constexpr Group MakeGroup(uint64_t key, GroupKind kind) {
  return {key, static_cast<uint8_t>(kind)};
}

// A time that survives a restart of the daemon, but not a reboot.
struct ClockTime {
  uint64_t clock_id = 0;
  Time time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{clock_id}, time);
  }
};

// kInbound: first, and again when the receiver has every flow or learns the outcome.
struct InboundRecord {
  CoflowSpec spec;
  Outcome outcome;
  std::optional<Manifest> manifest;
  bool was_reported = false;  // The lead may have counted this receiver as synced.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, manifest, was_reported);
  }
};

// kInbound: a small flow with its payload, or the durable prefix of a blob. The last one counts.
struct FlowRecord {
  FlowId flow_id = 0;
  HostId sender = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t durable_size = 0;
  BootId sender_boot_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flow_id, sender, size, Fixed64{checksum}, durable_size, Fixed64{sender_boot_id});
    codec.Require(durable_size <= size);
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

// kTombstone: a receiver has freed the coflow. The payload is the flows' fingerprints.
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
  std::optional<Manifest> manifest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, flow_id, receiver, Fixed64{checksum}, was_stored, outcome, manifest);
  }
};

struct HostManifest {
  HostId host = 0;
  Manifest manifest;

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

// kLead: the last one counts. Its payload, if any, is the encoded list of HostManifest.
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

// kFlowList: the payload is the encoded list of ExpectedFlow of an unfinished bulk coflow.
struct FlowListRecord {
  template <typename Codec>
  void Serialize(Codec& /*codec*/) {}
};

// kWitness: the last one counts.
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

// kInbound: several small flows, as if each had a FlowRecord. The payload is their bytes, in order.
struct FlowBatchRecord {
  std::vector<FlowRecord> flows;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(flows);
  }
};

// The order is the disk format: append only.
using Record =
    std::variant<InboundRecord, FlowRecord, ReleaseRecord, TombstoneRecord, CopyRecord, LeadRecord,
                 FlowListRecord, WitnessRecord, RemovalRecord, FlowBatchRecord>;

}  // namespace coflow
