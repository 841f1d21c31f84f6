// On a slow link, the Offers of small flows take a large share of the port, and take it out of
// deadline order. So where the senders are fixed, a sample of the flows announces itself and the
// rest wait until the receiver pulls them. A pull is charged at the estimated size.
#include "core/port/ingress.h"

namespace coflow {

bool Ingress::HasUnpulledFlows(const InboundCoflow& coflow) const {
  return coflow.has_list && coflow.pull_index < coflow.list.size() &&
         context_.UsesPulls(coflow.view->spec, context_.options.host);
}

void Ingress::PostPull(const InboundCoflow& coflow, const ListedFlow& flow, Lane lane,
                       Duration delay) {
  transmitter_.Post(
      flow.sender,
      PullFrame{coflow.key, flow.id, lane, coflow.outcome, coflow.view->deadline - context_.now},
      delay);
}

bool Ingress::PullFlows(InboundCoflow& coflow, Lane lane, const Limits& limits) {
  if (!HasUnpulledFlows(coflow) || coflow.flows.size() >= coflow.list.size()) return true;
  if (coflow.is_pull_paused) {
    if (!coflow.pull_timer.IsSet())
      coflow.pull_timer.Set(context_.now + context_.GetRetransmissionTimeout());
    return true;
  }
  // The payload is about nine tenths of the wire size.
  const uint64_t size = coflow.small_count == 0
                            ? context_.options.mtu
                            : coflow.small_wire_bytes / coflow.small_count * 9 / 10 + 1;
  for (; coflow.pull_index < coflow.list.size(); ++coflow.pull_index) {
    const ListedFlow& flow = coflow.list[coflow.pull_index];
    if (coflow.flows.contains(flow.id)) continue;
    if (!TryCharge(coflow.pull_charge, size, lane, limits)) return false;
    ++context_.metrics.grants_sent;
    PostPull(coflow, flow, lane, Duration::zero());
    if (coflow.pulled_count++ == 0) {
      coflow.pull_time = context_.now;
      coflow.has_pull_answer = false;
      coflow.pull_timer.Set(context_.now + GetStallTimeout(coflow.pull_charge));
    }
  }
  // A lost pull or answer is solicited.
  coflow.solicitation_timer.SetIfEarlier(context_.now + context_.GetRetransmissionTimeout());
  coflow.offer_time = context_.now;
  return true;
}

void Ingress::NotePullAnswer(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  coflow.is_pull_paused = false;
  const bool was_pulled = coflow.pull_index > 0 && flow.id <= coflow.list[coflow.pull_index - 1].id;
  if (!was_pulled || coflow.pulled_count == 0) return;
  const uint64_t size = coflow.pull_charge.size / coflow.pulled_count--;
  Uncharge(coflow.pull_charge, size);
  unscheduled_work_ -= GetPayloadTime(size);
  coflow.pull_time = context_.now;
  coflow.has_pull_answer = true;
}

void Ingress::HandlePullTimeout(InboundCoflow& coflow) {
  const Time stall_time = coflow.pull_time + GetStallTimeout(coflow.pull_charge);
  if (coflow.pulled_count > 0 && context_.now < stall_time)
    return coflow.pull_timer.Set(stall_time);
  // With no answer at all, the senders are still computing, and further pulls would be wasted.
  coflow.is_pull_paused = coflow.pulled_count > 0 && !coflow.has_pull_answer;
  Uncharge(coflow.pull_charge, coflow.pull_charge.size);
  coflow.pulled_count = 0;
}

void Ingress::DismissUnpulledFlows(InboundCoflow& coflow) {
  const HostId host = context_.options.host;
  for (; HasUnpulledFlows(coflow); ++coflow.pull_index) {
    const ListedFlow& flow = coflow.list[coflow.pull_index];
    if (coflow.flows.contains(flow.id)) continue;
    PostPull(coflow, flow, Lane::kScavenger, context_.GetSharingDelay(coflow.view->spec, host));
  }
}

}  // namespace coflow
