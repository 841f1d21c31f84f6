#include "core/gather/request_writer.h"

#include <cmath>

namespace coflow {
namespace {

// The ack delay of a call to a further replica. The acknowledgement shows that the lead's own path
// works, and that a replica which is silent afterwards was alive when it got the request.
constexpr uint32_t kImmediateAckDelayUs = 1;

}  // namespace

RequestWriter::RequestWriter(Ports& ports, RequestRouter& router, ReplicaSelector& selector,
                             const Demand& demand, const GatherId& id, const GatherRequest& request,
                             const ShardTable& table, uint32_t caller_uid,
                             const GatherVersion& version)
    : services_(ports.GetServices()),
      transmitter_(ports.GetTransmitter()),
      peers_(ports.GetPeers()),
      table_(table),
      router_(router),
      selector_(selector),
      demand_(demand),
      id_(id),
      request_(request),
      version_(version),
      body_{.service = AsBytes(request.service),
            .service_owner_uid = request.service_owner_uid.value_or(caller_uid),
            .caller_uid = caller_uid,
            .coflow_id = request.id,
            .timeout = request.timeout,
            .weight = request.weight,
            .shard_count = table.GetSize(),
            .sibling_count = request.sibling_count,
            .shedding_rank = request.shedding_rank.value_or(SheddingRank{}),
            .failover_count = request.failover_count,
            .addressing = request.IsById()  ? Addressing::kById
                          : request.version ? Addressing::kByHostAndVersion
                                            : Addressing::kByHost,
            .version = request.served_version.value_or("")} {
  if (request.IsById()) max_shard_id_ = std::ranges::max(request.shard_ids);
  UpdateMaxTargetCount();
  const uint32_t shard_count = table.GetSize();
  uint64_t upload_size = 0;
  for (const PayloadRef& payload : request.requests) {
    if (payload->GetSize() > services_.GetMaxPlaintextSize()) upload_size += payload->GetSize();
  }
  const bool is_shared = request.requests.size() == 1;
  const uint64_t datagrams_per_shard =
      1 + (is_shared ? ComputePayloadWork(services_, upload_size).datagram_count : 0);
  if (shard_count * datagrams_per_shard >= services_.options.gather.min_relayed_datagram_count) {
    // With groups of this size, the lead and each relay send equally many datagrams.
    relay_group_size_ = std::min<size_t>(std::lround(std::sqrt(shard_count)), max_target_count_);
  }
  if (is_shared) upload_size *= shard_count / relay_group_size_ + relay_group_size_;
  upload_time_ = ports.GetEgress().GetPortTime(ComputePayloadWork(services_, upload_size));
}

CoflowSpec RequestWriter::MakeSpec() const { return MakeGatherSpec(id_, body_, request_.deadline); }

void RequestWriter::SetDelays(const DelayModel& delays, Duration ack_delay) {
  body_.reply_delay_us = delays.GetMaxDelay() / 1us;
  body_.usual_delay_us = delays.GetUsualDelay() / 1us;
  body_.ack_delay_us = ack_delay / 1us;
}

size_t RequestWriter::CountGroup(std::span<const CallTarget> targets, size_t group_size) const {
  size_t count = std::min({targets.size(), group_size, max_target_count_});
  for (size_t index = 0; index < count && count > 1; ++index) {
    if (selector_.NeedsDirectFrames(targets[index].host)) count = std::max<size_t>(index, 1);
  }
  while (count < std::min(targets.size(), max_target_count_) &&
         targets[count].host == targets[count - 1].host) {
    ++count;
  }
  // Both sides take a frame that starts and ends with one host as that host's alone. The order by
  // host does not ensure that once held shards have moved.
  const auto is_first_host = [&](const CallTarget& target) {
    return target.host == targets.front().host;
  };
  if (std::ranges::all_of(targets.first(count), is_first_host)) return count;
  while (is_first_host(targets[count - 1])) --count;
  return count;
}

// A slow relay would delay its whole group, and the lead gains nothing by relaying for itself.
HostId RequestWriter::ChooseRelay(const TargetList& targets) {
  if (targets.front().host == targets.back().host) return targets.front().host;
  ReplicaSelector::HostFilter hosts;
  for (const CallTarget& target : targets) hosts.set(target.host % hosts.size());
  HostId relay = targets.front().host;
  Duration min_penalty = Duration::max();
  for (const CallTarget& target : targets) {
    if (target.host == id_.lead) continue;
    const Duration penalty = selector_.GetRelayPenalty(target.host, hosts);
    if (penalty == Duration::zero()) return target.host;
    if (penalty < min_penalty) {
      min_penalty = penalty;
      relay = target.host;
    }
  }
  return relay;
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

// The replies are checked in any case. So the bindings of single services, which nested gathers
// nearly always repeat by themselves, are left out until one has not.
bool RequestWriter::NeedsTreeVersion() const {
  const TreeVersion& tree = version_.GetTree();
  const std::string& version = tree.GetVersion();
  return has_version_conflict_ || tree.PrefersUnversioned() ||
         tree.GetDefaultBinding() != VersionBinding::kNone ||
         (!version.empty() && (body_.addressing != Addressing::kById || version != body_.version));
}

void RequestWriter::UpdateMaxTargetCount() {
  max_target_count_ = RequestRouter::GetMaxTargetCount(
      body_, NeedsTreeVersion() ? version_.GetTree().GetMaxEncodedSize() : 0, max_shard_id_);
}

RequestBody& RequestWriter::AddBody(RequestFrame& frame) const {
  RequestBody& body = frame.body.emplace(body_);
  body.payload = GetPayload(frame.targets.front().shard_index)->GetResidentBytes();
  if (body.addressing == Addressing::kById) {
    for (CallTarget& target : frame.targets)
      target.shard_id = request_.shard_ids[target.shard_index];
  }
  if (NeedsTreeVersion()) body.tree_version = version_.GetRequestTree();
  for (size_t index = 0; table_.HasReplicas() && index < frame.targets.size(); ++index) {
    const Shard& shard = table_.GetShards()[frame.targets[index].shard_index];
    body.declinable_targets |= uint64_t{table_.IsDeclinable(shard)} << index;
  }
  return body;
}

HostId RequestWriter::SendFrame(RequestFrame& frame) {
  PayloadRef payload = frame.body ? GetPayload(frame.targets.front().shard_index) : nullptr;
  const HostId relay = ChooseRelay(frame.targets);
  router_.Send(relay, frame, payload, {request_.deadline, services_.now + kGrantLifetime});
  return relay;
}

void RequestWriter::SendRequests(std::span<Shard* const> shards, const ReplyGrant& grant) {
  const bool has_body = shards.front()->needs_body;
  const bool is_shared = !has_body || request_.requests.size() == 1;
  (has_body ? services_.metrics.requests_sent : services_.metrics.grants_sent) += shards.size();
  last_grant_ = grant;
  UpdateMaxTargetCount();
  const size_t group_size = grant.is_direct && upload_time_ == 0s ? 1 : relay_group_size_;
  targets_.clear();
  for (const Shard* shard : shards) {
    targets_.push_back({shard->host, shard->index});
    peers_.PrefetchPeer(shard->host);
  }
  RequestFrame frame = MakeFrame(grant);
  for (std::span rest(targets_); !rest.empty(); rest = rest.subspan(frame.targets.size())) {
    frame.targets.assign(rest.data(), rest.data() + (is_shared ? CountGroup(rest, group_size) : 1));
    if (has_body) AddBody(frame);
    const HostId relay = SendFrame(frame);
    const bool keeps_fields = has_body && CanAcknowledge(relay);
    for (Shard* shard : shards.last(rest.size()).first(frame.targets.size())) {
      shard->group_index = rest.front().shard_index;
      shard->relays[has_body ? 0 : 1] = relay;
      shard->is_relayed = shard->host != relay;
      if (has_body)
        shard->expects_ack = keeps_fields && (!shard->is_relayed || CanAcknowledge(shard->host));
    }
  }
}

void RequestWriter::SendRetry(Shard& shard, const ReplyGrant& grant) {
  ++services_.metrics.requests_sent;
  RequestFrame frame = MakeFrame(grant);
  frame.is_retry = !shard.needs_body;
  frame.targets = {{shard.host, shard.index}};
  RequestBody& body = AddBody(frame);
  body.failover_count = std::min(body.failover_count + shard.CountFailovers(), kMaxFailoverCount);
  if (shard.crashed_replicas != 0) body.ack_delay_us = kImmediateAckDelayUs;
  if ((shard.declining_replicas & table_.GetReplicaSet(shard, shard.host)) != 0)
    body.declinable_targets = 0;
  // A large payload is sent again only once the host says that it lacks it.
  if (!shard.needs_body &&
      body.payload.size() > router_.GetMaxInlineSize(shard.host, body, frame.targets)) {
    frame.body.reset();
  }
  if (shard.needs_body) shard.expects_ack = CanAcknowledge(shard.host);
  SendFrame(frame);
}

void RequestWriter::SendHedge(const Shard& shard, HostId host) {
  ++services_.metrics.requests_sent;
  RequestFrame frame = MakeFrame({.size = last_grant_.size});
  frame.is_hedge = true;
  frame.targets = {{host, shard.index}};
  RequestBody& body = AddBody(frame);
  body.ack_delay_us = kImmediateAckDelayUs;
  body.declinable_targets = 1;
  SendFrame(frame);
}

GatherStatusFrame RequestWriter::MakeStatusFrame(Status status) const {
  return {.gather = id_,
          .status = status,
          .cost = body_.cost,
          // A lead that resumes after the deadline reads its socket before it ends the gather.
          .issue_time = std::min(services_.now, request_.deadline)};
}

void RequestWriter::SendCancellation(CallTarget target, Duration rival_time, Duration silence) {
  GatherStatusFrame frame = MakeStatusFrame(Status::kMissed);
  frame.targets = {target};
  frame.rival_time_us = rival_time / 1us;
  frame.silence_us = silence / 1us;
  transmitter_.Post(target.host, frame);
}

void RequestWriter::SendStatus(std::span<const CallTarget> targets, Status status) {
  GatherStatusFrame frame = MakeStatusFrame(status);
  for (; !targets.empty(); targets = targets.subspan(frame.targets.size())) {
    // A few unfinished hosts are likely the slow ones, which make bad relays.
    const size_t count =
        targets.size() > relay_group_size_ ? CountGroup(targets, relay_group_size_) : 1;
    frame.targets.assign(targets.data(), targets.data() + count);
    transmitter_.Post(ChooseRelay(frame.targets), frame);
  }
}

}  // namespace coflow
