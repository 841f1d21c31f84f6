#pragma once

#include <grpcpp/server_context.h>
#include <grpcpp/support/async_stream.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "coflow_gather.grpc.pb.h"

namespace coflow {

// The responses of one Gather call. gRPC allows one write at a time, so whatever arrives during a
// write goes into the next response. Thread-safe; it must be owned by a shared_ptr.
class ResponseWriter : public std::enable_shared_from_this<ResponseWriter> {
 public:
  // `total_queued_bytes` counts the unwritten results of all calls.
  explicit ResponseWriter(std::atomic<size_t>& total_queued_bytes)
      : total_queued_bytes_(total_queued_bytes) {}

  grpc::ServerContext& GetContext() { return context_; }
  grpc::ServerAsyncWriter<v1::GatherResponse>& GetStream() { return stream_; }

  // Keeps `token` until the last operation of the call has completed.
  void HoldToken(std::shared_ptr<void> token) { token_ = std::move(token); }

  // Fails the call with RESOURCE_EXHAUSTED if the callers have left too many bytes unread.
  void WriteResult(v1::ShardResult result);
  void WriteUpdate(v1::GatherUpdate update);
  // Ends the call after the queued responses and `last_update`. Later writes do nothing.
  void Finish(v1::GatherUpdate last_update);
  // Ends the call at once, and discards the queued responses.
  void Fail(grpc::Status status);

 private:
  struct QueuedResponse {
    v1::GatherResponse message;
    size_t result_bytes = 0;
  };

  // These require `mutex_`.
  QueuedResponse& GetOpenResponse(size_t added_bytes);
  void DiscardQueue(grpc::Status status);
  void StartWrite();

  std::shared_ptr<void> token_;
  std::atomic<size_t>& total_queued_bytes_;
  grpc::ServerContext context_;
  grpc::ServerAsyncWriter<v1::GatherResponse> stream_{&context_};
  std::mutex mutex_;
  std::deque<QueuedResponse> queue_;
  std::optional<grpc::Status> final_status_;
  bool is_writing_ = false;  // Stays set after the last operation.
};

}  // namespace coflow
