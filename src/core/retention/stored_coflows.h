// Everything that a node with a store does for stored coflows. It owns the classes of core/status
// and core/retention, routes frames, requests and log records to them, and passes on their events.
// docs/state-machines.md explains how they work together.
#pragma once

#include "core/replication/witness.h"
#include "core/retention/copy_handover.h"
#include "core/retention/copy_loss_reporter.h"
#include "core/retention/copy_mirror.h"
#include "core/retention/copy_receiver.h"
#include "core/retention/copy_returner.h"
#include "core/retention/inventory_loader.h"
#include "core/retention/legacy_copy_collector.h"
#include "core/retention/legacy_copy_reporter.h"
#include "core/retention/list_requests.h"
#include "core/retention/migration.h"
#include "core/retention/orphan_manager.h"
#include "core/retention/quarantine.h"
#include "core/retention/readers.h"
#include "core/retention/receiver.h"
#include "core/retention/release_adopter.h"
#include "core/retention/sender.h"
#include "core/retention/surplus_copy_collector.h"
#include "core/retention/unused_copy_collector.h"
#include "core/status/lead_fact_responder.h"
#include "core/status/stored_shedding.h"
#include "core/status/unrecorded_successes.h"
#include "core/status/watchers.h"

namespace coflow {

class StoredCoflows {
 public:
  // Replays `store`, and starts to catch up.
  StoredCoflows(Ports& ports, Store& store);

  void HandleFrame(HostId peer, const OfferFrame& frame) { receiver_.HandleOffer(peer, frame); }
  void HandleFrame(HostId peer, const GrantFrame& frame);
  void HandleFrame(HostId peer, const DataFrame& frame);
  void HandleFrame(HostId peer, const ReceiptFrame& frame);
  void HandleFrame(HostId peer, const WithdrawFrame& frame);
  void HandleFrame(HostId peer, const FlowListFrame& frame) { receiver_.HandleList(peer, frame); }
  void HandleFrame(HostId peer, const ReportFrame& frame) { lead_.HandleReport(peer, frame); }
  void HandleFrame(HostId peer, const StatusFrame& frame);
  void HandleFrame(HostId peer, const StatusAckFrame& frame) {
    announcer_.HandleAck(peer, frame);
    lead_.HandleAck(peer, frame);
  }
  void HandleFrame(HostId peer, const StatusProxyFrame& frame) {
    announcer_.HandleProxyFrame(peer, frame);
  }
  void HandleFrame(HostId peer, const LeadFactQueryFrame& frame) {
    const Holding* holding = inventory_.FindHolding(frame.key);
    AnswerLeadFactQuery(witness_, log_, transmitter_, peer, frame,
                        (holding != nullptr && holding->outcome.IsSuccess()) ||
                            copies_.FindSuccess(frame.key).IsSuccess());
  }
  void HandleFrame(HostId peer, const LeadFactFrame& frame) {
    outcome_search_.HandleResponse(peer, frame);
  }
  void HandleFrame(HostId peer, const OutcomeCheckFrame& frame);
  void HandleFrame(HostId peer, const CopyOfferFrame& frame);
  void HandleFrame(HostId peer, const CopyRequestFrame& frame);
  void HandleFrame(HostId peer, const CopyResultFrame& frame);
  void HandleFrame(HostId peer, const CopyLossFrame& frame);
  void HandleFrame(HostId peer, const CopyHandoverFrame& frame);
  void HandleFrame(HostId peer, const SurplusNoticeFrame& frame);
  void HandleFrame(HostId peer, const CopySearchFrame& frame) {
    frame.is_ack ? search_.HandleAck(peer, frame) : returner_.HandleSearch(peer, frame);
  }
  void HandleFrame(HostId peer, const LegacyCopiesFrame& frame);
  void HandleFrame(HostId peer, const HeldCopiesFrame& frame);
  void HandleFrame(HostId peer, const ObsoleteCopiesFrame& frame) {
    copies_.HandleObsoleteCopies(peer, frame);
    mirror_.CheckReceiver(peer);
  }
  void HandleFrame(HostId peer, const CopyTombstonesFrame& frame);
  void HandleFrame(HostId peer, const WitnessRequest auto& frame) {
    witness_.HandleFrame(peer, frame);
  }
  void HandleFrame(HostId peer, const WitnessResponse auto& frame) {
    if (frame.owner == services_.options.host) return facts_.HandleFrame(peer, frame);
    if (WitnessGroup* group = witness_.FindDeputyGroup(frame.owner))
      group->HandleFrame(peer, frame);
  }

  void HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request);
  void HandleDisconnect(ClientId client);
  void SubscribeToLimits(ClientId client, uint32_t uid) { shedder_.Subscribe(client, uid); }
  void HandleIncarnation(HostId peer, bool has_restarted);
  void HandleMembership();

  // The steps of Node::Poll. Those that return a value return true if they did anything.
  bool RunDurableCallbacks() { return log_.RunCallbacks(); }
  // Shows the changes of views and holdings to the classes that depend on them.
  bool PropagateChanges();
  bool AnswerClients();
  void PollStorage();
  void HandleIngressEvents();
  void HandleEgressEvents();

  // See Node.
  void InitializeHistory(InitializationCallback callback) {
    facts_.InitializeHistory(std::move(callback));
  }
  void RecoverHistory(bool assume_current, RecoveryCallback callback);
  [[nodiscard]] HistoryStatus GetHistoryStatus() const;

  void SetDraining(bool is_draining);
  [[nodiscard]] std::optional<Error> GetDrainError() const { return witness_.GetDrainError(); }
  void ConfirmPeers();
  void PrepareShutdown();
  void AddGauges(NodeMetrics& metrics) const;
  [[nodiscard]] OrphanManager& GetOrphans() { return orphans_; }
  [[nodiscard]] bool HasCopy(const CopyId& id) { return copies_.FindIntegrity(id).has_value(); }
  [[nodiscard]] std::optional<Error> GetFencingError() const { return facts_.GetFencingError(); }

 private:
  void ReplayLog();
  // See StatusAckFrame::known_outcome.
  Outcome FindLaterOutcome(const StatusFrame& frame);
  // See StatusFrame::nonce.
  void EchoNonce(HostId peer, const StatusFrame& frame);
  // `table` has the facts of frame.absent_receiver.
  void AnswerForAbsentReceiver(HostId peer, OutcomeCheckFrame frame, const FactTable& table);
  void HandleMerge(bool is_first);
  void HandleCaughtUp();
  void LoadHoldings();
  [[nodiscard]] NodeMetrics GetGauges() const;
  // Adds the evidence for `response.keys`, and sends it.
  void SendVerdicts(HostId holder, const HeldCopiesFrame& heartbeat, ObsoleteCopiesFrame response);
  void AnswerHeartbeatsIfDrained();
  void HandleCopyResult(HostId destination, HostId receiver, const CopyResultFrame& frame);
  // A check of a received flow or a copy has failed for the first time.
  void HandleDamage(const CopyId& id);
  void HandleVerdict(const CopyId& id, Integrity integrity);
  // Whether this host may lack flows, and cannot fetch or store them.
  [[nodiscard]] bool NeedsMirror() const;
  // Whether this host, as a receiver, needs no copy of any flow of the coflow.
  [[nodiscard]] bool AreCopiesObsolete(CoflowKey key) const;
  // The same, or the coflow still runs and its manifest has no unreleased entry of `attempt`.
  [[nodiscard]] bool IsCopyUnused(CoflowKey key, const Attempt& attempt) const;

  Result<> Authorize(const CoflowSpec& spec, uint32_t uid) const;
  ViewRef GetView(const CoflowSpec& spec);
  void HandleOpen(RequestHandle handle, OpenRequest request);
  Result<> HandleSend(RequestHandle handle, SendRequest request);
  [[nodiscard]] std::vector<KeyedOutcome> ListOutcomes(const HeldCopiesFrame& frame) const;
  PayloadRef FindReceivedPayload(CoflowKey key, const Attempt& attempt);
  [[nodiscard]] std::optional<ReportList> ListCoflows(const ListRequest& request,
                                                      uint32_t uid) const;

  // Each class depends only on those above it.
  NodeServices& services_;
  const Time start_time_ = services_.now;
  QueryMonitor& queries_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter log_;
  UnrecordedSuccesses successes_{services_, transmitter_};
  Witness witness_;
  FactLog facts_;
  Timing timing_;
  StatusAnnouncer announcer_;
  Lead lead_;
  Follower follower_;
  Watchers watchers_;
  StoredShedder shedder_;

  CopyPlacement placement_{services_, facts_.GetWitnessGroup()};
  PeerMonitor holder_monitor_;
  Inventory inventory_;
  InventoryLoader loader_;
  DirectoryOwnerCheck owner_check_{services_, inventory_};
  QuarantineLifter quarantine_lifter_{services_, facts_, inventory_};
  ReleaseAdopter release_adopter_{services_, inventory_};
  Migration migration_;
  PeerMonitor receiver_monitor_;
  OrphanTable orphan_table_{services_, log_,
                            [this](OrphanTable::Id id) { return orphans_.EraseSlice(id); }};
  CopyStore copies_;
  LegacyCopyReporter legacy_reporter_;
  LegacyCopyCollector legacy_collector_;
  CopyLossReporter loss_reporter_;
  OrphanManager orphans_{services_, log_,    orphan_table_, inventory_,
                         loader_,   copies_, loss_reporter_};
  Scrubber scrubber_;
  CopySearch search_;
  OutcomeSearch outcome_search_;
  Readers readers_;
  ReceiptSender receipts_;
  SinkPool sinks_;
  CopySender copy_sender_;
  CopyReceiver copy_receiver_;
  CopyMirror mirror_;
  CopyReturner returner_;
  CopyHandover handover_;
  UnusedCopyCollector unused_copy_collector_{services_, transmitter_,      peers_,
                                             follower_, receiver_monitor_, copies_};
  SurplusCopyCollector surplus_collector_{services_, transmitter_, peers_, receiver_monitor_,
                                          copies_};
  Repairer repairer_;
  Sender sender_;
  Receiver receiver_;
  absl::btree_set<CopyId> flows_without_blobs_;  // From the replay until the holdings are loaded.
  std::map<HostId, HeldCopiesFrame> last_heartbeats_;  // Of each holder.
  size_t pending_response_count_ = 0;                  // Of AnswerHeartbeatsIfDrained.
  ListRequests list_requests_{services_, facts_,
                              std::bind_front(&StoredCoflows::ListCoflows, this)};
};

}  // namespace coflow
