// Sends a lead the reply, the error or the progress of a call. It never retransmits by itself.
//
// A reply that is granted whole leaves at once if nothing else waits for the port. It gets a
// transfer only if it must wait, or if its lead asks for a part of it again.
#pragma once

#include <deque>

#include "core/gather/call_table.h"
#include "core/gather/lead_prober.h"
#include "core/gather/message_sender.h"

namespace coflow {

class CallResponder {
 public:
  CallResponder(Ports& ports, CallTable& calls, MessageSender& sender)
      : ports_(ports),
        services_(ports.GetServices()),
        transmitter_(ports.GetTransmitter()),
        calls_(calls),
        sender_(sender) {}

  // Sends whatever the call's state and grant permit.
  void Respond(Call& call);
  void RespondToRetry(Call& call);
  // Tells the lead that the call waits or runs, or that its reply waits for the port.
  void Acknowledge(Call& call);
  void SendProgress(HostId lead, CallKey key, CallProgress progress);
  void SendError(HostId lead, CallKey key, const Error& error, bool has_unversioned_match = false);
  // Proposes the call's demotion, because the workers' plan has rejected it.
  void SendProposal(const Call& call, std::vector<CoflowId> competitors);
  // Call after the first Respond to an answer.
  void WatchUnsentReply(const Call& call) { ScheduleReplyCheck(call, 1); }

  // Gives a reply that has left without a transfer one, which can then take a GrantFrame.
  void RestoreTransfer(Call& call);
  void RemoveTransfer(Call& call);

  // True until the call's reply or error has been sent once, or the call is cancelled.
  [[nodiscard]] bool IsUnfinished(const Call& call) const;
  // Whether the call's lead is silent, or its caller has stopped reading.
  [[nodiscard]] bool IsAbandoned(const Call& call) const {
    return services_.now < call.pause_expiry || lead_prober_.IsSilent(call.spec.lead);
  }

 private:
  struct ReplyCheck {
    Time time;
    CallKey key;
    uint64_t call_id;
    uint32_t count;  // Of the checks of this reply, including this one.
  };

  // Null unless the call's transfer is ReplyTransfer::kCreated.
  [[nodiscard]] const OutboundTransfer* FindTransfer(const Call& call) const;
  [[nodiscard]] bool IsReplyQueued(const Call& call) const;
  MessageSender::Message& CreateTransfer(Call& call);
  void SendReply(Call& call);
  void SendFailure(HostId lead, CallProgressFrame frame);
  void ReportUnansweredCall(Call& call, bool is_acknowledgement);
  void ReportQueuedReply(Call& call, bool is_acknowledgement = false);
  // Nothing reliably tells a sender that its lead has died or has ended the gather, so it asks.
  void CheckUnsentReplies();
  void ScheduleReplyCheck(const Call& call, uint32_t count);

  Ports& ports_;
  NodeServices& services_;
  Transmitter& transmitter_;
  CallTable& calls_;
  MessageSender& sender_;
  LeadProber lead_prober_{ports_};
  std::deque<ReplyCheck> reply_checks_;  // By time.
  Timer reply_check_timer_{services_.timers, [this] { CheckUnsentReplies(); }};
};

}  // namespace coflow
