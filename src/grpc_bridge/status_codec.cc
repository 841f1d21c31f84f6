#include "grpc_bridge/status_codec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/long_status.h"

namespace coflow {
namespace {

constexpr size_t kMaxInlineStatusBytes = 256;  // Fits in a datagram of the smallest MTU.
// Holds 1,024 of the largest statuses, whose details are 64 KiB before their encoding.
constexpr size_t kMaxLongStatusBytes = 96 << 20;
// A bridge fetches a status at once. A library's caller, or one that has failed over, never does.
constexpr Duration kFetchTimeout = std::chrono::seconds(5);

ErrorCode ConvertToErrorCode(const grpc::Status& status) {
  if (IsDroppedCall(status)) return ErrorCode::kUnavailable;
  switch (status.error_code()) {
    // These fail over.
    case grpc::UNAVAILABLE:
      return ErrorCode::kUnavailable;
    case grpc::RESOURCE_EXHAUSTED:
      return ErrorCode::kResourceExhausted;
    case grpc::NOT_FOUND:
      return ErrorCode::kNotFound;
    case grpc::INTERNAL:
    case grpc::UNKNOWN:  // Of an exception in the handler.
      return ErrorCode::kInternal;
    case grpc::DATA_LOSS:
      return ErrorCode::kDataLoss;
    // These are final.
    case grpc::PERMISSION_DENIED:
    case grpc::UNAUTHENTICATED:
      return ErrorCode::kPermissionDenied;
    case grpc::ALREADY_EXISTS:
    case grpc::ABORTED:
    case grpc::FAILED_PRECONDITION:
      return ErrorCode::kConflict;
    case grpc::CANCELLED:
    case grpc::DEADLINE_EXCEEDED:
      return ErrorCode::kMissed;
    default:
      return ErrorCode::kInvalidArgument;
  }
}

grpc::StatusCode ConvertToStatusCode(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return grpc::INVALID_ARGUMENT;
    case ErrorCode::kPermissionDenied:
      return grpc::PERMISSION_DENIED;
    case ErrorCode::kNotFound:
      return grpc::NOT_FOUND;
    case ErrorCode::kConflict:
      return grpc::FAILED_PRECONDITION;
    case ErrorCode::kResourceExhausted:
      return grpc::RESOURCE_EXHAUSTED;
    case ErrorCode::kMissed:
      return grpc::DEADLINE_EXCEEDED;
    case ErrorCode::kDataLoss:
      return grpc::DATA_LOSS;
    case ErrorCode::kUnavailable:
      return grpc::UNAVAILABLE;
    case ErrorCode::kInternal:
      return grpc::INTERNAL;
    default:
      return grpc::UNKNOWN;
  }
}

std::string FormatGrpcStatus(const grpc::Status& status, std::string_view attribute) {
  return fmt::format("{}{}{}: {}", kGrpcStatusPrefix, static_cast<int>(status.error_code()),
                     attribute, status.error_message());
}

std::optional<DecodedStatus> ParseGrpcStatus(absl::string_view text) {
  const size_t header_end = text.find(": ");
  absl::string_view header = text.substr(0, header_end);
  if (header_end == absl::string_view::npos ||
      !absl::ConsumePrefix(&header, std::string(kGrpcStatusPrefix))) {
    return std::nullopt;
  }
  std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(header, ' ');
  auto& [code_text, attribute] = fields;
  int code = 0;
  if (!absl::SimpleAtoi(code_text, &code) || code == grpc::OK) return std::nullopt;
  std::string details;
  std::optional<StatusId> id;
  if (absl::ConsumePrefix(&attribute, "details=")) {
    if (!absl::Base64Unescape(attribute, &details)) return std::nullopt;
  } else if (absl::ConsumePrefix(&attribute, "id=")) {
    const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(attribute, '.');
    if (!absl::SimpleAtoi(parts.first, &id.emplace().process_id) ||
        !absl::SimpleAtoi(parts.second, &id->index)) {
      return std::nullopt;
    }
  }
  if (code < 0 || code > grpc::UNAUTHENTICATED) code = grpc::UNKNOWN;
  return DecodedStatus{
      {static_cast<grpc::StatusCode>(code), std::string(text.substr(header_end + 2)), details}, id};
}

}  // namespace

bool IsDroppedCall(const grpc::Status& status) {
  return status.error_code() == grpc::CANCELLED && status.error_message() == "CANCELLED" &&
         status.error_details().empty();
}

std::string GetStatusServiceName(uint64_t process_id) {
  return fmt::format("{}{}", kStatusServicePrefix, process_id);
}

DecodedStatus DecodeStatus(const Error& error) {
  return ParseGrpcStatus(error.message)
      .value_or(DecodedStatus{{ConvertToStatusCode(error.code), error.message}});
}

StatusEncoder::StatusEncoder() {
  std::random_device device;
  process_id_ = std::uniform_int_distribution<uint64_t>()(device);
}

Error StatusEncoder::EncodeStatus(const grpc::Status& status, uint32_t caller_uid, Time deadline) {
  const std::string details = absl::Base64Escape(status.error_details());
  std::string text = FormatGrpcStatus(status, details.empty() ? "" : " details=" + details);
  if (text.size() > kMaxInlineStatusBytes) {
    const std::lock_guard lock(mutex_);
    long_status_bytes_ += text.size();
    // A fetch is seldom repeated, because the node retains its reply.
    while (!fetched_indexes_.empty() &&
           (long_status_bytes_ > kMaxLongStatusBytes || fetched_indexes_.front() < first_index_)) {
      if (const uint64_t index = fetched_indexes_.front(); index >= first_index_) {
        long_status_bytes_ -=
            std::exchange(long_statuses_[index - first_index_].text, {}).GetText().size();
      }
      fetched_indexes_.pop_front();
    }
    while (!long_statuses_.empty() &&
           (long_status_bytes_ > kMaxLongStatusBytes ||
            long_statuses_.front().deadline < Clock::now() - kFetchTimeout)) {
      long_status_bytes_ -= long_statuses_.front().text.GetText().size();
      long_statuses_.pop_front();
      ++first_index_;
    }
    const uint64_t index = first_index_ + long_statuses_.size();
    long_statuses_.push_back(
        {caller_uid, std::move(text), deadline, std::min(deadline, Clock::now() + kFetchTimeout)});
    text = FormatGrpcStatus(status, fmt::format(" id={}.{}", process_id_, index))
               .substr(0, kMaxInlineStatusBytes);
  }
  return {ConvertToErrorCode(status), std::move(text)};
}

void StatusEncoder::AnswerFetch(const Request& request) {
  const std::string index_text(request.GetPayload().GetText().substr(0, 20));
  std::unique_lock lock(mutex_);
  uint64_t index = 0;
  if (!absl::SimpleAtoi(index_text, &index) || index - first_index_ >= long_statuses_.size() ||
      long_statuses_[index - first_index_].caller_uid != request.GetCallerUid() ||
      long_statuses_[index - first_index_].text.GetText().empty()) {
    lock.unlock();
    return request.Fail(
        {ErrorCode::kNotFound, fmt::format("no status has index {:?}", index_text)});
  }
  const Buffer text = long_statuses_[index - first_index_].text;
  if (std::exchange(long_statuses_[index - first_index_].fetch_deadline, Time::min()) !=
      Time::min())
    fetched_indexes_.push_back(index);
  status_fetched_.notify_all();
  lock.unlock();
  request.Reply(text);
}

void StatusEncoder::WaitForFetches() {
  std::unique_lock lock(mutex_);
  while (!long_statuses_.empty()) {
    const Time deadline =
        std::ranges::max_element(long_statuses_, {}, &LongStatus::fetch_deadline)->fetch_deadline;
    if (deadline <= Clock::now()) return;
    status_fetched_.wait_until(lock, deadline);
  }
}

}  // namespace coflow
