// One unary gRPC call, as HTTP/2 headers and data. See PROTOCOL-HTTP2.md of the gRPC project.
#pragma once

#include <grpcpp/support/status.h>

#include <optional>
#include <string>
#include <vector>

#include "coflow/gather.h"

namespace coflow {

struct BackendRequest {
  std::string method;
  Metadata metadata;  // The values of "-bin" keys are in base64.
  Buffer message;
  Time deadline;
};

struct BackendResult {
  grpc::Status status;
  Buffer message;
  bool is_unprocessed = false;  // The server has certainly not run the call.
};

inline constexpr size_t kGrpcPrefixBytes = 5;  // A compression flag, and a big-endian size.

std::string EncodeMessagePrefix(size_t message_size);
// The value of "grpc-timeout".
std::string EncodeTimeout(Duration timeout);

// Collects the headers, data and trailers of a response, which is not trusted.
class BackendResponse {
 public:
  void AddHeader(std::string_view name, std::string_view value);
  // Returns false once the message exceeds kMaxReplyBytes.
  [[nodiscard]] bool AppendData(std::string_view data);
  // Call it once, at the end of the stream or after AppendData has failed.
  BackendResult TakeResult();

 private:
  [[nodiscard]] grpc::Status GetStatus() const;
  BackendResult TakeMessage();

  int http_status_ = 0;
  std::optional<int> status_code_;
  std::string status_message_;
  std::string status_details_;
  std::string data_;
  bool is_too_large_ = false;
};

// The result of a stream that ended with the HTTP/2 `error_code` instead of a status.
BackendResult ConvertStreamError(uint32_t error_code);

}  // namespace coflow
