// Prefixes a gather's requests with its metadata, and those of a gather by host with its shard ids.
//
// A gather that has neither sends its requests unchanged, unless one starts with
// kRequestHeaderMagic; that one gets an empty header.
#pragma once

#include "base/request_prefix.h"

namespace coflow {

// Returns the payloads for GatherRequest::requests, with what they inherit from `parent`.
Result<std::vector<PayloadRef>> EncodeRequests(const GatherOptions& options,
                                               const RequestHeader& parent);

// Removes the header, if there is one, from the front of `payload`.
Result<RequestHeader> ExtractRequestHeader(PayloadRef& payload, uint32_t shard_index);

}  // namespace coflow
