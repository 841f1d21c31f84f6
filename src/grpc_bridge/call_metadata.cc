#include "grpc_bridge/call_metadata.h"

#include <absl/strings/ascii.h>
#include <grpc/grpc.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace coflow {

bool IsForwardedKey(std::string_view key) {
  constexpr auto kHttpKeys = std::to_array<std::string_view>(
      {"connection", "content-length", "content-type", "host", "keep-alive", "proxy-connection",
       "te", "transfer-encoding", "upgrade", "user-agent"});
  if (key == "grpc-trace-bin" || key == "grpc-tags-bin") return true;
  return !key.starts_with(':') && !key.starts_with("grpc-") && !key.starts_with("coflow-") &&
         std::ranges::count(kHttpKeys, key) == 0;
}

Result<> ValidateGrpcMetadata(std::string_view key, std::string_view value) {
  const grpc_slice key_slice = grpc_slice_from_static_buffer(key.data(), key.size());
  if (grpc_header_key_is_legal(key_slice) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "metadata key must consist of a-z, 0-9, '-', '_' and '.', got {:?}", key);
  }
  if (grpc_is_binary_header(key_slice) == 0 && !std::ranges::all_of(value, absl::ascii_isprint)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "metadata {:?} must be printable ASCII unless its key is NAME-bin, got {:?}",
                     key, value);
  }
  return {};
}

Result<> ValidateMethod(std::string_view method) {
  if (method.starts_with('/') && std::ranges::count(method, '/') == 2 && method[1] != '/' &&
      !method.ends_with('/') && std::ranges::all_of(method, absl::ascii_isgraph)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "method must have the form /package.Service/Method, got {:?}", method);
}

}  // namespace coflow
