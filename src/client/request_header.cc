#include "client/request_header.h"

#include "base/error.h"
#include "base/gather_requests.h"
#include "client/buffer.h"
#include "ipc/payloads.h"

namespace coflow {
namespace {

Result<> ValidateMetadata(const Metadata& metadata) {
  size_t size = 0;
  for (const auto& [key, value] : metadata) {
    if (key.empty()) return MakeError(ErrorCode::kInvalidArgument, "metadata has an empty key");
    size += key.size() + value.size();
  }
  if (metadata.size() <= kMaxMetadataCount && size <= kMaxMetadataBytes) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "metadata must have at most {} pairs and {} bytes, got {} pairs and {} bytes",
                   kMaxMetadataCount, kMaxMetadataBytes, metadata.size(), size);
}

// Checks what a GatherRequest, which has one list for both kinds of request, cannot show.
Result<> ValidateShardLists(const GatherOptions& options) {
  const size_t shard_count =
      options.shards.empty() ? options.shard_ids.size() : options.shards.size();
  if (shard_count == 0)
    return MakeError(ErrorCode::kInvalidArgument, "shard_ids or shards must not be empty");
  if (!options.shard_ids.empty() && options.shard_ids.size() != shard_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "shard_ids must have one id for each of the {} shards, got {}", shard_count,
                     options.shard_ids.size());
  }
  if (options.shard_requests.empty()) return {};
  if (!options.request.GetBytes().empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "request must be empty if shard_requests is not, got {} bytes",
                     options.request.GetBytes().size());
  }
  return ValidateShardRequestCount(options.shard_requests.size(), shard_count);
}

Metadata MergeMetadata(const Metadata& own, const Metadata& inherited) {
  Metadata metadata = own;
  std::ranges::copy_if(inherited, std::back_inserter(metadata), [&](const auto& pair) {
    return std::ranges::count(own, pair.first, &Metadata::value_type::first) == 0;
  });
  return metadata;
}

PayloadRef PrependHeader(const Metadata& metadata, std::span<const uint64_t> shard_ids,
                         bool is_id_inherited, const Buffer& request) {
  if (metadata.empty() && shard_ids.empty() && !HasHeaderMagic(request)) {
    return BufferConverter::GetPayload(request);
  }
  const std::vector<std::byte> header = EncodeRequestHeader(metadata, shard_ids, is_id_inherited);
  auto payload = MemoryPayload::Allocate(header.size() + request.GetBytes().size());
  CopyBytes(request, CopyBytes(header, payload->GetMutableBytes().data()));
  return payload;
}

}  // namespace

Result<std::vector<PayloadRef>> EncodeRequests(const GatherOptions& options,
                                               const RequestHeader& parent) {
  const Metadata metadata = MergeMetadata(options.metadata, parent.metadata);
  if (auto valid = ValidateShardLists(options).and_then([&] { return ValidateMetadata(metadata); });
      !valid) {
    return tl::unexpected(valid.error());
  }
  // The frames of a gather by id carry its ids.
  const bool has_own_ids = !options.shards.empty() && !options.shard_ids.empty();
  std::span<const uint64_t> shard_ids;
  if (has_own_ids) shard_ids = options.shard_ids;
  const bool is_id_inherited = options.shard_ids.empty() && parent.shard_id;
  if (is_id_inherited) shard_ids = {&*parent.shard_id, 1};
  if (options.shard_requests.empty()) {
    return std::vector{PrependHeader(metadata, shard_ids, is_id_inherited, options.request)};
  }
  std::vector<PayloadRef> requests;
  requests.reserve(options.shard_requests.size());
  for (const Buffer& request : options.shard_requests) {
    requests.push_back(
        PrependHeader(metadata, has_own_ids ? shard_ids.subspan(requests.size(), 1) : shard_ids,
                      is_id_inherited, request));
  }
  return requests;
}

Result<RequestHeader> ExtractRequestHeader(PayloadRef& payload, uint32_t shard_index) {
  Bytes bytes = payload->GetResidentBytes();
  if (!HasHeaderMagic(bytes)) return RequestHeader{};
  Result<RequestHeader> header = DecodeRequestHeader(bytes, shard_index);
  if (!header) return header;
  payload = ipc::BorrowBytes(bytes, payload);
  return ValidateMetadata(header->metadata).and_then([&] { return std::move(header); });
}

}  // namespace coflow
