// The plaintext of a datagram is a sequence of frames: a type byte (the index in Frame), then the
// fields. Offer and Data end the datagram with their payload. Every frame is idempotent and fits
// the smallest path MTU. docs/wire-format.md describes the exchanges.
#pragma once

#include <variant>

#include "wire/gather_frames.h"
#include "wire/outcome.h"
#include "wire/peer_frames.h"
#include "wire/port_frames.h"
#include "wire/transfer_frames.h"

namespace coflow {

inline constexpr size_t kMaxFlowsPerFrame = 32;

// What a sender repeats for a receiver that may not know the coflow.
struct OfferDetail {
  CoflowSpec spec;
  Outcome outcome;
  std::optional<Manifest> manifest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, manifest);
    codec.Require(ValidateSpec(spec).has_value());
  }
};

// Sender to receiver: announces a flow, with its first bytes. Repeated, it asks for a Receipt.
struct OfferFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t unscheduled_size = 0;  // The prefix that is sent without a grant.
  bool is_demoted = false;
  bool is_poll = false;     // The offer was acknowledged before.
  bool was_stored = false;  // A receiver has confirmed that it stored this attempt.
  // The sender has known only one incarnation of the receiver since it got the flow, so no earlier
  // one can have accepted it from this sender.
  bool is_fresh = false;
  std::optional<OfferDetail> detail;
  Bytes payload;

  template <typename Codec>
  void Serialize(Codec& codec) {
    bool has_detail = detail.has_value();
    SerializeFlags(codec, is_demoted, is_poll, was_stored, has_detail, is_fresh);
    codec(Fixed64{key}, flow_id, size, Fixed64{checksum}, unscheduled_size);
    if (has_detail) codec(detail ? *detail : detail.emplace());
    SerializeTail(codec, payload);
    codec.Require(size <= kMaxFlowBytes && unscheduled_size <= size &&
                  payload.size() <= unscheduled_size &&
                  (!detail || ComputeKey(detail->spec) == key));
  }
};

enum class FlowVerdict : uint8_t {
  kAccepted,
  kStored,
  kConfirmed,   // Stored, and part of a successful coflow.
  kUnoffered,   // The receiver needs a new Offer.
  kConflict,    // Another attempt was accepted.
  kUnexpected,  // Open did not list the flow for this receiver.
  kCorrupt,     // The bytes repeatedly failed the checksum.
};

// Receiver to sender: the state of one attempt.
struct ReceiptFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  uint64_t checksum = 0;
  FlowVerdict verdict = FlowVerdict::kAccepted;
  bool is_released = false;
  Outcome outcome;
  Duration time_left{};
  std::optional<Manifest> manifest;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id, Fixed64{checksum}, verdict, is_released, outcome, time_left,
          manifest);
    codec.Require(verdict <= FlowVerdict::kCorrupt);
  }
};

// Sender to receiver: the sender does not have the granted flow.
struct WithdrawFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id);
  }
};

// Receiver to sender, repeated until the same frame returns with is_acknowledgement.
struct DemoteFrame {
  CoflowKey key = 0;
  bool is_acknowledgement = false;
  // The priority is low without a demotion: the lead is gone, or the coflow has completed.
  bool is_orphaned = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key});
    SerializeFlags(codec, is_acknowledgement, is_orphaned);
  }
};

struct ListedFlow {
  FlowId id = 0;
  HostId sender = kUnknownHost;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(id, sender);
  }
};

// Lead to receiver: part of the receiver's flow list, sorted by id.
struct ExpectFrame {
  CoflowSpec spec;
  Outcome outcome;
  std::optional<Duration> time_left;
  uint32_t flow_count = 0;
  uint32_t first_index = 0;
  bool is_sent_by_lead = false;  // The lead is the coflow's only sender.
  std::vector<ListedFlow> flows;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, time_left, flow_count, first_index, is_sent_by_lead, flows);
    codec.Require(ValidateSpec(spec).has_value() && flow_count <= spec.max_fan_in &&
                  first_index + flows.size() <= flow_count);
  }
};

// What a host tells the lead about its part of a coflow.
struct HostState {
  bool is_watching = false;
  bool needs_list = false;
  bool is_ingress_ready = false;  // The port agrees to admission.
  bool is_egress_ready = false;
  std::optional<Manifest> synced;  // Every listed flow is verified and durable.
  std::optional<DemotionCause> proposal;
  MissReason failure = MissReason::kNone;
  // After a miss: the flows that had not arrived, if they fit in a frame.
  std::optional<std::vector<FlowId>> late_flows;

  template <typename Codec>
  void Serialize(Codec& codec) {
    SerializeFlags(codec, is_watching, needs_list, is_ingress_ready, is_egress_ready);
    codec(synced, proposal, failure, late_flows);
    codec.Require(failure <= MissReason::kRefused);
  }
};

// Any host to the lead. `outcome` acknowledges a Verdict, and is evidence for a restarted lead.
struct ReportFrame {
  CoflowKey key = 0;
  Outcome outcome;
  HostState state;
  // Present when the host asks for a Verdict.
  std::optional<CoflowSpec> spec;
  std::optional<Time> sent_time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome, state, spec, sent_time);
    codec.Require(!spec || (ValidateSpec(*spec).has_value() && ComputeKey(*spec) == key));
  }
};

// Lead to any host: an answer to the Report sent at `report_time`, or else a change, which is
// repeated until a Report acknowledges it.
struct VerdictFrame {
  CoflowKey key = 0;
  Outcome outcome;
  std::optional<Duration> time_left;
  std::optional<Time> report_time;
  std::optional<Manifest> manifest;  // With a successful outcome: this host's.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome, time_left, report_time, manifest);
  }
};

// The lead of a bulk coflow to a witness: stores `outcome`, or with epoch 0 only reads.
struct WitnessRequestFrame {
  CoflowKey key = 0;
  uint32_t epoch = 0;
  Outcome outcome;
  Duration retention{};
  Time sent_time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, epoch, outcome, retention, sent_time);
  }
};

// What the witness has on disk, and its clock.
struct WitnessReplyFrame {
  CoflowKey key = 0;
  uint32_t epoch = 0;
  Outcome outcome;
  Time request_time;
  uint64_t clock_id = 0;
  Time witness_time;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, epoch, outcome, request_time, Fixed64{clock_id}, witness_time);
  }
};

// Restarted receiver to sender: was this flow, which incarnation `sender_boot_id` offered,
// released? The same frame returns with is_released if the sender can prove it; otherwise nothing
// does.
struct ReleaseCheckFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  BootId sender_boot_id = 0;
  bool is_released = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id, Fixed64{sender_boot_id}, is_released);
  }
};

// The order is the wire format: append only.
using Frame = std::variant<PingFrame, PongFrame, QueueProbeFrame, OfferFrame, DataFrame, GrantFrame,
                           RequestFrame, ReplyFrame, CallProgressFrame, GatherStatusFrame,
                           GatherProposalFrame, ReceiptFrame, WithdrawFrame, DemoteFrame,
                           ExpectFrame, ReportFrame, VerdictFrame, WitnessRequestFrame,
                           WitnessReplyFrame, ReleaseCheckFrame>;

}  // namespace coflow
