// The other end of CopySender. It stores a flow of this host in the inventory, but only the attempt
// that the manifest lists; it stores a flow of another host in the copy store.
#pragma once

#include "core/retention/copy_store.h"
#include "core/retention/flow_sink.h"
#include "core/retention/inventory.h"
#include "core/retention/scrubber.h"

namespace coflow {

enum class DrainState : uint8_t {
  kNone,
  kRunning,   // This host takes a copy only if no other does. That copy then prolongs the drain.
  kFinished,  // It can be removed at any time, so it takes none.
};

class CopyReceiver {
 public:
  // `on_recovered` runs when a missing flow is stored again, and `on_mirrored` when a copy has
  // come from another host than its receiver.
  CopyReceiver(Ports& ports, LogWriter& log, SinkPool& sinks, CopyStore& copies,
               Inventory& inventory, Scrubber& scrubber,
               std::function<void(CoflowKey, FlowId)> on_recovered,
               std::function<void(HostId receiver)> on_mirrored)
      : ports_(ports),
        log_(log),
        sinks_(sinks),
        copies_(copies),
        inventory_(inventory),
        scrubber_(scrubber),
        on_recovered_(std::move(on_recovered)),
        on_mirrored_(std::move(on_mirrored)) {}

  // `is_copying`: a Send on this host is writing the copy, and reports it.
  void HandleOffer(HostId peer, CoflowKey key, const CopyOfferFrame& offer, bool is_copying,
                   DrainState drain_state);
  void HandleData(HostId peer, const DataFrame& frame);
  void HandleWithdraw(HostId peer, const WithdrawFrame& frame);
  // Call after any change of the holding.
  void HandleChange(const Holding& holding);
  // Call after each Poll of the ingress port.
  void HandlePortEvents() { proposals_.clear(); }

  // Without those that only keep a prefix for their source.
  [[nodiscard]] size_t GetTransferCount() const {
    return std::ranges::count_if(inbound_copies_, [](const auto& entry) {
      return entry.second.sink->GetState() != InboundTransferState::kDetached;
    });
  }
  // The flows of this host that are stored again, and not yet durable.
  [[nodiscard]] size_t GetUnsyncedFlowCount() const { return unsynced_flow_count_; }

 private:
  using Id = std::pair<CoflowKey, FlowId>;  // The key has its lowest bit set, as in CopySender.

  class Sink final : public FlowSink {
   public:
    Sink(CopyReceiver& owner, InboundGroup& inbound_group, CoflowKey coflow_key,
         const CopyOfferFrame& copy_offer, Group store_group);

    const CoflowKey key;
    const CopyOfferFrame offer;
    const Group group;
    HostId source = kUnknownHost;
    BootId source_boot_id = 0;
    Time resume_expiry = Time::min();  // Until then, a restart of the source keeps the prefix.
    bool is_verified = false;
    bool is_in_place_repair = false;  // It overwrites a damaged blob of the same attempt.
    Timer idle_timer;                 // Set until the copy is verified.

   private:
    void HandleVerified(PayloadRef payload) override {
      owner_.StoreCopy(*this, std::move(payload));
    }
    void HandleCorruption() override { owner_.FinishCopy(*this, CopyResult::kCorrupt); }
    void HandleBlobSync() override;
    void HandleProgress(uint64_t durable_size) override;

    CopyReceiver& owner_;
  };
  struct Copy {
    std::shared_ptr<InboundGroup> group;
    std::unique_ptr<Sink> sink;
  };

  [[nodiscard]] bool IsOwnFlow(const CopyOfferFrame& offer) const {
    return offer.receiver == ports_.GetServices().options.host;
  }
  void StartSink(Sink& sink, HostId source);
  void HandleIdleTimeout(Sink& sink);
  Sink* FindSink(CoflowKey key, FlowId flow_id);
  // The flow of the manifest, if it is `attempt` and this host lacks its bytes.
  [[nodiscard]] const ManifestFlow* FindMissingFlow(CoflowKey key, const Attempt& attempt) const;
  void ScheduleBlobCheck(const Sink& sink, Time check_time);
  void StoreCopy(Sink& sink, PayloadRef payload);
  void HandleSync(const CopyId& id, Group group);
  // Destroys the sink, and sends `result` if there is one.
  void FinishCopy(Sink& sink, std::optional<CopyResult> result);

  Ports& ports_;
  LogWriter& log_;
  SinkPool& sinks_;
  CopyStore& copies_;
  Inventory& inventory_;
  Scrubber& scrubber_;
  std::function<void(CoflowKey, FlowId)> on_recovered_;
  std::function<void(HostId)> on_mirrored_;
  std::vector<Proposal> proposals_;
  std::map<CoflowKey, std::shared_ptr<InboundGroup>> groups_;  // By the transfer's key.
  std::map<Id, Copy> inbound_copies_;
  uint64_t inbound_bytes_ = 0;  // The total size of `inbound_copies_`.
  size_t unsynced_flow_count_ = 0;
};

}  // namespace coflow
