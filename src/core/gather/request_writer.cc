#include "core/gather/request_writer.h"

#include <cmath>

namespace coflow {

RequestWriter::RequestWriter(Ports& ports, RequestRouter& router, ReplicaSelector& selector,
                             const Demand& demand, const GatherId& id, const GatherRequest& request,
                             uint32_t shard_count, uint32_t caller_uid)
    : services_(ports.GetServices()),
      transmitter_(ports.GetTransmitter()),
      router_(router),
      selector_(selector),
      demand_(demand),
      id_(id),
      request_(request),
      body_{.service = AsBytes(request.service),
            .service_owner_uid = request.service_owner_uid.value_or(caller_uid),
            .caller_uid = caller_uid,
            .coflow_id = request.id,
            .timeout = request.timeout,
            .weight = request.weight,
            .shard_count = shard_count,
            .sibling_count = request.sibling_count,
            .shedding_rank = request.shedding_rank.value_or(SheddingRank{})} {
  uint64_t upload_size = 0;
  for (const PayloadRef& payload : request.requests) {
    if (payload->GetSize() > services_.GetMaxPlaintextSize()) upload_size += payload->GetSize();
  }
  const bool is_shared = request.requests.size() == 1;
  const uint64_t datagrams_per_shard =
      1 + (is_shared ? ComputePayloadWork(services_, upload_size).datagram_count : 0);
  if (shard_count * datagrams_per_shard >= services_.options.gather.min_relayed_datagram_count) {
    // With groups of this size, the lead and each relay send equally many datagrams.
    relay_group_size_ = std::min<size_t>(std::lround(std::sqrt(shard_count)), kMaxTargetCount);
  }
  if (is_shared) upload_size *= shard_count / relay_group_size_ + relay_group_size_;
  upload_time_ = ports.GetEgress().GetPortTime(ComputePayloadWork(services_, upload_size));
}

CoflowSpec RequestWriter::MakeSpec() const { return MakeGatherSpec(id_, body_, request_.deadline); }

size_t RequestWriter::CountGroup(std::span<const CallTarget> targets) const {
  size_t count = std::min(targets.size(), relay_group_size_);
  for (size_t index = 0; index < count; ++index) {
    if (selector_.NeedsDirectFrames(targets[index].host)) count = std::max<size_t>(index, 1);
  }
  while (count < std::min(targets.size(), kMaxTargetCount) &&
         targets[count].host == targets[count - 1].host) {
    ++count;
  }
  return count;
}

// A slow relay would delay its whole group, and the lead gains nothing by relaying for itself.
// Small differences are ignored, so that healthy hosts take turns.
HostId RequestWriter::ChooseRelay(const TargetList& targets) {
  if (targets.front().host == targets.back().host) return targets.front().host;
  return std::ranges::min(targets, {},
                          [&](const CallTarget& target) {
                            return target.host == id_.lead
                                       ? Duration::max()
                                       : std::chrono::floor<std::chrono::milliseconds>(
                                             selector_.GetPenalty(target.host));
                          })
      .host;
}

RequestFrame RequestWriter::MakeFrame(const ReplyGrant& grant) const {
  return {.gather = id_,
          .issue_time = services_.now,
          .time_left = request_.deadline - services_.now,
          .status = demand_.GetTerms().status,
          .service_class = grant.service_class,
          .granted_size = grant.size,
          .min_announced_size = grant.min_announced_size,
          .is_hedge = is_hedge_};
}

HostId RequestWriter::SendFrame(RequestFrame& frame, bool has_body) {
  PayloadRef payload;
  if (has_body) {
    payload = GetPayload(frame.targets.front().shard_index);
    frame.body.emplace(body_).payload = payload->GetResidentBytes();
  }
  const HostId relay = ChooseRelay(frame.targets);
  router_.Send(relay, frame, payload, {request_.deadline, services_.now + kGrantLifetime});
  return relay;
}

void RequestWriter::SendRequests(std::span<Shard* const> shards, const ReplyGrant& grant) {
  const bool has_body = shards.front()->needs_body;
  const bool is_shared = !has_body || request_.requests.size() == 1;
  (has_body ? services_.metrics.requests_sent : services_.metrics.grants_sent) += shards.size();
  last_grant_ = grant;
  targets_.clear();
  for (const Shard* shard : shards) targets_.push_back({shard->host, shard->index});
  RequestFrame frame = MakeFrame(grant);
  for (std::span rest(targets_); !rest.empty(); rest = rest.subspan(frame.targets.size())) {
    frame.targets.assign(rest.data(), rest.data() + (is_shared ? CountGroup(rest) : 1));
    const HostId relay = SendFrame(frame, has_body);
    for (Shard* shard : shards.last(rest.size()).first(frame.targets.size())) {
      shard->group_index = rest.front().shard_index;
      shard->relays[has_body ? 0 : 1] = relay;
      shard->is_relayed = shard->host != relay;
    }
  }
}

void RequestWriter::SendRetry(Shard& shard, const ReplyGrant& grant) {
  ++services_.metrics.requests_sent;
  RequestFrame frame = MakeFrame(grant);
  frame.is_retry = !shard.needs_body;
  frame.targets = {{shard.host, shard.index}};
  // A large payload is sent again only once the host says that it lacks it.
  SendFrame(frame,
            shard.needs_body || GetPayload(shard.index)->GetSize() <=
                                    router_.GetMaxInlineSize(shard.host, 1, body_.service.size()));
}

void RequestWriter::SendHedge(const Shard& shard, HostId host) {
  ++services_.metrics.requests_sent;
  RequestFrame frame = MakeFrame({.size = last_grant_.size});
  frame.is_hedge = true;
  frame.targets = {{host, shard.index}};
  SendFrame(frame, /*has_body=*/true);
}

void RequestWriter::SendStatus(std::span<const CallTarget> targets, Status status) {
  GatherStatusFrame frame{
      .gather = id_,
      .status = status,
      .cost = body_.cost,
      // A lead that resumes after the deadline reads its socket before it ends the gather.
      .issue_time = std::min(services_.now, request_.deadline)};
  for (; !targets.empty(); targets = targets.subspan(frame.targets.size())) {
    // A few unfinished hosts are likely the slow ones, which make bad relays.
    const size_t count = targets.size() > relay_group_size_ ? CountGroup(targets) : 1;
    frame.targets.assign(targets.data(), targets.data() + count);
    transmitter_.Post(ChooseRelay(frame.targets), frame);
  }
}

}  // namespace coflow
