#include "core/gather/message_sender.h"

namespace coflow {
namespace {

constexpr size_t kDemotedKeysPerSet = 50'000;

}  // namespace

Bytes MessageSender::Group::EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) {
  ReplyFrame& frame = static_cast<Message&>(transfer).announcement;
  frame.status = GetTerms().status;
  frame.ungranted_size = frame.size - granted_size;
  return transmitter.EncodeFrame(frame);
}

MessageSender::Group* MessageSender::FindGroup(CoflowKey key) {
  const auto found = groups_.find(key);
  return found == groups_.end() ? nullptr : found->second.get();
}

MessageSender::Message& MessageSender::Add(CoflowKey key, const CoflowSpec& spec, Time deadline,
                                           Status status, HostId receiver, FlowId flow_id,
                                           const PayloadRef& payload) {
  std::unique_ptr<Group>& group = groups_[key];
  if (!group) {
    group = std::make_unique<Group>(*this, key);
    group->Schedule(spec, {.deadline = deadline,
                           .completion_delay = ports_.GetTransmitter().GetRtt().GetSmoothed(),
                           .status = status});
  }
  group->MergeStatus(MergeStatus(key, status));
  const auto [position, is_new] =
      group->messages.try_emplace({receiver, flow_id}, *group, flow_id, receiver, payload);
  if (is_new && flow_id < kFirstRequestFlowId && ports_.GetPeers().NoteReply(spec))
    position->second.creation_time = ports_.GetServices().now;
  return position->second;
}

MessageSender::Message* MessageSender::Find(CoflowKey key, HostId receiver, FlowId flow_id) {
  Group* group = FindGroup(key);
  if (group == nullptr) return nullptr;
  const auto found = group->messages.find({receiver, flow_id});
  return found == group->messages.end() ? nullptr : &found->second;
}

void MessageSender::Remove(CoflowKey key, HostId receiver, FlowId flow_id) {
  Group* group = FindGroup(key);
  if (group == nullptr) return;
  group->messages.erase({receiver, flow_id});
  if (group->messages.empty()) groups_.erase(key);
}

void MessageSender::RemoveRequests(CoflowKey key) {
  Group* group = FindGroup(key);
  if (group == nullptr) return;
  std::erase_if(group->messages,
                [](const auto& entry) { return entry.first.second >= kFirstRequestFlowId; });
  if (group->messages.empty()) groups_.erase(key);
}

void MessageSender::PermitRelaying(CoflowKey key, Time expiry) {
  Group& group = *groups_.at(key);
  group.relay_expiry = std::max(group.relay_expiry, expiry);
}

Status MessageSender::MergeStatus(CoflowKey key, Status status) {
  auto& [recent_keys, older_keys] = demoted_keys_;
  if (!HasDemotedPriority(status)) {
    if (recent_keys.empty()) return status;
    return recent_keys.contains(key) || older_keys.contains(key) ? Status::kDemoted : status;
  }
  if (recent_keys.size() == kDemotedKeysPerSet) older_keys = std::exchange(recent_keys, {});
  recent_keys.insert(key);
  if (Group* group = FindGroup(key)) group->MergeStatus(Status::kDemoted);
  return Status::kDemoted;
}

bool MessageSender::HandleGrant(HostId peer, const GrantFrame& frame) {
  Group* group = FindGroup(frame.key);
  if (group == nullptr) return false;
  if (frame.status > group->GetTerms().status) MergeStatus(frame.key, frame.status);
  // A lead that resumes after the deadline runs its older timers before it ends the gather.
  if (frame.time_left < Duration::zero()) return true;
  const auto found = group->messages.find({peer, frame.flow_id});
  const bool grants_bytes = found != group->messages.end() && frame.range.begin < frame.range.end;
  const CoflowSpec& spec = group->GetSpec();
  // The lead's host can also be a shard. Its download of the request outlives the gather and does
  // not know the priority, so those grants count like any other host's.
  const bool is_from_download =
      frame.flow_id >= kFirstRequestFlowId && frame.range.begin < frame.range.end;
  Time expiry = group->relay_expiry;
  if (spec.lead == ports_.GetServices().options.host) {
    expiry = ports_.GetServices().now + kGrantLifetime;
  } else if (peer == spec.lead && !is_from_download) {
    Peers& peers = ports_.GetPeers();
    const Time issue_time = Time(Duration(spec.rank)) - frame.time_left;
    if (grants_bytes && found->second.creation_time)
      peers.NoteRoundTrip(peer, spec.lead_boot_id, *found->second.creation_time, issue_time);
    expiry = ComputeGrantExpiry(ports_, peer, spec.lead_boot_id, issue_time);
    // Either the frame was delayed, or the lead's clock is slow. A round trip corrects the latter.
    if (expiry < ports_.GetServices().now + kGrantLifetime / 2)
      peers.ProbePeer(peer, kGrantLifetime / 2);
    PermitRelaying(frame.key, expiry);
  }
  if (!grants_bytes) return true;
  found->second.HandleGrant(frame,
                            is_from_download ? expiry : ExtendReplyGrant(expiry, frame.time_left));
  // A grant for a gather that is still pending suggests that the proposal was lost.
  if (group->proposal && group->GetTerms().status == Status::kPending) {
    ports_.GetTransmitter().Post(spec.lead, *group->proposal);
  }
  return true;
}

// Admission needs no proposal: the lead admits only once most of the bytes have arrived.
void MessageSender::SendProposals() {
  for (Proposal& proposal : events_.proposals) {
    Group* group = FindGroup(proposal.key);
    if (group == nullptr || proposal.status != Status::kDemoted) continue;
    group->proposal = GatherProposalFrame{proposal.key, std::move(proposal.cause)};
    ports_.GetTransmitter().Post(group->GetSpec().lead, *group->proposal);
  }
  events_.proposals.clear();
}

}  // namespace coflow
