// How a gRPC status travels as the error of a shard.
//
// A status is never a reply, which would count toward a complete gather and prevent a failover. It
// is the text "gRPC status CODE[ details=BASE64]: MESSAGE". An error has to fit in one datagram, so
// a longer status becomes "gRPC status CODE id=ID: START OF MESSAGE", and the caller's bridge
// fetches the whole text by that id from the status service of the same host.
#pragma once

#include <grpcpp/support/status.h>

#include <deque>
#include <mutex>

#include "coflow/gather.h"

namespace coflow {

inline constexpr std::string_view kStatusServiceSuffix = ".status";

// Checks that the name leaves room for kStatusServiceSuffix.
Result<> ValidateBridgeServiceName(std::string_view service);

struct DecodedStatus {
  grpc::Status status;
  std::optional<uint64_t> id;  // Set if `status` is truncated.
};

// An error that no bridge encoded gets the nearest gRPC code.
DecodedStatus DecodeStatus(const Error& error);

// Encodes statuses, and keeps the most recent long ones for their callers. Thread-safe.
class StatusEncoder {
 public:
  StatusEncoder();

  // The error's code fails over exactly if another replica could avoid `status`.
  Error EncodeStatus(const grpc::Status& status, uint32_t caller_uid);

  // The handler of the status service. The request's payload is an id in decimal.
  void AnswerFetch(const Request& request) const;

 private:
  struct LongStatus {
    uint32_t caller_uid = 0;
    Buffer text;
  };

  mutable std::mutex mutex_;
  std::deque<LongStatus> long_statuses_;  // Their ids are consecutive.
  uint64_t first_id_;  // Random at first, so that no id of an earlier process matches.
};

}  // namespace coflow
