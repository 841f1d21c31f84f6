#include "grpc_bridge/gather_messages.h"

#include <google/protobuf/stubs/common.h>

#include "base/error.h"
#include "grpc_bridge/call_metadata.h"
#include "grpc_bridge/trace_key_filter.h"

namespace coflow {
namespace {

static_assert(v1::GatherUpdate::STATUS_MISSED == static_cast<int>(Status::kMissed));
static_assert(v1::GatherUpdate::MISS_REASON_REFUSED == static_cast<int>(MissReason::kRefused));
static_assert(v1::GatherUpdate::MISS_REASON_NODE_LOST == static_cast<int>(MissReason::kNodeLost));

Result<Duration> ConvertMicroseconds(std::string_view field, uint64_t value_us) {
  constexpr uint64_t kMaxValueUs = kMaxGatherTimeout / std::chrono::microseconds(1);
  if (value_us <= kMaxValueUs) return std::chrono::microseconds(value_us);
  return MakeError(ErrorCode::kInvalidArgument, "{} must be at most {}, got {}", field, kMaxValueUs,
                   value_us);
}

// A tenth of the call's time is left for the last response, which names the absent shards.
Result<Duration> ComputeGatherTimeout(uint64_t timeout_us, const grpc::ServerContext& context) {
  const auto deadline = context.deadline();
  if (timeout_us == 0 && deadline == std::chrono::system_clock::time_point::max()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "timeout_us must be positive if the call has no deadline, got 0");
  }
  const Duration call_timeout = (deadline - std::chrono::system_clock::now()) / 10 * 9;
  if (call_timeout <= Duration::zero()) {
    return MakeError(ErrorCode::kMissed, "the call's deadline has passed");
  }
  return ConvertMicroseconds("timeout_us", timeout_us).map([&](Duration timeout) {
    return std::min(timeout_us == 0 ? kMaxGatherTimeout : timeout, call_timeout);
  });
}

Result<> AppendHosts(std::string_view field, const google::protobuf::RepeatedField<uint32_t>& ids,
                     std::vector<HostId>& hosts) {
  for (const uint32_t id : ids) {
    if (id >= kUnknownHost)
      return MakeError(ErrorCode::kInvalidArgument, "{} must be below {}, got {}", field,
                       kUnknownHost, id);
    hosts.push_back(id);
  }
  return {};
}

Result<> AddShards(v1::GatherRequest& request, GatherOptions& options) {
  const bool has_shard_requests = std::ranges::any_of(
      request.shards(), [](const v1::Shard& shard) { return !shard.request().empty(); });
  const bool has_shard_ids = std::ranges::any_of(request.shards(), &v1::Shard::has_id);
  const bool is_by_id = std::ranges::all_of(request.shards(), [](const v1::Shard& shard) {
    return shard.has_id() && shard.replicas().empty();
  });
  for (v1::Shard& shard : *request.mutable_shards()) {
    const size_t index = options.shards.size();
    if (!is_by_id) {
      if (auto added = AppendHosts("replicas", shard.replicas(), options.shards.emplace_back());
          !added) {
        return MakeError(added.error().code, "shards[{}].{}", index, added.error().message);
      }
    }
    if (has_shard_requests)
      options.shard_requests.emplace_back(std::move(*shard.mutable_request()));
    if (has_shard_ids) options.shard_ids.push_back(shard.has_id() ? shard.id() : index);
  }
  if (request.has_version()) options.version = request.version();
  return AppendHosts("preferred_hosts", request.preferred_hosts(), options.preferred_hosts);
}

// A parser rejects a whole message if one of its strings is not UTF-8.
std::string ReplaceInvalidUtf8(std::string text) {
  for (size_t index = 0; index < text.size(); ++index) {
    index += google::protobuf::internal::UTF8SpnStructurallyValid(
        {text.data() + index, text.size() - index});
    if (index < text.size()) text[index] = '?';
  }
  return text;
}

void FillTiming(const ReplyTiming& timing, v1::ShardTiming& message) {
  constexpr std::chrono::microseconds kUnit(1);
  if (timing.request_delay) message.set_request_delay_us(*timing.request_delay / kUnit);
  if (timing.network_time) message.set_network_time_us(*timing.network_time / kUnit);
  if (timing.host_delay) message.set_host_delay_us(*timing.host_delay / kUnit);
  if (timing.queue_time) message.set_queue_time_us(*timing.queue_time / kUnit);
  if (timing.handler_time) message.set_handler_time_us(*timing.handler_time / kUnit);
  if (timing.callback_delay) message.set_callback_delay_us(*timing.callback_delay / kUnit);
  message.set_attempt_count(timing.attempt_count);
  message.set_retry_count(timing.retry_count);
}

}  // namespace

Result<GatherOptions> BuildGatherOptions(v1::GatherRequest& request,
                                         const grpc::ServerContext& context) {
  const auto timeout = ComputeGatherTimeout(request.timeout_us(), context);
  if (!timeout) return tl::unexpected(timeout.error());
  const auto handler_time =
      ConvertMicroseconds("expected_handler_time_us", request.expected_handler_time_us());
  if (!handler_time) return tl::unexpected(handler_time.error());

  GatherOptions options;
  options.service = request.service();
  options.request = std::move(*request.mutable_request());
  options.timeout = *timeout;
  options.expected_handler_time = *handler_time;
  options.min_reply_count = request.min_reply_count();
  options.required_reply_count = request.required_reply_count();
  options.id = request.id();
  if (request.has_weight()) options.weight = request.weight();
  if (request.has_service_owner_uid()) options.service_owner_uid = request.service_owner_uid();
  if (auto added = AddShards(request, options); !added) return tl::unexpected(added.error());
  if (!request.method().empty()) {
    if (auto valid = ValidateMethod(request.method()); !valid) return tl::unexpected(valid.error());
    options.metadata.emplace_back(kMethodKey, request.method());
  }
  for (const auto& [alias, value] : context.client_metadata()) {
    const std::string_view key = RestoreTraceKey({alias.data(), alias.size()});
    if (!IsForwardedKey(key)) continue;
    options.metadata.emplace_back(std::string(key.begin(), key.end()),
                                  std::string(value.begin(), value.end()));
  }
  return options;
}

v1::ShardResult BuildShardResult(const Reply& reply) {
  v1::ShardResult result;
  result.set_shard_index(reply.shard_index);
  result.set_host(reply.host);
  if (const ReplyTiming timing = reply.GetTiming(); timing.attempt_count > 0)
    FillTiming(timing, *result.mutable_timing());
  if (!reply.error) {
    result.set_reply(std::string(reply.payload.GetText()));
    return result;
  }
  const DecodedStatus decoded = DecodeStatus(*reply.error);
  v1::ShardError& error = *result.mutable_error();
  error.set_code(decoded.status.error_code());
  error.set_message(ReplaceInvalidUtf8(decoded.status.error_message()));
  error.set_details(decoded.status.error_details());
  error.set_is_truncated(decoded.id.has_value());
  return result;
}

v1::GatherUpdate BuildUpdateMessage(const GatherUpdate& update) {
  v1::GatherUpdate message;
  message.set_status(static_cast<v1::GatherUpdate::Status>(update.status));
  message.set_at_risk(update.at_risk);
  message.set_miss_reason(static_cast<v1::GatherUpdate::MissReason>(update.miss_reason));
  message.set_reply_count(update.reply_count);
  message.set_version(update.version);
  message.mutable_absent_shards()->Add(update.absent_shards.begin(), update.absent_shards.end());
  return message;
}

}  // namespace coflow
