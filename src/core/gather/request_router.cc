#include "core/gather/request_router.h"

#include <bit>

#include "base/error.h"
#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

// Upper bounds on the encoded sizes, apart from those of GetNameSize and the payload.
constexpr size_t kMaxRequestHeaderBytes = 121;
constexpr size_t kMaxTargetBytes = 5;
constexpr size_t kMinPlaintextBytes = 576 - kIpUdpBytes - kEnvelopeBytes;
constexpr Duration kRelayRenewalInterval = kGrantLifetime / 3;
// Nothing acknowledges a payload or ends a gather reliably. So a relay's payloads without a renewal
// are freed after this time. The lead can send them again.
constexpr Duration kIdleTimeout = 500ms;
// The same for a download without a frame. Its bytes may only be queued at their sender, so it
// stays while downloads take less memory than is free.
constexpr Duration kDownloadTimeout = 2s;
constexpr double kRelayQuotaShare = 0.25;

size_t GetNameSize(const RequestBody& body) {
  return body.service.size() + (body.forbids_partial_version ? 3 : 0) +
         (body.addressing == Addressing::kByHost ? 0 : 4 + body.version.size());
}

size_t GetTargetSize(const RequestBody& body, uint64_t shard_id) {
  const size_t id_size = (std::bit_width(shard_id | 1) + 6) / 7;
  return kMaxTargetBytes + (body.addressing == Addressing::kById ? id_size : 0);
}

FlowId GetRequestFlowId(const RequestFrame& frame) {
  return kFirstRequestFlowId + frame.targets.front().shard_index;
}

CoflowSpec MakeRequestSpec(const RequestFrame& frame) {
  return MakeGatherSpec(frame.gather, *frame.body, frame.issue_time + frame.time_left);
}

}  // namespace

RequestRouter::Download::Download(RequestRouter& owner, DownloadId id, HostId peer,
                                  const RequestFrame& frame)
    : request{peer, frame, MemoryPayload::Copy(frame.body->service)},
      group(owner.ports_, id.first, owner.buffers_, owner.proposals_),
      receiver(group, id.second, frame.body->offer->size, frame.body->offer->checksum, peer,
               frame.body->offer->unscheduled_size),
      expiry_timer(owner.services_.timers, [&owner, id] { owner.HandleDownloadTimeout(id); }) {
  request.frame.body->service = request.service->GetResidentBytes();
}

RequestRouter::RequestRouter(Ports& ports, MessageSender& sender)
    : ports_(ports), services_(ports.GetServices()), sender_(sender) {}

size_t RequestRouter::GetMaxInlineSize(HostId peer, const RequestBody& body,
                                       const TargetList& targets) const {
  size_t size = kMaxRequestHeaderBytes + GetNameSize(body);
  if (body.tree_version) size += body.tree_version->GetMaxEncodedSize();
  for (const CallTarget& target : targets) size += GetTargetSize(body, target.shard_id);
  return ports_.GetTransmitter().GetMaxPlaintextSize(peer) - size;
}

size_t RequestRouter::GetMaxTargetCount(const RequestBody& body, size_t tree_version_size,
                                        uint64_t max_shard_id) {
  const size_t room =
      kMinPlaintextBytes - kMaxRequestHeaderBytes - GetNameSize(body) - tree_version_size;
  return std::min(room / GetTargetSize(body, max_shard_id), kMaxTargetCount);
}

void RequestRouter::Send(HostId peer, const RequestFrame& frame, PayloadRef& payload,
                         RequestTimes times) {
  Transmitter& transmitter = ports_.GetTransmitter();
  if (!frame.body) return transmitter.Post(peer, frame);
  const RequestBody& body = *frame.body;
  if (body.payload.size() <= GetMaxInlineSize(peer, body, frame.targets)) {
    return transmitter.SendWithPayload(peer, kControlQueue, frame, {});
  }
  if (!payload) payload = MemoryPayload::Copy(body.payload);
  Upload(peer, frame, payload, times);
}

void RequestRouter::Upload(HostId peer, RequestFrame frame, const PayloadRef& payload,
                           RequestTimes times) {
  const CoflowKey key = frame.gather.GetKey();
  const Bytes bytes = std::exchange(frame.body->payload, {});
  uint64_t unscheduled_size =
      std::min<uint64_t>(bytes.size(), kGatherTuning.requests.unscheduled_request_bytes);
  // A host that has granted further bytes probably has the first ones, and grants what it lacks.
  if (const auto* message = sender_.Find(key, peer, GetRequestFlowId(frame));
      message != nullptr && message->GetSentSize() > unscheduled_size) {
    unscheduled_size = 0;
  }
  frame.body->offer = {bytes.size(), ComputeChecksum(bytes), unscheduled_size};
  ports_.GetTransmitter().SendWithPayload(peer, kControlQueue, frame, {});
  sender_
      .Add(key, MakeRequestSpec(frame), times.deadline, frame.status, peer, GetRequestFlowId(frame),
           payload)
      .HandleGrant({.range = {0, unscheduled_size}, .status = frame.status}, times.grant_expiry);
  sender_.PermitRelaying(key, times.grant_expiry);
  Uploads& uploads = uploads_.try_emplace(key, *this, key).first->second;
  uploads.deadline = times.deadline;
  uploads.timer.SetIfEarlier(times.deadline);
  if (frame.targets.front().host != frame.targets.back().host) {
    uploads.relays.push_back(peer);
    uploads.timer.SetIfEarlier(services_.now +
                               std::min(kRelayRenewalInterval, frame.time_left / 4));
  }
  if (frame.gather.lead != services_.options.host) CountRelayedPayload(key, uploads, payload);
}

void RequestRouter::CountRelayedPayload(CoflowKey key, Uploads& uploads,
                                        const PayloadRef& payload) {
  if (uploads.relayed_payloads.empty()) {
    uploads.relay_position = relayed_keys_.insert(relayed_keys_.end(), key);
    uploads.timer.SetIfEarlier(services_.now + kIdleTimeout);
  }
  if (std::ranges::count(uploads.relayed_payloads, payload) > 0) return;
  uploads.relayed_payloads.push_back(payload);
  relayed_bytes_ += payload->GetSize();
  services_.memory.request_bytes += payload->GetSize();
  while (relayed_bytes_ > kRelayQuotaShare * services_.options.memory_quota_bytes &&
         relayed_keys_.front() != key) {
    StopUploads(relayed_keys_.front());
  }
}

void RequestRouter::EvictRelayedPayloads(uint64_t size) {
  const MemoryBudget& memory = services_.memory;
  if (memory.GetUsedBytes() - relayed_bytes_ + size > memory.quota_bytes) return;
  while (!relayed_keys_.empty() && !memory.HasRoom(size)) StopUploads(relayed_keys_.front());
}

void RequestRouter::HandleUploadTimeout(CoflowKey key) {
  Uploads& uploads = uploads_.at(key);
  if (services_.now >= uploads.deadline) return StopUploads(key);
  if (!uploads.relayed_payloads.empty()) {
    if (services_.now - kIdleTimeout > sender_.GetRelayExpiry(key)) return StopUploads(key);
    return uploads.timer.Set(std::min(uploads.deadline, services_.now + kIdleTimeout / 4));
  }
  const GrantFrame renewal{.key = key,
                           .flow_id = kFirstRequestFlowId,
                           .status = sender_.MergeStatus(key, Status::kPending),
                           .time_left = uploads.deadline - services_.now};
  for (const HostId relay : uploads.relays) ports_.GetTransmitter().Post(relay, renewal);
  uploads.timer.Set(uploads.relays.empty() ? uploads.deadline
                                           : services_.now + kRelayRenewalInterval);
}

void RequestRouter::StopUploads(CoflowKey key) {
  const auto entry = uploads_.extract(key);
  if (entry.empty()) return;
  const Uploads& uploads = entry.mapped();
  if (!uploads.relayed_payloads.empty()) relayed_keys_.erase(uploads.relay_position);
  for (const PayloadRef& payload : uploads.relayed_payloads) {
    relayed_bytes_ -= payload->GetSize();
    services_.memory.request_bytes -= payload->GetSize();
  }
  sender_.RemoveRequests(key);
}

void RequestRouter::Forward(const RequestFrame& frame, PayloadRef payload, RequestTimes times) {
  std::optional<RequestFrame> copy;
  ForEachTargetHost(frame.targets, [&](HostId host, std::span<const CallTarget> targets) {
    if (host == services_.options.host) return;
    if (!copy) copy = frame;
    copy->targets.assign(targets.begin(), targets.end());
    if (frame.body) {
      copy->body->declinable_targets =
          frame.body->declinable_targets >> (targets.data() - frame.targets.data()) &
          ((uint64_t{1} << targets.size()) - 1);
    }
    services_.metrics.requests_relayed += targets.size();
    Send(host, *copy, payload, times);
  });
}

void RequestRouter::Forward(const GatherStatusFrame& frame) {
  GatherStatusFrame copy = frame;
  ForEachTargetHost(frame.targets, [&](HostId host, std::span<const CallTarget> targets) {
    if (host == services_.options.host) return;
    copy.targets.assign(targets.begin(), targets.end());
    ports_.GetTransmitter().Post(host, copy);
  });
}

Result<> RequestRouter::StartDownload(HostId peer, const RequestFrame& frame, Time deadline,
                                      absl::FunctionRef<Result<>()> reserve_memory) {
  const DownloadId id(frame.gather.GetKey(), GetRequestFlowId(frame));
  if (const auto found = downloads_.find(id); found != downloads_.end()) {
    const ReceivedRequest& request = found->second.request;
    if (request.peer == peer && request.frame.targets.size() >= frame.targets.size()) return {};
    EraseDownload(id);
  }
  const uint64_t size = frame.body->offer->size;
  if (downloads_.size() >= services_.options.max_coflow_count) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} is already receiving {} requests of {} bytes in total",
                     services_.options.host, downloads_.size(), download_bytes_.GetTotal());
  }
  const uint32_t uid = frame.body->caller_uid;
  if (auto reserved = reserve_memory(); !reserved) return reserved;
  download_bytes_.Add(uid, size);
  services_.memory.request_bytes += size;
  Download& download = downloads_.try_emplace(id, *this, id, peer, frame).first->second;
  download.caller_uid = uid;
  download.group.Schedule(MakeRequestSpec(frame), {.deadline = deadline, .status = frame.status});
  download.expiry_timer.Set(std::min(deadline, services_.now + kDownloadTimeout));
  return {};
}

void RequestRouter::HandleDownloadTimeout(DownloadId id) {
  Download& download = downloads_.at(id);
  const Time deadline = download.group.GetTerms().deadline;
  const bool has_new_frame = std::exchange(download.has_new_frame, false);
  const bool is_quota_short = !services_.memory.HasRoom(download_bytes_.GetTotal());
  if (services_.now >= deadline ||
      (is_quota_short && download.receiver.IsStalled() && !has_new_frame))
    return EraseDownload(id);
  download.expiry_timer.Set(std::min(deadline, services_.now + kDownloadTimeout));
}

void RequestRouter::CancelDownload(CoflowKey key, CallTarget target) {
  for (auto next = downloads_.lower_bound({key, 0});
       next != downloads_.end() && next->first.first == key;) {
    auto& [id, download] = *next++;
    TargetList& targets = download.request.frame.targets;
    auto* const end = std::remove(targets.begin(), targets.end(), target);
    // Its bits name positions in the list.
    if (end != targets.end()) download.request.frame.body->declinable_targets = 0;
    targets.erase(end, targets.end());
    if (targets.empty()) EraseDownload(id);
  }
}

void RequestRouter::EraseDownload(DownloadId id) {
  const auto entry = downloads_.extract(id);
  Download& download = entry.mapped();
  const uint64_t size = download.receiver.GetTransfer().GetSize();
  download_bytes_.Remove(download.caller_uid, size);
  services_.memory.request_bytes -= size;
}

bool RequestRouter::IsDownloading(CoflowKey key, uint16_t shard_index) const {
  const CallTarget target{services_.options.host, shard_index};
  return std::any_of(downloads_.lower_bound({key, 0}), downloads_.upper_bound({key, UINT64_MAX}),
                     [&](const auto& entry) {
                       return !entry.second.receiver.IsStalled() &&
                              std::ranges::count(entry.second.request.frame.targets, target) > 0;
                     });
}

std::optional<RequestRouter::ReceivedRequest> RequestRouter::HandleData(HostId peer,
                                                                        const DataFrame& frame) {
  const DownloadId id(frame.key, frame.flow_id);
  Download& download = downloads_.at(id);
  if (peer != download.request.peer) return std::nullopt;
  download.has_new_frame = true;
  download.group.MergeStatus(frame.status);
  InboundTransfer& transfer = download.receiver.GetTransfer();
  transfer.AcceptData(frame.offset, frame.payload);
  if (!transfer.IsReceived()) return std::nullopt;
  ReceivedRequest request = std::move(download.request);
  request.deadline = download.group.GetTerms().deadline;
  request.payload = download.receiver.TakeVerifiedMessage();
  request.frame.status = std::min(download.group.GetTerms().status, Status::kDemoted);
  EraseDownload(id);
  if (!request.payload) {
    ++services_.metrics.checksum_failures;
    return std::nullopt;
  }
  request.frame.body->offer.reset();
  request.frame.body->payload = request.payload->GetResidentBytes();
  return request;
}

void RequestRouter::SendProposals() {
  for (Proposal& proposal : proposals_) {
    const auto found = downloads_.lower_bound({proposal.key, 0});
    if (proposal.status == Status::kDemoted && found != downloads_.end() &&
        found->first.first == proposal.key) {
      ports_.GetTransmitter().Post(found->second.group.GetSpec().lead,
                                   GatherProposalFrame{proposal.key, std::move(proposal.cause)});
    }
  }
  proposals_.clear();
}

}  // namespace coflow
