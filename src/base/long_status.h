// The part of grpc_bridge/status_codec.h that a node must know.
#pragma once

#include <string_view>

namespace coflow {

inline constexpr std::string_view kGrpcStatusPrefix = "gRPC status ";
inline constexpr std::string_view kStatusServicePrefix = "grpc-status#";

// Whether a shard's error names a longer one, which its caller fetches with a further call.
constexpr bool IsTruncatedStatus(std::string_view error_message) {
  return error_message.starts_with(kGrpcStatusPrefix) &&
         error_message.find(" id=") < error_message.find(": ");
}

}  // namespace coflow
