// How the method and the metadata of a gRPC call travel as the metadata of a coflow request.
#pragma once

#include <string_view>

#include "coflow/types.h"

namespace coflow {

inline constexpr std::string_view kMethodKey = "coflow-grpc-method";
inline constexpr std::string_view kVersionKey = "coflow-version";
// The id of a call in its bridge's BridgeCallTable, in decimal.
inline constexpr std::string_view kCallIdKey = "coflow-call-id";

// False for the keys that belong to one hop: those of HTTP/2 and gRPC, and the prefix "coflow-",
// which a server can therefore trust to come from its bridge.
bool IsForwardedKey(std::string_view key);

// The gRPC library aborts the process if a call has metadata that fails this check.
Result<> ValidateGrpcMetadata(std::string_view key, std::string_view value);

// Accepts "/package.Service/Method".
Result<> ValidateMethod(std::string_view method);

}  // namespace coflow
