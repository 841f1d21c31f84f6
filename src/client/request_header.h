// Carries the metadata and the shard ids of a gather as a prefix of its requests, so that nodes and
// the wire format know nothing of either. See journal/request-metadata.md.
//
// A request has a header if and only if it starts with kRequestHeaderMagic. A gather that uses
// neither feature sends its requests unchanged, unless one starts with those bytes; that one gets
// an empty header.
#pragma once

#include "base/payload.h"
#include "coflow/gather.h"

namespace coflow {

inline constexpr std::string_view kRequestHeaderMagic = "\xff\xc0\xf1ow\xfeh\x01";

// The header as one shard sees it.
struct RequestHeader {
  Metadata metadata;
  std::optional<uint64_t> shard_id;
};

// Returns the payloads for GatherRequest::requests, with what they inherit from `parent`.
Result<std::vector<PayloadRef>> EncodeRequests(const GatherOptions& options,
                                               const RequestHeader& parent);

// Removes the header, if there is one, from the front of `payload`.
Result<RequestHeader> ExtractRequestHeader(PayloadRef& payload, uint32_t shard_index);

}  // namespace coflow
