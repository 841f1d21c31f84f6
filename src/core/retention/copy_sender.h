// Sends a stored attempt to another host. One mechanism serves three purposes: a receiver copies a
// flow that it sent to itself, a receiver replaces a copy that its holder lost, and a holder
// returns a flow that its receiver lost.
#pragma once

#include <list>
#include <map>

#include "core/status/follower.h"
#include "core/transfer/outbound_transfer.h"

namespace coflow {

// How the ports schedule the transfer of `offer`, at both ends.
void ScheduleCopy(Demand& demand, const CopyOfferFrame& offer, Time now);

// What becomes of a copy whose destination does not respond. In each case, a copy that another
// host could take is refused once its transfer has stalled.
enum class IfUnreachable : uint8_t { kWait, kRefuseBeforeGrant, kRefuse };

class CopySender {
 public:
  // `receiver` is that of the offer. The transfer is over by the time of the call.
  using ResultCallback =
      std::function<void(HostId destination, HostId receiver, const CopyResultFrame&)>;

  CopySender(Ports& ports, Follower& follower, ResultCallback on_result)
      : ports_(ports), follower_(follower), on_result_(std::move(on_result)) {}

  // Does nothing if the same copy is under way. Grants name only the flow, so a copy of another
  // attempt, or for another receiver, waits for the one before it. A flow's sender can take long to
  // write its own copy, so with `is_destination_sender` a stall counts only from its first grant.
  void StartCopy(HostId destination, CoflowKey key, const CopyOfferFrame& offer, PayloadRef payload,
                 IfUnreachable if_unreachable, bool is_destination_sender = false);
  void CancelCopy(HostId destination, HostId receiver, CoflowKey key, FlowId flow_id);
  // The copies to hosts that have left the cluster file count as refused.
  void HandleMembership();
  // Whether `destination` lacks a copy of the flow, and has granted its bytes.
  [[nodiscard]] bool IsTransferring(HostId destination, CoflowKey key, FlowId flow_id) const;

  // Returns false if the grant is not for a copy.
  bool HandleGrant(HostId peer, const GrantFrame& frame);
  void HandleResult(HostId peer, const CopyResultFrame& frame);
  // Gives the copies for which a coflow's completion waits the priority of that coflow.
  void UpdatePriority(CoflowKey key);
  // Call after each Poll of the egress port.
  void HandlePortEvents();

 private:
  // The keys of a coflow's two kinds of copies differ in the lowest bit, which the id sets.
  using Id = std::tuple<CoflowKey, FlowId, HostId>;
  static Id MakeId(CoflowKey key, FlowId flow_id, HostId host) { return {key | 1, flow_id, host}; }

  class Group final : public OutboundGroup {
   public:
    using OutboundGroup::OutboundGroup;

   private:
    // The CopyOfferFrame announces the flow before its transfer exists.
    Bytes EncodeAnnouncement(OutboundTransfer& /*transfer*/, uint64_t /*granted_size*/) override {
      return {};
    }
  };
  struct Request {
    CoflowKey key = 0;
    CopyOfferFrame offer;
    PayloadRef payload;
    IfUnreachable if_unreachable = IfUnreachable::kWait;
    bool is_destination_sender = false;
  };
  struct Copy : Request {
    Copy(CopySender& sender, const Id& id, Request request)
        : Request(std::move(request)),
          retry(sender.ports_.GetPeers(), [&sender, id] { sender.RepeatOffer(id); }),
          liveness_timer(sender.ports_.GetServices().timers,
                         [&sender, id] { sender.CheckDestination(id); }) {}

    std::list<Request> successors;
    Time start_time;
    int doubling_count = 0;  // Of its stall timeout.
    uint64_t first_granted_size = 0;
    uint64_t granted_size = 0;
    // These exist from the first grant, because the destination usually has the copy already.
    std::shared_ptr<Group> group;
    std::optional<OutboundTransfer> transfer;
    Retry retry;
    Timer liveness_timer;  // `retry` does not fire while the destination is silent.
  };

  // The copies to one host take turns, so they stall only together. Those with a deadline and those
  // without are separate, because the former never end at a busy host.
  struct Progress {
    Time progress_time;
    Time check_time = Time::min();  // When one of the copies was last known to be under way.
  };

  // Also notes that a copy is under way.
  Progress& UpdateProgress(HostId destination, const Copy& copy);
  void SendOffer(const Id& id, Request&& request, std::list<Request> successors);
  // Ends the copy, and starts its successor.
  void FinishCopy(const Id& id);
  void RepeatOffer(const Id& id);
  void CheckDestination(const Id& id);

  Ports& ports_;
  Follower& follower_;
  ResultCallback on_result_;
  OutboundEvents events_;
  std::map<CoflowKey, std::shared_ptr<Group>> groups_;  // By the transfer's key.
  std::map<Id, Copy> copies_;
  std::map<std::pair<HostId, bool>, Progress> progress_;
  // Every destination may be slow instead of stalled, so each transfer that is abandoned after some
  // progress doubles the timeout of later ones.
  int doubling_count_ = 0;
  Time last_finish_time_ = Time::min();
  Time last_slow_time_ = Time::min();  // When such a transfer was last beyond the initial timeout.
};

}  // namespace coflow
