#include "base/gather_requests.h"

#include <absl/strings/ascii.h>

#include "base/error.h"

namespace coflow {
namespace {

Result<> ValidateRange(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} must be {} to {}, got {}", name, minimum,
                   maximum, value);
}

Result<> ValidateServiceName(const std::string& service) {
  return ValidateRange("the size of service", service.size(), 1, kMaxServiceNameBytes);
}

Result<> ValidateShards(const std::vector<ReplicaList>& shards) {
  for (size_t index = 0; index < shards.size(); ++index) {
    const ReplicaList& replicas = shards[index];
    if (replicas.empty() || replicas.size() > kMaxReplicaCount) {
      return MakeError(ErrorCode::kInvalidArgument, "shards[{}] must list 1 to {} replicas, got {}",
                       index, kMaxReplicaCount, replicas.size());
    }
    for (const auto* replica = replicas.begin() + 1; replica != replicas.end(); ++replica) {
      if (std::find(replicas.begin(), replica, *replica) == replica) continue;
      return MakeError(ErrorCode::kInvalidArgument, "shards[{}] lists host {} twice", index,
                       *replica);
    }
  }
  return ValidateRange("the size of shards", shards.size(), 1, kMaxShardCount);
}

Result<> ValidateVersion(std::string_view version) {
  if (version.size() > kMaxVersionBytes)
    return ValidateRange("the size of version", version.size(), 0, kMaxVersionBytes);
  if (std::ranges::all_of(version, absl::ascii_isgraph)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "version must be printable ASCII without spaces, got {:?}", version);
}

Result<> ValidateShardIds(const std::vector<uint64_t>& shard_ids) {
  return ValidateRange("the size of shard_ids", shard_ids.size(), 0, kMaxShardCount);
}

Result<> ValidateAddressing(const GatherRequest& request) {
  if (request.version == kAnyVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "version {:?} is only for registrations; omit it to let the node choose",
                     kAnyVersion);
  }
  if (!request.preferred_hosts.empty() && !request.IsById()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "preferred_hosts needs shard_ids without shards, got {} shards",
                     request.shards.size());
  }
  if (request.IsById() && !request.shards.empty())
    return MakeError(ErrorCode::kInvalidArgument, "a gather by id must not list hosts");
  return (request.IsById() ? ValidateShardIds(request.shard_ids) : ValidateShards(request.shards))
      .and_then([&] { return ValidateVersion(request.version.value_or("")); })
      .and_then([&] { return ValidateVersion(request.tree_version.GetVersion()); })
      .and_then([&] { return ValidateVersion(request.served_version.value_or("")); })
      .and_then([&] {
        return ValidateRange("the size of preferred_hosts", request.preferred_hosts.size(), 0,
                             kMaxShardCount);
      });
}

Result<> ValidateRequestPayloads(const std::vector<PayloadRef>& requests, size_t shard_count) {
  if (requests.size() != 1) {
    if (auto valid = ValidateShardRequestCount(requests.size(), shard_count); !valid) return valid;
  }
  uint64_t total_size = 0;
  uint64_t largest_size = 0;
  for (const PayloadRef& request : requests) {
    total_size += request->GetSize();
    largest_size = std::max(largest_size, request->GetSize());
  }
  return ValidateRange("the size of a request", largest_size, 0, kMaxRequestBytes).and_then([&] {
    return ValidateRange("the total size of shard_requests", total_size, 0, kMaxTotalRequestBytes);
  });
}

}  // namespace

Result<> ValidateShardRequestCount(size_t request_count, size_t shard_count) {
  if (request_count == shard_count) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "shard_requests must have one request for each of the {} shards, got {}",
                   shard_count, request_count);
}

Result<> Validate(const GatherRequest& request) {
  if (request.timeout <= Duration::zero() || request.timeout > kMaxGatherTimeout) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "timeout must be positive and at most {} s, got {} ns",
                     kMaxGatherTimeout / std::chrono::seconds(1), request.timeout.count());
  }
  if (request.expected_handler_time < Duration::zero() ||
      request.expected_handler_time > kMaxGatherTimeout) {
    return MakeError(
        ErrorCode::kInvalidArgument, "expected_handler_time must be 0 to {} s, got {} ns",
        kMaxGatherTimeout / std::chrono::seconds(1), request.expected_handler_time.count());
  }
  const size_t shard_count = request.GetShardCount();
  return ValidateServiceName(request.service)
      .and_then([&] { return ValidateRange("weight", request.weight, 1, kMaxWeight); })
      .and_then([&] { return ValidateAddressing(request); })
      .and_then([&] { return ValidateRequestPayloads(request.requests, shard_count); })
      .and_then(
          [&] { return ValidateRange("min_reply_count", request.min_reply_count, 0, shard_count); })
      .and_then([&] {
        return ValidateRange("required_reply_count", request.required_reply_count, 0, shard_count);
      });
}

Result<> Validate(const ServeRequest& request) {
  return ValidateServiceName(request.service)
      .and_then([&] {
        return ValidateRange("the size of allowed_uids", request.options.allowed_uids.size(), 0,
                             kMaxAllowedUidCount);
      })
      .and_then([&] {
        return ValidateRange("thread_count", request.options.thread_count, 1,
                             kMaxHandlerThreadCount);
      })
      .and_then([&] {
        return ValidateRange("concurrency", request.options.concurrency, 0, kMaxConcurrency);
      })
      .and_then([&] { return ValidateShardIds(request.options.shard_ids); })
      .and_then([&] { return ValidateVersion(request.options.version); });
}

Result<> Validate(const ServiceUpdateRequest& request) {
  const ServiceUpdate& update = request.update;
  return ValidateVersion(update.version.value_or("")).and_then([&] {
    return update.shard_ids ? ValidateShardIds(*update.shard_ids) : Result<>();
  });
}

void ApplyUpdate(ServiceUpdate update, ServeRequest& request) {
  ServeOptions& options = request.options;
  request.has_shard_ids |= update.shard_ids.has_value();
  if (update.shard_ids) options.shard_ids = std::move(*update.shard_ids);
  if (update.version) options.version = std::move(*update.version);
  options.weight = update.weight.value_or(options.weight);
  std::vector<uint64_t>& ids = options.shard_ids;
  if (std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end()) return;
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

Result<> Validate(const AnswerRequest& request) {
  if (request.result) {
    return ValidateRange("the size of a reply", (*request.result)->GetSize(), 0, kMaxReplyBytes);
  }
  return ValidateRange("the size of an error message", request.result.error().message.size(), 0,
                       kMaxShardErrorBytes);
}

}  // namespace coflow
