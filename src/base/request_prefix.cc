// A header is the magic, the number of pairs, each key and value, and then the shard ids as runs:
// the number of runs and, for each, its length and its stride. Each id is the previous one, or 0,
// plus the stride of its run, modulo 2^64. So consecutive or equal ids take a few bytes in all.
// A run of length 0 marks an inherited id.
#include "base/request_prefix.h"

#include "base/codec.h"
#include "base/error.h"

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

}  // namespace

std::vector<std::byte> EncodeRequestHeader(const Metadata& metadata,
                                           std::span<const uint64_t> shard_ids,
                                           bool is_id_inherited) {
  std::vector<std::byte> header;
  Encoder encoder(header);
  encoder.PutRaw(std::as_bytes(std::span(kRequestHeaderMagic)));
  encoder(metadata.size());
  for (const auto& [key, value] : metadata) encoder(key, value);
  std::vector<ShardIdRun> runs = ComputeRuns(shard_ids);
  if (is_id_inherited) runs.emplace_back();
  encoder(runs);
  return header;
}

Result<RequestHeader> DecodeRequestHeader(Bytes& bytes, uint32_t shard_index) {
  RequestHeader header;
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
    header.is_id_inherited |= run.length == 0;
    const uint64_t length = std::min<uint64_t>(run.length, remaining_count);
    header.shard_id = header.shard_id.value_or(0) + length * static_cast<uint64_t>(run.stride);
    remaining_count -= length;
  }
  if (!decoder.IsValid()) {
    return MakeError(ErrorCode::kInvalidArgument, "the request of {} bytes has a malformed header",
                     bytes.size());
  }
  bytes = bytes.last(decoder.GetRemainingSize());
  return header;
}

}  // namespace coflow
