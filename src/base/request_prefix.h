// The encoding of the metadata and the shard ids that precede a gather's requests. See
// journal/request-metadata.md.
//
// A request has a header if and only if it starts with kRequestHeaderMagic.
#pragma once

#include "base/payload.h"
#include "coflow/gather.h"

namespace coflow {

inline constexpr std::string_view kRequestHeaderMagic = "\xff\xc0\xf1ow\xfeh\x01";

// The header as one shard sees it.
struct RequestHeader {
  Metadata metadata;
  std::optional<uint64_t> shard_id;
  bool is_id_inherited = false;  // `shard_id` is that of the gather's parent.
};

inline bool HasHeaderMagic(Bytes bytes) {
  return std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size())
      .starts_with(kRequestHeaderMagic);
}

// The last id also holds for all later shards, so a single id serves any index.
std::vector<std::byte> EncodeRequestHeader(const Metadata& metadata,
                                           std::span<const uint64_t> shard_ids,
                                           bool is_id_inherited = false);
// Removes the header, if there is one, from the front of `bytes`.
Result<RequestHeader> DecodeRequestHeader(Bytes& bytes, uint32_t shard_index);

}  // namespace coflow
