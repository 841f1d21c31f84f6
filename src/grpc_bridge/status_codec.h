// How a gRPC status travels as the error of a shard.
//
// A status is never a reply, which would count toward a complete gather and prevent a failover. It
// is the text "gRPC status CODE[ details=BASE64]: MESSAGE". An error has to fit in one datagram, so
// a longer status becomes "gRPC status CODE id=PROCESS.INDEX: START OF MESSAGE", and the caller's
// bridge fetches the whole text from the status service of that process. Each process has its own,
// because several can serve one service on one host.
#pragma once

#include <grpcpp/support/status.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "coflow/gather.h"

namespace coflow {

struct StatusId {
  uint64_t process_id = 0;  // Random.
  uint64_t index = 0;
};

// A server on gRPC's C core gives this status to the calls that it drops unstarted at its shutdown.
bool IsDroppedCall(const grpc::Status& status);

std::string GetStatusServiceName(uint64_t process_id);

struct DecodedStatus {
  grpc::Status status;
  std::optional<StatusId> id;  // Set if `status` is truncated.
};

// An error that no bridge encoded gets the nearest gRPC code.
DecodedStatus DecodeStatus(const Error& error);

// Encodes statuses, and keeps the most recent long ones for their callers. Thread-safe.
class StatusEncoder {
 public:
  StatusEncoder();

  // The error's code fails over exactly if another replica could avoid `status`.
  Error EncodeStatus(const grpc::Status& status, uint32_t caller_uid, Time deadline);

  [[nodiscard]] std::string GetServiceName() const { return GetStatusServiceName(process_id_); }
  // The handler of the status service. The request's payload is a StatusId::index in decimal.
  void AnswerFetch(const Request& request);
  // Blocks until each long status has been fetched, or its caller can be expected not to fetch it.
  void WaitForFetches();

 private:
  struct LongStatus {
    uint32_t caller_uid = 0;
    Buffer text;          // Empty once it has been evicted.
    Time deadline;        // Of its call.
    Time fetch_deadline;  // Time::min() once it has been fetched.
  };

  uint64_t process_id_;
  std::mutex mutex_;
  std::condition_variable status_fetched_;
  std::deque<LongStatus> long_statuses_;  // Their indexes are consecutive.
  uint64_t first_index_ = 0;
  std::deque<uint64_t> fetched_indexes_;  // These are evicted first.
  size_t long_status_bytes_ = 0;
};

}  // namespace coflow
