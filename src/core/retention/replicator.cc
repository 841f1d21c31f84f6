#include "core/retention/replicator.h"

namespace coflow {
namespace {

constexpr FlowId kDescriptionFlow = 0;
constexpr FlowId kPayloadFlow = 1;
constexpr int kMaxAttempts = 4;
constexpr Duration kMaxCheckInterval = 1s;
constexpr RequestHandle kIgnoredReply{Replicator::kClientId, 0};

struct Description {
  CoflowSpec spec;
  FlowId flow_id = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(spec, flow_id);
  }
};

}  // namespace

Replicator::Transfer::Transfer(Replicator& owner, uint64_t id)
    : timer(owner.context_.timers, [&owner, id] { owner.HandleTimeout(id); }) {}

Replicator::Transfer& Replicator::AddTransfer(uint64_t& id) {
  id = next_id_++;
  return transfers_.try_emplace(id, *this, id).first->second;
}

void Replicator::HandleSend(RequestHandle handle, SendRequest request) {
  StartReplica(handle, std::move(request), 0);
}

bool Replicator::HasOtherAttempt(CoflowKey key, FlowId flow_id, uint64_t checksum) const {
  const auto first = attempts_.lower_bound({key, flow_id, 0});
  return first != attempts_.end() && (*first)[0] == key && (*first)[1] == flow_id &&
         (*first)[2] != checksum;
}

void Replicator::StartReplica(RequestHandle handle, SendRequest request, int attempt_count) {
  const NodeOptions& options = context_.options;
  const CoflowSpec& spec = request.spec;
  const std::vector<HostId> hosts =
      peers_.ChooseHosts(ComputeFingerprint(request.flow_id, ComputeKey(spec)) + attempt_count, 1);
  // A short coflow of an earlier incarnation accepts no new attempt, and the copy of one could be
  // pulled back in place of the accepted one.
  const bool is_orphaned =
      spec.lead == options.host && !context_.IsCurrentLead(spec) && !IsBulk(spec);
  if (hosts.empty() || is_orphaned || callbacks_.is_closed(spec))
    return callbacks_.send(handle, std::move(request));
  // The coflow depends on its lead anyway, so that choice adds no host that could slow it.
  const HostId host = spec.lead != options.host && attempt_count == 0 ? spec.lead : hosts.front();
  const CoflowOptions replica{
      .id = context_.random(),
      .timeout = spec.timeout,
      .weight = spec.weight,
      .finish_late = true,
      .flows = {{kDescriptionFlow, host, options.host}, {kPayloadFlow, host, options.host}}};
  uint64_t id = 0;
  Transfer& transfer = AddTransfer(id);
  attempts_.insert({ComputeKey(spec), request.flow_id, request.checksum});
  transfer.handle = handle;
  transfer.replica_spec =
      *BuildSpec(replica, {options.host, options.boot_id, kOwnerUid}, context_.now);
  transfer.backup_host = host;
  transfer.attempt_count = attempt_count + 1;
  transfer.request = std::move(request);
  transfer.timer.Set(context_.now + context_.GetRetransmissionTimeout());

  const SendRequest& original = transfer.request;
  const auto description =
      MemoryPayload::Copy(Encode(Description{original.spec, original.flow_id}));
  callbacks_.submit(kIgnoredReply, OpenRequest{transfer.replica_spec, replica.flows});
  callbacks_.send(kIgnoredReply, {transfer.replica_spec, kDescriptionFlow, host,
                                  ComputeChecksum(description->GetResidentBytes()), description});
  callbacks_.send({kClientId, id},
                  {transfer.replica_spec, kPayloadFlow, host, original.checksum, original.payload});
}

void Replicator::HandleInboundCoflow(const CoflowSpec& spec) {
  if (spec.owner_uid != kOwnerUid) return;
  uint64_t id = 0;
  Transfer& transfer = AddTransfer(id);
  transfer.replica_spec = spec;
  transfer.timer.Set(context_.now);
}

void Replicator::HandleTimeout(uint64_t id) {
  Transfer& transfer = transfers_.at(id);
  if (transfer.backup_host == kUnknownHost) {
    callbacks_.submit({kClientId, id}, ReadRequest{transfer.replica_spec});
  } else if (callbacks_.is_closed(transfer.request.spec)) {
    callbacks_.submit(kIgnoredReply, CancelRequest{transfer.replica_spec});
    HandleOriginReply(id, Done{});
  } else if (peers_.IsUnreachable(transfer.backup_host) && transfer.attempt_count < kMaxAttempts) {
    // The last attempt waits for its host, so that a short partition does not fail the flow.
    HandleOriginReply(id, Error{ErrorCode::kUnavailable, "the backup host is unreachable"});
  } else {
    transfer.timer.Set(context_.now +
                       std::max(context_.GetRetransmissionTimeout(),
                                std::min(transfer.replica_spec.timeout / 32, kMaxCheckInterval)));
  }
}

void Replicator::HandleOriginReply(uint64_t id, const NodeReply& reply) {
  auto entry = transfers_.extract(id);
  Transfer& transfer = entry.mapped();
  const SendRequest& original = transfer.request;
  attempts_.erase(attempts_.find({ComputeKey(original.spec), original.flow_id, original.checksum}));
  const auto* error = std::get_if<Error>(&reply);
  if (error == nullptr) return callbacks_.send(transfer.handle, std::move(transfer.request));
  callbacks_.submit(kIgnoredReply, CancelRequest{transfer.replica_spec});
  if (transfer.attempt_count < kMaxAttempts && error->code != ErrorCode::kDataLoss) {
    StartReplica(transfer.handle, std::move(transfer.request), transfer.attempt_count);
  } else {
    Error failure = *error;
    if (failure.code != ErrorCode::kDataLoss) {
      failure = {ErrorCode::kUnavailable,
                 "no other host could keep a second copy of the flow: " + failure.message};
    }
    context_.environment.SendReply(transfer.handle, std::move(failure));
  }
}

void Replicator::HandleBackupReply(uint64_t id, const NodeReply& reply) {
  Transfer& transfer = transfers_.at(id);
  const auto* error = std::get_if<Error>(&reply);
  if (error != nullptr && error->code == ErrorCode::kUnavailable) {
    transfer.timer.Set(context_.now + 1s);
    return;
  }
  if (const auto* data = std::get_if<FlowData>(&reply);
      data != nullptr && data->flows.size() == 2) {
    std::vector<StoredFlow> flows = data->flows;
    std::ranges::sort(flows, {}, &StoredFlow::id);
    const Description description = DecodePayload<Description>(flows[kDescriptionFlow].payload);
    const StoredFlow& flow = flows[kPayloadFlow];
    if (ValidateSpec(description.spec)) {
      return callbacks_.backup({kClientId, id},
                               {description.spec, description.flow_id, transfer.replica_spec.lead,
                                flow.checksum, flow.payload},
                               transfer.replica_spec.lead_boot_id);
    }
  }
  callbacks_.submit(kIgnoredReply, ReleaseRequest{transfer.replica_spec});
  transfers_.erase(id);
}

void Replicator::HandleReply(uint64_t request_id, NodeReply reply) {
  if (request_id != 0) replies_.emplace_back(request_id, std::move(reply));
}

bool Replicator::Poll() {
  if (replies_.empty()) return false;
  for (const auto& [id, reply] : std::exchange(replies_, {})) {
    const auto found = transfers_.find(id);
    if (found == transfers_.end()) continue;
    if (found->second.backup_host == kUnknownHost) {
      HandleBackupReply(id, reply);
    } else {
      HandleOriginReply(id, reply);
    }
  }
  return true;
}

}  // namespace coflow
