#include "core/gather/call_responder.h"

#include <bit>

#include "base/check.h"
#include "core/gather/service_table.h"

namespace coflow {
namespace {

// An upper bound on the encoded size of a CallProgressFrame, without its message.
constexpr size_t kMaxErrorHeaderBytes = 40;
// With less time left, an unsent reply expires before a check could free it.
constexpr Duration kMinCheckedTimeLeft = 1s;
constexpr uint32_t kChecksBeforeReport = 4;
constexpr size_t kMaxChecksPerTimeout = 1024;
constexpr Duration kMinCheckInterval = 10ms;

ReplyFrame MakeReplyFrame(const Call& call) {
  return {.key = call.key.first,
          .shard_index = call.key.second,
          .status = call.status,
          .size = call.payload_size,
          .checksum = call.checksum,
          .handler_time_us = call.handler_time_us,
          .queue_time_us = call.queue_time_us,
          .optional_wait_us = static_cast<uint32_t>(call.nested_cost.optional_wait / 1us),
          .tree_version = call.has_nested_gathers ? std::optional(call.tree->uses) : std::nullopt,
          .delays = call.host_delays,
          .registration = call.registration,
          .finality = call.tree ? call.tree->finality : VersionFinality::kFinal};
}

std::optional<CallTimes> GetCallTimes(const Call& call) {
  if (call.failed_run != FailedRun::kReturned) return std::nullopt;
  return CallTimes{call.handler_time_us, call.queue_time_us, call.host_delays};
}

}  // namespace

void CallResponder::Respond(Call& call) {
  if (call.HasReply()) {
    if (call.payload_size >= call.min_announced_size) SendReply(call);
  } else if (call.state == CallState::kFailed) {
    SendFailure(call.spec.lead, {.key = call.key.first,
                                 .shard_index = call.key.second,
                                 .error_code = call.error_code,
                                 .error_message = call.payload->GetResidentBytes(),
                                 .run = call.failed_run,
                                 .nested_failover_count = call.nested_cost.failover_count,
                                 .times = GetCallTimes(call)});
  }
}

void CallResponder::SendReply(Call& call) {
  const auto [key, shard_index] = call.key;
  const HostId lead = call.spec.lead;
  call.status = sender_.MergeStatus(key, call.status);
  SetState(call.state, CallState::kAnnounced);
  call.response_time = services_.now;
  if (call.transfer == ReplyTransfer::kNone && call.payload_size <= call.grant.size &&
      services_.now <= call.grant.expiry) {
    const size_t datagram_count = TrySendWholeFlow(
        ports_, lead, call.spec, call.deadline, transmitter_.EncodeFrame(MakeReplyFrame(call)),
        {key, shard_index, 0, call.status, call.payload->GetResidentBytes()});
    if (datagram_count > 1) {
      call.transfer = ReplyTransfer::kOmitted;
      // A GrantFrame may follow; see MessageSender::Message::creation_time.
      ports_.GetPeers().NoteReply(call.spec);
    }
    if (datagram_count > 0) return calls_.Schedule(call);
  }
  CreateTransfer(call).Announce(call.grant);
}

MessageSender::Message& CallResponder::CreateTransfer(Call& call) {
  const auto [key, shard_index] = call.key;
  MessageSender::Message& message = sender_.Add(key, call.spec, call.deadline, call.status,
                                                call.spec.lead, shard_index, call.payload);
  message.announcement = MakeReplyFrame(call);
  if (std::exchange(call.transfer, ReplyTransfer::kCreated) == ReplyTransfer::kOmitted) {
    message.creation_time.reset();
    message.MarkSent();
  }
  calls_.Schedule(call);
  return message;
}

void CallResponder::RestoreTransfer(Call& call) {
  if (call.transfer == ReplyTransfer::kOmitted) CreateTransfer(call);
}

void CallResponder::RemoveTransfer(Call& call) {
  if (std::exchange(call.transfer, ReplyTransfer::kNone) == ReplyTransfer::kCreated)
    sender_.Remove(call.key.first, call.spec.lead, call.key.second);
}

const OutboundTransfer* CallResponder::FindTransfer(const Call& call) const {
  if (call.transfer != ReplyTransfer::kCreated) return nullptr;
  return sender_.Find(call.key.first, call.spec.lead, call.key.second);
}

bool CallResponder::IsReplyQueued(const Call& call) const {
  const OutboundTransfer* transfer = FindTransfer(call);
  return transfer != nullptr && transfer->GetState() == OutboundTransferState::kQueued;
}

bool CallResponder::IsUnfinished(const Call& call) const {
  const OutboundTransfer* transfer = FindTransfer(call);
  return call.state <= CallState::kAnswered || (transfer != nullptr && !transfer->IsFinished());
}

void CallResponder::RespondToRetry(Call& call) {
  const HostId lead = call.spec.lead;
  if (call.IsUnanswered()) return ReportUnansweredCall(call, /*is_acknowledgement=*/false);
  // A lead that has the announcement grants nothing in its retry.
  if (call.transfer != ReplyTransfer::kNone && (call.grant.size == 0 || IsReplyQueued(call))) {
    ReportQueuedReply(call);
    if (call.grant.size == 0) return;
  } else if (call.state == CallState::kAnnounced) {
    if (++call.retry_count >= 2 && call.payload_size > kMaxSmallPayloadBytes)
      ports_.GetPeers().CheckPathMtu(lead);
    // A lead that gets this frame before any reply has lost one.
    if (ports_.GetPeers().HasCapability(lead, Capability::kHostHealth))
      SendProgress(lead, call.key, CallProgress::kRepeated);
  }
  Respond(call);
}

void CallResponder::Acknowledge(Call& call) {
  if (call.IsUnanswered()) {
    ReportUnansweredCall(call, /*is_acknowledgement=*/true);
  } else if (IsReplyQueued(call)) {
    ReportQueuedReply(call, /*is_acknowledgement=*/true);
  }
}

void CallResponder::ReportUnansweredCall(Call& call, bool is_acknowledgement) {
  CallProgressFrame frame{
      call.key.first, call.key.second,
      call.state == CallState::kWaiting ? CallProgress::kWaiting : CallProgress::kRunning};
  frame.remaining_time_us =
      (call.service == nullptr || call.service->health.CheckStall(call.timeout)
           ? call.deadline - services_.now
           : std::min(call.service->pool.EstimateRemainingTime(call), call.timeout)) /
      1us;
  frame.is_acknowledgement = is_acknowledgement;
  if (call.service != nullptr) frame.idle_worker_count = call.service->pool.CountIdleWorkers();
  call.response_time = services_.now;
  if (call.rival_time == Duration::zero()) call.ack_time = kNever;
  call.is_short = false;
  calls_.Schedule(call);
  transmitter_.Post(call.spec.lead, frame);
}

void CallResponder::ReportQueuedReply(Call& call, bool is_acknowledgement) {
  // The lead confirms a pause in its response.
  call.pause_expiry = std::min(call.pause_expiry, services_.now + LeadProber::kProbeInterval);
  const auto [key, shard_index] = call.key;
  CallProgressFrame frame{key, shard_index, CallProgress::kQueued};
  frame.is_port_uncontended = !ports_.GetEgress().HasOtherQueuedDemand(key);
  frame.is_acknowledgement = is_acknowledgement;
  transmitter_.Post(call.spec.lead, frame);
}

void CallResponder::SendProgress(HostId lead, CallKey key, CallProgress progress) {
  if (progress == CallProgress::kDeclined || progress == CallProgress::kTrial)
    ++services_.metrics.calls_declined;
  transmitter_.Post(lead, CallProgressFrame{key.first, key.second, progress});
}

void CallResponder::SendError(HostId lead, CallKey key, const Error& error,
                              bool has_unversioned_match) {
  SendFailure(lead, {.key = key.first,
                     .shard_index = key.second,
                     .error_code = error.code,
                     .error_message = AsBytes(error.message),
                     .has_unversioned_match = has_unversioned_match});
}

void CallResponder::SendFailure(HostId lead, CallProgressFrame frame) {
  ++services_.metrics.call_errors_sent;
  frame.progress = CallProgress::kFailed;
  frame.error_message = frame.error_message.first(
      std::min({frame.error_message.size(), kMaxShardErrorBytes,
                transmitter_.GetMaxPlaintextSize(lead) - kMaxErrorHeaderBytes}));
  transmitter_.Post(lead, frame);
}

void CallResponder::SendProposal(const Call& call, std::vector<CoflowId> competitors) {
  transmitter_.Post(call.spec.lead,
                    GatherProposalFrame{.key = call.key.first,
                                        .cause = {.host = services_.options.host,
                                                  .side = PortSide::kEgress,
                                                  .competitors = std::move(competitors),
                                                  .bottleneck = Bottleneck::kHandler},
                                        .shard_index = call.key.second,
                                        .cost = call.cost});
}

void CallResponder::ScheduleReplyCheck(const Call& call, uint32_t count) {
  if (call.deadline < services_.now + kMinCheckedTimeLeft || !IsUnfinished(call)) return;
  reply_checks_.push_back(
      {services_.now + LeadProber::kProbeInterval, call.key, call.call_id, count});
  reply_check_timer_.SetIfEarlier(reply_checks_.front().time);
}

void CallResponder::CheckUnsentReplies() {
  for (size_t count = 0; !reply_checks_.empty(); ++count) {
    const ReplyCheck check = reply_checks_.front();
    if (check.time > services_.now || count == kMaxChecksPerTimeout)
      return reply_check_timer_.Set(std::max(check.time, services_.now + kMinCheckInterval));
    reply_checks_.pop_front();
    Call* call = calls_.Find(check.key);
    if (call == nullptr || call->call_id != check.call_id || !IsUnfinished(*call)) continue;
    lead_prober_.ProbeLead(call->spec.lead);
    // A lead that does not need the reply responds with a cancellation.
    // The notice that a caller has resumed can be lost, and the caller can pause again.
    const bool has_paused = call->pause_expiry != Time::min();
    if (check.count % kChecksBeforeReport == 0 && (has_paused || std::has_single_bit(check.count)))
      ReportQueuedReply(*call);
    ScheduleReplyCheck(*call, check.count + 1);
  }
}

}  // namespace coflow
