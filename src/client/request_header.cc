// A header is the magic, the number of pairs, each key and value, and then the shard ids as runs:
// the number of runs and, for each, its length and its stride. Each id is the previous one, or 0,
// plus the stride of its run, modulo 2^64. So consecutive or equal ids take a few bytes in all.
#include "client/request_header.h"

#include "base/codec.h"
#include "base/error.h"
#include "base/gather_requests.h"
#include "client/buffer.h"
#include "ipc/payloads.h"

namespace coflow {
namespace {

struct ShardIdRun {
  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(length, stride);
  }

  uint32_t length = 0;
  int64_t stride = 0;
};

bool HasHeaderMagic(Bytes bytes) {
  return std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size())
      .starts_with(kRequestHeaderMagic);
}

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
  const size_t shard_count = options.shards.size();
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

std::vector<ShardIdRun> ComputeRuns(std::span<const uint64_t> shard_ids) {
  std::vector<ShardIdRun> runs;
  uint64_t previous_id = 0;
  for (const uint64_t id : shard_ids) {
    const auto stride = static_cast<int64_t>(id - std::exchange(previous_id, id));
    if (runs.empty() || runs.back().stride != stride) runs.push_back({.stride = stride});
    ++runs.back().length;
  }
  return runs;
}

// The last id also holds for all later shards, so a single id serves any index.
PayloadRef PrependHeader(const Metadata& metadata, std::span<const uint64_t> shard_ids,
                         const Buffer& request) {
  if (metadata.empty() && shard_ids.empty() && !HasHeaderMagic(request)) {
    return BufferConverter::GetPayload(request);
  }
  std::vector<std::byte> header;
  Encoder encoder(header);
  encoder.PutRaw(std::as_bytes(std::span(kRequestHeaderMagic)));
  encoder(metadata.size());
  for (const auto& [key, value] : metadata) encoder(key, value);
  encoder(ComputeRuns(shard_ids));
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
  std::span<const uint64_t> shard_ids = options.shard_ids;
  if (shard_ids.empty() && parent.shard_id) shard_ids = {&*parent.shard_id, 1};
  if (options.shard_requests.empty()) {
    return std::vector{PrependHeader(metadata, shard_ids, options.request)};
  }
  std::vector<PayloadRef> requests;
  requests.reserve(options.shard_requests.size());
  for (const Buffer& request : options.shard_requests) {
    requests.push_back(PrependHeader(
        metadata, options.shard_ids.empty() ? shard_ids : shard_ids.subspan(requests.size(), 1),
        request));
  }
  return requests;
}

Result<RequestHeader> ExtractRequestHeader(PayloadRef& payload, uint32_t shard_index) {
  RequestHeader header;
  const Bytes bytes = payload->GetResidentBytes();
  if (!HasHeaderMagic(bytes)) return header;
  Decoder decoder(bytes.subspan(kRequestHeaderMagic.size()));
  uint64_t count = 0;
  decoder(count);
  decoder.Require(count <= kMaxMetadataCount);
  while (header.metadata.size() < count && decoder.IsValid()) {
    auto& [key, value] = header.metadata.emplace_back();
    decoder(key, value);
  }
  decoder(count);
  for (uint64_t remaining_count = uint64_t{shard_index} + 1; count > 0 && decoder.IsValid();
       --count) {
    ShardIdRun run;
    decoder(run);
    const uint64_t length = std::min<uint64_t>(run.length, remaining_count);
    header.shard_id = header.shard_id.value_or(0) + length * static_cast<uint64_t>(run.stride);
    remaining_count -= length;
  }
  if (!decoder.IsValid()) {
    return MakeError(ErrorCode::kInvalidArgument, "the request of {} bytes has a malformed header",
                     bytes.size());
  }
  payload = ipc::BorrowBytes(bytes.last(decoder.GetRemainingSize()), payload);
  return ValidateMetadata(header.metadata).map([&] { return std::move(header); });
}

}  // namespace coflow
