// Decides the status of the coflows that this host opened. The first decision wins.
//
// A decision is announced once it cannot be lost: `complete` after a local sync, and every status
// of a bulk coflow after a witness has synced it too. lead.cc has the decisions; lead_durability.cc
// has their storage and the recovery after a restart.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "core/context.h"
#include "core/peer/peers.h"

namespace coflow {

class Lead {
 public:
  Lead(Context& context, Transmitter& transmitter, Peers& peers)
      : context_(context), transmitter_(transmitter), peers_(peers) {}

  // `refusal`: why this host cannot take a new coflow.
  Result<> Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                const std::optional<Error>& refusal);
  void HandleReport(HostId peer, const ReportFrame& frame);
  void HandleWitnessReply(HostId peer, const WitnessReplyFrame& frame);
  void HandleRestart(HostId peer);
  // Lets the receiver's flow list share a datagram with this host's first Offer to it.
  void PrepareOffer(CoflowKey key, HostId receiver);

  void Restore(CoflowKey key, const LeadRecord& record, const PayloadRef& payload);
  void RestoreFlowList(CoflowKey key, const PayloadRef& payload);
  void FinishRestore();

  [[nodiscard]] bool HasFailed(CoflowKey key) const;
  [[nodiscard]] std::vector<ExpectedFlow> GetLateFlows(CoflowKey key) const;
  void Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }
  [[nodiscard]] size_t CountRunningCoflows() const;

 private:
  enum class Phase : uint8_t {
    kUnopened,    // A host has asked about the coflow before Open.
    kOpen,        // This incarnation decides.
    kRecovering,  // A bulk coflow from the log, until both witnesses have answered.
    kOrphaned,    // Only evidence can establish the outcome.
  };
  struct Coflow;
  // A receiver, or any host that has sent a Report.
  struct Participant {
    uint32_t first_flow = 0;
    uint32_t flow_count = 0;
    bool is_contacted = false;
    bool is_watching = false;
    bool is_ready = false;
    std::optional<Manifest> synced;
    std::optional<std::vector<FlowId>> late_flows;
    std::unique_ptr<Retry> retry;  // While a Verdict is unacknowledged.
  };
  struct WitnessLink {
    WitnessLink(Lead& lead, Coflow& coflow, const WitnessAnchor& witness_anchor);

    WitnessAnchor anchor;
    std::optional<WitnessReplyFrame> reply;
    Retry retry;
  };
  struct Coflow {
    Coflow(Lead& lead, const CoflowSpec& coflow_spec, CoflowKey coflow_key);

    const CoflowSpec spec;
    const CoflowKey key;
    Phase phase = Phase::kUnopened;
    std::optional<Time> deadline;
    uint32_t epoch = 1;  // Grows at each resumption.
    Outcome decided;
    Outcome durable;
    Outcome announced;
    Outcome resumed;  // What earlier incarnations may have announced.

    std::vector<ExpectedFlow> flows;  // Sorted by receiver, then id.
    uint64_t flows_checksum = 0;
    bool is_sole_sender = false;
    bool is_egress_ready = false;
    absl::btree_map<HostId, Participant> participants;
    uint32_t unready_count = 0;
    uint32_t unsynced_count = 0;
    std::vector<HostManifest> manifests;  // Sorted by host; set on success.
    std::list<WitnessLink> witnesses;
    Time recovery_time;  // Identifies the answers to this incarnation.
    bool is_logged = false;

    std::optional<DemotionCause> demotion_cause;
    std::optional<Time> open_time;
    std::optional<Time> decision_time;
    std::optional<Time> end_time;
    Timer timer;
  };

  // Whether the coflow resumes after a restart of the lead. A replica does not: its Send is
  // repeated.
  static bool IsResumable(const CoflowSpec& spec);
  Coflow* Find(CoflowKey key);
  Coflow* FindOrCreate(const CoflowSpec& spec);
  Result<> NormalizeFlows(const CoflowSpec& spec, std::vector<ExpectedFlow>& flows) const;
  void SetFlows(Coflow& coflow, std::vector<ExpectedFlow> flows) const;
  void MergeState(Coflow& coflow, HostId peer, Participant& participant, const HostState& state);
  // Takes every decision that the state and the time allow, and sets the timer for the next.
  void Decide(Coflow& coflow);
  void DecideStatus(Coflow& coflow);
  [[nodiscard]] Time GetCutoff(const Coflow& coflow) const;
  void Miss(Coflow& coflow, MissReason reason);
  void Announce(Coflow& coflow, const Outcome& outcome);
  void HandleTimeout(Coflow& coflow);
  void Retire(Coflow& coflow);

  void SendList(Coflow& coflow, HostId host, Participant& participant);
  void SendVerdict(const Coflow& coflow, HostId host, std::optional<Time> report_time,
                   Duration delay = {});
  void PushVerdict(Coflow& coflow, HostId host, Participant& participant);

  // Makes `decided` durable where it must be, then announces it.
  void Commit(Coflow& coflow);
  void Log(Coflow& coflow);
  void StartJournal(Coflow& coflow);
  void SendWitnessRequest(const Coflow& coflow, HostId host);
  void Resume(Coflow& coflow);
  void Orphan(Coflow& coflow);

  Context& context_;
  Transmitter& transmitter_;
  Peers& peers_;
  std::unordered_map<CoflowKey, Coflow> coflows_;
  absl::btree_map<CoflowKey, PayloadRef> restored_lists_;
};

}  // namespace coflow
