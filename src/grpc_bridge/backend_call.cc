#include "grpc_bridge/backend_call.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>
#include <zlib.h>

#include <algorithm>
#include <cstring>

#include "base/percent_encoding.h"

namespace coflow {
namespace {

constexpr size_t kMaxStatusBytes = 64 << 10;

// See http-grpc-status-mapping.md of the gRPC project.
grpc::StatusCode ConvertHttpStatus(int http_status) {
  switch (http_status) {
    case 400:
      return grpc::INTERNAL;
    case 401:
      return grpc::UNAUTHENTICATED;
    case 403:
      return grpc::PERMISSION_DENIED;
    case 404:
      return grpc::UNIMPLEMENTED;
    case 431:  // Request Header Fields Too Large, which that table omits. grpc-java sends it.
      return grpc::RESOURCE_EXHAUSTED;
    case 429:
    case 502:
    case 503:
    case 504:
      return grpc::UNAVAILABLE;
    default:
      return grpc::UNKNOWN;
  }
}

BackendResult MakeTooLargeResult() {
  return {{grpc::RESOURCE_EXHAUSTED,
           fmt::format("the server's response exceeds {} bytes", kMaxReplyBytes)}};
}

// Takes the gzip and the zlib format, which gRPC calls deflate.
BackendResult InflateMessage(std::span<char> input) {
  constexpr int kDetectFormat = 32;
  constexpr size_t kMinOutputBytes = 4096;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size())};
  std::string output;
  int code = inflateInit2(&stream, MAX_WBITS + kDetectFormat);
  while (code == Z_OK && stream.total_out <= kMaxReplyBytes) {
    output.resize(std::clamp(2 * stream.total_out, kMinOutputBytes, kMaxReplyBytes + 1));
    stream.next_out = reinterpret_cast<Bytef*>(&output[stream.total_out]);
    stream.avail_out = output.size() - stream.total_out;
    code = inflate(&stream, Z_NO_FLUSH);
  }
  output.resize(stream.total_out);
  inflateEnd(&stream);
  if (output.size() > kMaxReplyBytes) return MakeTooLargeResult();
  if (code == Z_STREAM_END) return {.message = std::move(output)};
  return {{grpc::INTERNAL, "the server's compressed response is neither gzip nor deflate"}};
}

}  // namespace

std::string EncodeMessagePrefix(size_t message_size) {
  const uint32_t size = htonl(message_size);
  std::string prefix(kGrpcPrefixBytes, '\0');
  std::memcpy(&prefix[1], &size, sizeof size);
  return prefix;
}

// At most 8 digits are allowed.
std::string EncodeTimeout(Duration timeout) {
  const int64_t count = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  return std::to_string(std::clamp<int64_t>(count, 1, 99'999'999)) + 'u';
}

void BackendResponse::AddHeader(std::string_view name, std::string_view value) {
  const absl::string_view text(value.data(), value.size());
  if (name == ":status") {
    if (!absl::SimpleAtoi(text, &http_status_)) http_status_ = 0;
  } else if (name == "grpc-status") {
    if (!absl::SimpleAtoi(text, &status_code_.emplace())) status_code_ = grpc::UNKNOWN;
  } else if (name == "grpc-message") {
    status_message_ = DecodePercents(value);
  } else if (name == "grpc-status-details-bin") {
    absl::Base64Unescape(text, &status_details_);
  }
}

bool BackendResponse::AppendData(std::string_view data) {
  is_too_large_ = is_too_large_ || data_.size() + data.size() > kGrpcPrefixBytes + kMaxReplyBytes;
  if (!is_too_large_) data_ += data;
  return !is_too_large_;
}

grpc::Status BackendResponse::GetStatus() const {
  if (!status_code_) {
    return {
        ConvertHttpStatus(http_status_),
        fmt::format("the server's response has HTTP status {} and no grpc-status", http_status_)};
  }
  if (*status_code_ == grpc::OK) return grpc::Status::OK;
  const size_t size = status_message_.size() + status_details_.size();
  if (size > kMaxStatusBytes) {
    return {grpc::RESOURCE_EXHAUSTED,
            fmt::format("the server's status {} has {} bytes; the limit is {}", *status_code_, size,
                        kMaxStatusBytes)};
  }
  const bool is_known = *status_code_ > grpc::OK && *status_code_ <= grpc::UNAUTHENTICATED;
  return {is_known ? static_cast<grpc::StatusCode>(*status_code_) : grpc::UNKNOWN, status_message_,
          status_details_};
}

BackendResult BackendResponse::TakeMessage() {
  uint32_t size = 0;
  if (data_.size() >= kGrpcPrefixBytes) std::memcpy(&size, &data_[1], sizeof size);
  if (data_.size() != kGrpcPrefixBytes + ntohl(size)) {
    return {{grpc::INTERNAL,
             fmt::format("the server's response of {} bytes is not one message", data_.size())}};
  }
  if (data_[0] != 0) return InflateMessage(std::span(data_).subspan(kGrpcPrefixBytes));
  const auto owner = std::make_shared<std::string>(std::move(data_));
  return {.message =
              Buffer::Borrow(std::as_bytes(std::span(*owner)).subspan(kGrpcPrefixBytes), owner)};
}

BackendResult BackendResponse::TakeResult() {
  if (is_too_large_) return MakeTooLargeResult();
  const grpc::Status status = GetStatus();
  return status.ok() ? TakeMessage() : BackendResult{status};
}

BackendResult ConvertStreamError(uint32_t error_code) {
  const std::string message =
      fmt::format("the server ended the call with {}", nghttp2_http2_strerror(error_code));
  switch (error_code) {
    case NGHTTP2_REFUSED_STREAM:
      return {.status = {grpc::UNAVAILABLE, message}, .is_unprocessed = true};
    // A server sends it when it stops, as grpc-java does, or once the call's deadline has passed.
    case NGHTTP2_CANCEL:
      return {{grpc::UNAVAILABLE, message}};
    case NGHTTP2_ENHANCE_YOUR_CALM:
      return {{grpc::RESOURCE_EXHAUSTED, message}};
    case NGHTTP2_INADEQUATE_SECURITY:
      return {{grpc::PERMISSION_DENIED, message}};
    default:
      return {{grpc::INTERNAL, message}};
  }
}

}  // namespace coflow
