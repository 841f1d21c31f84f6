#include "grpc_bridge/response_writer.h"

#include <fmt/format.h>

#include "grpc_bridge/completion_loop.h"

namespace coflow {
namespace {

// Well below the 4 MiB that a gRPC client accepts by default. A larger result is sent alone.
constexpr size_t kMaxBatchBytes = 1 << 20;
constexpr size_t kMaxTotalQueuedBytes = 256 << 20;

}  // namespace

void ResponseWriter::WriteResult(v1::ShardResult result) {
  const std::lock_guard lock(mutex_);
  if (final_status_) return;
  const size_t size = result.ByteSizeLong() + sizeof result;
  // A call whose queue is empty is being read, so it is not the one to fail.
  if (!queue_.empty() && total_queued_bytes_ + size > kMaxTotalQueuedBytes) {
    DiscardQueue({grpc::RESOURCE_EXHAUSTED,
                  fmt::format("the bridge's callers have left more than {} bytes of replies unread",
                              kMaxTotalQueuedBytes)});
  } else {
    QueuedResponse& response = GetOpenResponse(size);
    *response.message.add_results() = std::move(result);
    response.result_bytes += size;
    total_queued_bytes_ += size;
  }
  StartWrite();
}

void ResponseWriter::WriteUpdate(v1::GatherUpdate update) {
  const std::lock_guard lock(mutex_);
  if (final_status_) return;
  *GetOpenResponse(0).message.mutable_update() = std::move(update);
  StartWrite();
}

void ResponseWriter::Finish(v1::GatherUpdate last_update) {
  const std::lock_guard lock(mutex_);
  if (final_status_) return;
  *GetOpenResponse(0).message.mutable_update() = std::move(last_update);
  final_status_ = grpc::Status::OK;
  StartWrite();
}

void ResponseWriter::Fail(grpc::Status status) {
  const std::lock_guard lock(mutex_);
  DiscardQueue(std::move(status));
  StartWrite();
}

ResponseWriter::QueuedResponse& ResponseWriter::GetOpenResponse(size_t added_bytes) {
  if (queue_.empty() || queue_.back().message.has_update() ||
      queue_.back().result_bytes + added_bytes > kMaxBatchBytes) {
    queue_.emplace_back();
  }
  return queue_.back();
}

void ResponseWriter::DiscardQueue(grpc::Status status) {
  for (const QueuedResponse& response : queue_) total_queued_bytes_ -= response.result_bytes;
  queue_.clear();
  final_status_ = std::move(status);
}

void ResponseWriter::StartWrite() {
  if (is_writing_ || (queue_.empty() && !final_status_)) return;
  is_writing_ = true;
  const auto make_last_tag = [this] { return MakeTag([self = shared_from_this()](bool) {}); };
  if (queue_.empty()) return stream_.Finish(*final_status_, make_last_tag());
  const QueuedResponse response = std::move(queue_.front());
  queue_.pop_front();
  total_queued_bytes_ -= response.result_bytes;
  if (queue_.empty() && final_status_) {
    return stream_.WriteAndFinish(response.message, {}, *final_status_, make_last_tag());
  }
  stream_.Write(response.message, MakeTag([self = shared_from_this()](bool is_ok) {
                  const std::lock_guard lock(self->mutex_);
                  if (!is_ok) return self->DiscardQueue(grpc::Status::CANCELLED);
                  self->is_writing_ = false;
                  self->StartWrite();
                }));
}

}  // namespace coflow
