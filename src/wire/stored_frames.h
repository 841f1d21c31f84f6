// The frames of stored coflows. docs/state-machines.md describes the exchanges.
#pragma once

#include "wire/facts.h"
#include "wire/key.h"
#include "wire/receiver_state.h"
#include "wire/transfer_frames.h"

namespace coflow {

inline constexpr size_t kMaxFlowsPerFrame = 32;

// Sender to receiver: announces an attempt, with its first bytes. Repeated, it requests a Receipt.
struct OfferFrame {
  CoflowKey key = 0;
  Attempt attempt;
  uint64_t unscheduled_size = 0;   // The prefix that is sent without a grant.
  std::optional<CoflowSpec> spec;  // Only when repeated, since the receiver may not know the key.
  // The sender has synced its copy of the attempt. Otherwise a CopyResultFrame says so later.
  bool is_copied = false;
  Bytes payload;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, attempt, unscheduled_size, spec, is_copied);
    SerializeTail(codec, payload);
    codec.Require(unscheduled_size <= attempt.size && payload.size() <= unscheduled_size &&
                  (!spec || (ValidateSpec(*spec) && ComputeKey(*spec) == key)));
  }
};

enum class AttemptResult : uint8_t {
  kPending,  // The receiver knows of the attempt, and grants its bytes in their turn.
  kStored,   // The receiver has the bytes.
  kStandby,  // The receiver uses another sender of the flow. This one may yet take over.
  // The others are final.
  kAccepted,  // The coflow has succeeded with this attempt in the manifest.
  kConflict,  // It has succeeded with another attempt.
  kUnlisted,  // Open did not list the flow for this receiver.
  kMoved,     // The job gave this receiver's flows to another.
  kNoStore,   // The receiver has no data directory.
  kCorrupt,   // The bytes repeatedly failed the checksum.
};

// Receiver to sender, or to another holder of a copy: the state of one attempt.
struct ReceiptFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  uint64_t checksum = 0;
  AttemptResult result = AttemptResult::kPending;
  bool is_released = false;  // The receiver will never need a copy of the attempt.
  Outcome outcome;
  std::optional<Duration> time_left;  // From the lead, it shows the sender the lead's clock.
  uint64_t log_sequence = 0;  // Of a LogPosition; only for an accepted attempt that needs its copy.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id, Fixed64{checksum}, result, is_released, outcome, time_left);
    if (Codec::kIsDecoder || log_sequence != 0) SerializeTrailingFields(codec, log_sequence);
    codec.Require(result <= AttemptResult::kCorrupt);
  }
};

// The response to a grant of bytes that this host does not have.
struct WithdrawFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id);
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

// Lead to receiver: part of the receiver's list of flows.
struct FlowListFrame {
  CoflowSpec spec;
  // The low bits of the receiver's boot id. The lead counts no manifest of an earlier incarnation,
  // so this one may store any attempts.
  uint32_t incarnation = 0;
  Outcome outcome;
  Duration time_left{};
  uint32_t flow_count = 0;
  uint32_t first_index = 0;
  bool is_sent_by_lead = false;  // The lead is the coflow's only sender.
  std::vector<ListedFlow> flows;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, incarnation, outcome, time_left, flow_count, first_index, is_sent_by_lead, flows);
    codec.Require(ValidateSpec(spec).has_value() && flow_count <= spec.flow_count &&
                  !flows.empty() && first_index + flows.size() <= flow_count);
  }
};

// What a host tells the lead about its part of a coflow.
struct HostState {
  bool is_watching = false;
  bool is_ingress_ready = false;  // The port agrees to admission.
  bool is_egress_ready = false;
  bool can_echo_nonce = false;         // See StatusFrame::nonce. Release 0.5.0 cannot.
  std::optional<uint32_t> list_index;  // The host needs its flow list from this position.
  // The number of flows in the host's manifest, once they are durable and that is committed.
  uint32_t synced_flow_count = 0;
  // How often the host has withdrawn that number, because it found a flow missing. Of two Reports,
  // the one with the higher count is the later.
  uint32_t revocation_count = 0;
  std::optional<DemotionCause> proposal;
  MissReason failure = MissReason::kNone;
  // After a miss: the flows that had not arrived, sorted, if they fit in a frame.
  std::optional<std::vector<FlowId>> late_flows;
  std::optional<FlowStage> late_stage;  // After a miss; see LateReceiver.
  uint32_t assigned_flow_count = 0;     // See ReceiverFact. ReportFrame encodes it.
  // ReportFrame also encodes these three.
  uint64_t manifest_sum = 0;  // Of the synced manifest; for a short coflow, only with `nonce`.
  uint64_t nonce = 0;         // The host has committed its manifest since it got this value.
  // How often this incarnation has lost or regained its quorum. While it is odd, it cannot commit.
  uint32_t stall_count = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    SerializeFlags(codec, is_watching, is_ingress_ready, is_egress_ready, can_echo_nonce);
    codec(list_index, synced_flow_count, proposal, failure, late_flows, late_stage);
    if (proposal) codec(proposal->bottleneck);
    codec(revocation_count);
    codec.Require(failure <= MissReason::kRefused &&
                  (!proposal || proposal->bottleneck <= Bottleneck::kHandler));
  }
};

// Any host to the lead.
struct ReportFrame {
  // Requests a StatusFrame.
  struct Query {
    CoflowSpec spec;
    Time time;

    template <typename Codec>
    void Serialize(Codec& codec) {
      codec(spec, time);
    }
  };

  CoflowKey key = 0;
  HostState state;
  std::optional<Query> query;
  Outcome outcome;  // With a query: what the lead has announced, for a later incarnation to relay.
  bool has_late_offer = false;  // After a miss: an absent flow has been offered.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, state, query);
    if (query) SerializeTrailingFields(codec, outcome);
    SerializeTrailingFields(codec, has_late_offer);
    const bool has_stalls = Codec::kIsDecoder || state.stall_count != 0;
    const bool has_nonce = has_stalls || state.nonce != 0;
    const bool has_sum = has_nonce || state.manifest_sum != 0;
    if (has_sum || state.assigned_flow_count > 0)
      SerializeTrailingFields(codec, state.assigned_flow_count);
    if (has_sum) SerializeTrailingFields(codec, Fixed64{state.manifest_sum});
    if (has_nonce) SerializeTrailingFields(codec, Fixed64{state.nonce});
    if (has_stalls) SerializeTrailingFields(codec, state.stall_count);
    codec.Require(!query || (ValidateSpec(query->spec) && ComputeKey(query->spec) == key));
  }
};

// Carries a status from the lead to any participant, and from a receiver to its senders. Only the
// lead sets the optional fields.
struct StatusFrame {
  CoflowKey key = 0;
  Outcome outcome;
  bool needs_ack = false;  // The frame is repeated until a StatusAckFrame covers it.
  std::optional<Duration> time_left;
  std::optional<Duration> time_since_end;
  std::optional<Time> query_time;      // Of the last query that the lead has from the destination.
  std::optional<uint32_t> flow_count;  // The flows that the destination receives.
  std::optional<HostId> unreachable_receiver;  // It is silent, or cannot commit.
  // The lead has no clock with the deadline, so `time_left` is only a substitute.
  bool is_deadline_lost = false;
  uint64_t manifest_sum = 0;  // With a success: see AcceptedManifest.
  // Another daemon with the destination's id may have had the list. The destination's manifest
  // counts once it has committed that again, which a replaced daemon cannot, and echoed this value.
  uint64_t nonce = 0;
  std::vector<HostId> other_unreachable_receivers;  // With higher ids, in ascending order.
  // The sum of HashListedFlow over the flows that the list names the destination as the sender of.
  uint64_t listed_flow_sum = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome, needs_ack, time_left, time_since_end, query_time, flow_count,
          unreachable_receiver);
    const bool has_flow_sum = Codec::kIsDecoder || listed_flow_sum != 0;
    const bool has_receivers = has_flow_sum || !other_unreachable_receivers.empty();
    const bool has_nonce = has_receivers || nonce != 0;
    const bool has_sum = has_nonce || manifest_sum != 0;
    if (has_sum || is_deadline_lost) SerializeTrailingFields(codec, is_deadline_lost);
    if (has_sum) SerializeTrailingFields(codec, Fixed64{manifest_sum});
    if (has_nonce) SerializeTrailingFields(codec, Fixed64{nonce});
    if (has_receivers) SerializeTrailingFields(codec, other_unreachable_receivers);
    if (has_flow_sum) SerializeTrailingFields(codec, Fixed64{listed_flow_sum});
  }
};

// Asks the destination to announce a demotion to `host`, which has not acknowledged it. Repeated
// every few seconds, and echoed with `is_ack`. See StatusAnnouncer.
struct StatusProxyFrame {
  CoflowKey key = 0;
  Outcome outcome;
  HostId host = 0;
  bool is_ack = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome, host, is_ack);
  }
};

// Echoes a StatusFrame. A receiver acknowledges a success only once it has committed it.
struct StatusAckFrame {
  CoflowKey key = 0;
  Outcome outcome;
  std::optional<uint32_t> flow_count;
  // For a lead that sent no time_left: what the receiver knows beyond `outcome`.
  Outcome known_outcome;
  // `outcome` moves this host's flows, and it has committed that. Release 0.5.0 and a node without
  // a store acknowledge a move without a commit.
  bool is_move_committed = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome, flow_count);
    if (Codec::kIsDecoder || known_outcome != Outcome{} || is_move_committed)
      SerializeTrailingFields(codec, known_outcome);
    if (Codec::kIsDecoder || is_move_committed) SerializeTrailingFields(codec, is_move_committed);
  }
};

// Receiver to the witnesses of a silent lead, and to hosts that may have heard of its success:
// requests a LeadFactFrame.
struct LeadFactQueryFrame {
  HostId lead = kUnknownHost;
  CoflowKey key = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(lead, Fixed64{key});
  }
};

// What the source's replica has of the coflow's LeadFact. Without that fact, `version` is zero. A
// success is durable there.
struct LeadFactFrame {
  HostId lead = kUnknownHost;
  CoflowKey key = 0;
  WitnessSet witnesses;
  FactVersion watermark;  // See FactTable::GetWatermark.
  FactVersion version;
  Outcome outcome;            // With the moves.
  bool is_from_lead = false;  // The source has synced this version in a session of the lead.
  uint32_t flow_count = 0;    // See GetTargetFlowCount.
  uint64_t manifest_sum = 0;  // See AcceptedManifest.
  // As a receiver or a holder, the source has recorded a success, which is thus committed.
  bool is_success_announced = false;
  std::vector<HostId> receivers;  // With a success in `outcome`: some of the coflow's other ones.

  static constexpr size_t kMaxReceiverCount = 8;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(lead, Fixed64{key}, witnesses, watermark, version, outcome, is_from_lead, flow_count);
    const bool has_suffix = Codec::kIsDecoder || is_success_announced || !receivers.empty();
    if (has_suffix || manifest_sum != 0) SerializeTrailingFields(codec, Fixed64{manifest_sum});
    if (has_suffix) SerializeTrailingFields(codec, is_success_announced, receivers);
    codec.Require(receivers.size() <= kMaxReceiverCount);
  }
};

// Witness of a lead that has left the cluster, to a receiver of one of its successes. Repeated
// until it is echoed with `is_ack`, which means that the receiver will not ask for that success.
struct OutcomeCheckFrame {
  HostId lead = kUnknownHost;
  CoflowKey key = 0;
  bool is_ack = false;
  // Set if it is instead the receiver that has left. The lead then asks, and its deputy responds.
  std::optional<HostId> absent_receiver;
  // Set if the coflow still runs. The deputy then responds only if that receiver has released it,
  // with the number of flows in its sealed manifest, or 0 if that cannot count.
  std::optional<uint32_t> released_flow_count;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(lead, Fixed64{key}, is_ack);
    SerializeTrailingFields(codec, absent_receiver);
    SerializeTrailingFields(codec, released_flow_count);
  }
};

// Asks the destination to keep a durable copy of an attempt. Unless it has one, it grants the bytes
// under the key that GetTransferKey returns. Repeated until a CopyResultFrame arrives.
struct CopyOfferFrame {
  CoflowSpec spec;
  HostId receiver = kUnknownHost;  // Of the flow. It is the source or the destination of the copy.
  Attempt attempt;
  // Present if the coflow's completion waits for the copy. Otherwise it gets leftover bandwidth.
  std::optional<Duration> time_left;
  bool has_alternative = false;  // Another host could keep the copy, so a draining one refuses.
  // The copy replaces one that is handed over, so a draining destination refuses even if it has it.
  bool is_handover = false;
  // From another holder: the state of the receiver on which that host's copy relies, if any.
  std::optional<ReceiverState> receiver_state;

  static CoflowKey GetTransferKey(CoflowKey key, bool has_deadline) {
    return ~key ^ static_cast<CoflowKey>(has_deadline);
  }
  [[nodiscard]] CoflowKey GetTransferKey() const {
    return GetTransferKey(ComputeKey(spec), time_left.has_value());
  }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, receiver, attempt, time_left);
    SerializeFlags(codec, has_alternative, is_handover);
    if (Codec::kIsDecoder || receiver_state) SerializeTrailingFields(codec, receiver_state);
    codec.Require(ValidateSpec(spec).has_value());
  }
};

// Receiver to holder: requests a CopyOfferFrame for an attempt that the receiver has lost.
struct CopyRequestFrame {
  CoflowSpec spec;
  Attempt attempt;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, attempt);
    codec.Require(ValidateSpec(spec).has_value());
  }
};

enum class CopyResult : uint8_t {
  kStored,   // This host has synced the copy, or no longer needs it.
  kRefused,  // It cannot store the copy now.
  kCorrupt,  // The source's bytes are unreadable, or fail the checksum.
  kAbsent,   // The response to a CopyRequestFrame from a host without the copy.
};

struct CopyResultFrame {
  CoflowKey key = 0;
  Attempt attempt;
  CopyResult result = CopyResult::kStored;
  // Of the offer. After a move, two hosts can exchange copies of one attempt for two receivers.
  std::optional<HostId> receiver;
  bool is_over_quota = false;  // The cause of kRefused.

  [[nodiscard]] bool IsForReceiver(HostId host) const { return receiver.value_or(host) == host; }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, attempt, result);
    SerializeTrailingFields(codec, receiver);
    if (Codec::kIsDecoder || is_over_quota) SerializeTrailingFields(codec, is_over_quota);
    codec.Require(result <= CopyResult::kAbsent);
  }
};

// Holder to receiver, or to another holder: the source has found a copy damaged, so
// the destination offers their shared flows again. Repeated until it is echoed with `is_ack`.
struct CopyLossFrame {
  uint64_t loss_count = 0;  // In this incarnation of the holder.
  bool is_ack = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(loss_count, is_ack);
  }
};

// Holder to receiver: requests that another host keep this copy. Repeated until it is
// echoed with `is_ack`, which lets the holder erase the copy unless it was renewed after `time`.
struct CopyHandoverFrame {
  CoflowKey key = 0;
  Attempt attempt;
  Time time;
  bool is_ack = false;
  bool has_evidence =
      false;  // With `is_ack`: the receiver's record shows that, not the lack of one.
  // The holder does not drain, but is in the receiver's rack. Only a host in another rack will do.
  bool is_relocation = false;
  // The holder only asks, once, whether its copy is surplus. It is if the echo has `has_evidence`.
  bool is_surplus_query = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, attempt, time, is_ack);
    const bool has_suffix = Codec::kIsDecoder || is_relocation || is_surplus_query;
    if (has_suffix || has_evidence) SerializeTrailingFields(codec, has_evidence);
    if (has_suffix) SerializeTrailingFields(codec, is_relocation);
    if (Codec::kIsDecoder || is_surplus_query) SerializeTrailingFields(codec, is_surplus_query);
  }
};

// Receiver to holder, in response to each heartbeat until it is echoed with `is_ack`: some copies
// of that host may have become surplus.
struct SurplusNoticeFrame {
  uint64_t notice_count = 0;
  bool is_ack = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(notice_count, is_ack);
  }
};

// Receiver to any host: requests a CopyOfferFrame for every copy that the destination holds for the
// source. Repeated until it is echoed with `is_ack`, which follows the results of those offers.
struct CopySearchFrame {
  uint64_t search_id = 0;
  bool is_ack = false;
  uint64_t membership_digest = 0;  // With `is_ack`: see ComputeMembershipDigest. 0.6.0 sends none.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{search_id}, is_ack);
    if (Codec::kIsDecoder || membership_digest != 0)
      SerializeTrailingFields(codec, membership_digest);
  }
};

// Holder to receiver: some copies from releases up to 0.3.0, whose records may be all that is left
// of the coflow's success and manifest. Repeated until it is echoed with `is_ack`.
struct LegacyCopiesFrame {
  CoflowSpec spec;
  Outcome outcome;
  std::optional<ManifestDigest> digest;
  std::vector<Attempt> attempts;  // None in the echo.
  bool is_ack = false;
  // Only in a response to a CopyOffer: `attempts` were sent to this host.
  std::optional<HostId> other_receiver;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, outcome, digest, attempts, is_ack, other_receiver);
    codec.Require(ValidateSpec(spec).has_value() && (outcome.IsSuccess() || other_receiver));
  }
};

struct KeyedOutcome {
  CoflowKey key = 0;
  Outcome outcome;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, outcome);
  }
};

// The part of a heartbeat or its response from which a holder decides whether it may erase copies.
struct ErasureEvidence {
  std::vector<LogPosition> positions;  // In a heartbeat: the holder's, of earlier incarnations.
  // The others are set in a response.
  uint64_t continuity_id = 0;   // See PongFrame.
  bool is_rolled_back = false;  // The receiver's log lacks one of those positions.
  uint64_t log_sequence = 0;    // Of the current LogPosition, or 0.
  uint64_t release_mask = 0;    // A bit for each key whose release by a job is recorded.
  uint64_t orphan_mask = 0;  // A bit for each key of which the receiver may have lost a manifest.

  bool operator==(const ErasureEvidence&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(positions, Fixed64{continuity_id}, is_rolled_back, log_sequence, release_mask,
          orphan_mask);
    codec.Require(positions.size() <= kMaxLogPositionCount);
  }
};

// Holder to receiver: a heartbeat, with some of the coflows of which the holder has idle copies.
struct HeldCopiesFrame {
  Time time;
  std::vector<CoflowKey> keys;
  // In a response: the receiver cannot store or repair its flows, so the holder must mirror them.
  // A heartbeat repeats the value of the last response, and then always gets one.
  bool needs_mirror = false;
  // In a heartbeat: a bit for each of `keys` whose final outcome the holder lacks for its listings.
  uint64_t unknown_outcome_mask = 0;
  std::vector<KeyedOutcome> outcomes;  // In a response: some of those outcomes.
  // In a response: a bit for each of `keys` whose release the witnesses have not synced.
  uint64_t pending_release_mask = 0;
  ErasureEvidence evidence;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(time, keys);
    SerializeTrailingFields(codec, needs_mirror);
    SerializeTrailingFields(codec, unknown_outcome_mask, outcomes);
    const bool has_evidence = Codec::kIsDecoder || evidence != ErasureEvidence{};
    if (has_evidence || pending_release_mask != 0)
      SerializeTrailingFields(codec, pending_release_mask);
    if (has_evidence) SerializeTrailingFields(codec, evidence);
  }
};

// The response: those coflows whose copies the receiver does not need.
struct ObsoleteCopiesFrame : HeldCopiesFrame {};

// Holder to receiver: some coflows whose copies the holder has freed for a pending release. Each
// is repeated until a response with `is_ack` names it.
struct CopyTombstonesFrame {
  std::vector<CoflowKey> keys;
  bool is_ack = false;
  // Set if a draining holder instead asks the destination to keep the tombstones for this receiver.
  std::optional<HostId> receiver;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(keys, is_ack);
    if (Codec::kIsDecoder || receiver) SerializeTrailingFields(codec, receiver);
  }
};

}  // namespace coflow
