// What the receiver does when granted bytes are overdue.
#include "core/port/ingress.h"

namespace coflow {

Duration Ingress::GetStallTimeout(const WindowCharge& charge) const {
  const Duration timeout = std::max(2 * GetRtt().GetBase(), GetRtt().GetSmoothed()) +
                           GetPortTime(ComputeLimits().queue_size * 3 / 2);
  return charge.is_background ? 2 * timeout : timeout;
}

void Ingress::HandleFlowTimeout(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  if (!coflow.IsAccepting()) return;
  const Duration stall_timeout = GetStallTimeout(flow.charge);
  // A low queue can hold bytes for long without losing them, and so can a sender that has many
  // receivers and decides their order itself.
  const bool may_be_queued = IsBackground(coflow.lane) || coflow.is_sent_by_lead;
  // But bytes that later ones have overtaken are in no queue.
  const bool is_overtaken =
      IsCongestionControlled(flow) && flow.data_time > flow.advance_time && !flow.is_probed;
  const Duration loss_timeout =
      is_overtaken ? stall_timeout / 2
                   : stall_timeout + context_.GetRetransmissionTimeout() * (may_be_queued ? 4 : 1);
  const Time stall_time = flow.data_time + stall_timeout;
  const Time loss_time = flow.advance_time + loss_timeout;
  if (context_.now >= stall_time) {
    Uncharge(flow.charge, flow.charge.size);
    flow.is_stalled = true;
    flow.sample.reset();
  }
  if (context_.now < loss_time) {
    if (flow.is_stalled) {
      flow.retry.AwaitAnswer(flow.sender, loss_time - context_.now, Urgency::kUrgent);
    } else {
      flow.retry.Start(flow.sender, std::min(stall_time, loss_time) - context_.now,
                       Urgency::kUrgent);
    }
    return;
  }
  ++context_.metrics.resend_requests_sent;
  if (flow.data_time > flow.advance_time || flow.has_answered_probe) {
    // Later bytes arrived, so the missing ones are lost: they are granted again in their turn.
    // No timer runs until then, so a charge that stayed could block the window forever.
    Uncharge(flow.charge, flow.charge.size);
    // While data still arrives, the bytes after the last one are in flight.
    flow.resend_range = {
        0, flow.is_stalled ? flow.granted_size : flow.reassembly.GetRanges().GetEnd()};
    flow.is_stalled = flow.has_answered_probe = false;
    flow.needs_resend = true;
    flow.sample.reset();
    flow.retry.Stop();
    Enqueue(flow);
    return;
  }
  // The sender may only be busy or cut off: one datagram tests that without risking an incast.
  const Range gap = flow.reassembly.GetRanges().FindGap(0, flow.granted_size);
  const size_t capacity = GetDataCapacity(context_.GetMaxPlaintextSize(), flow.id, flow.size);
  flow.is_probed = true;
  // A bulk coflow can be starved for minutes.
  if (context_.now > coflow.progress_time + kBulkTimeout)
    flow.retry.SetUrgency(Urgency::kBackground);
  PostGrant(flow, {gap.begin, std::min(gap.end, gap.begin + capacity)},
            std::min(coflow.lane, Lane::kScavenger));
}

}  // namespace coflow
