#include "store/space_monitor.h"

#include <algorithm>
#include <utility>

#include "store/try.h"

namespace coflow {
namespace {

// The headroom is a share of the stored bytes, so releases restore it even if another process has
// filled the file system. Below the minimum, the log's own reserve is as large.
constexpr uint64_t kStoredBytesPerHeadroomByte = 16;
constexpr uint64_t kMinHeadroomBytes = uint64_t{256} << 10;
constexpr uint64_t kMaxHeadroomBytes = uint64_t{256} << 20;
constexpr uint64_t kChecksPerFlowSpace = 4;

}  // namespace

SpaceMonitor::SpaceMonitor(std::shared_ptr<FileSystem> file_system, Executor& executor,
                           Duration poll_interval, std::function<Usage()> get_usage,
                           std::function<void()> on_space)
    : file_system_(std::move(file_system)),
      executor_(executor),
      poll_interval_(poll_interval),
      get_usage_(std::move(get_usage)),
      on_space_(std::move(on_space)) {
  ApplySample(file_system_->GetAvailableBytes());
}

void SpaceMonitor::NoteWrite(uint64_t byte_count) {
  written_bytes_ += byte_count;
  if (flow_bytes_ > 0 ? written_bytes_ > flow_bytes_ / kChecksPerFlowSpace : !is_poll_scheduled_)
    StartCheck();
}

// The sample follows the blob writes that were submitted before it.
void SpaceMonitor::StartCheck() {
  if (std::exchange(is_checking_, true)) return;
  const auto available_bytes = std::make_shared<uint64_t>();
  const uint64_t sampled_bytes =
      written_bytes_ - std::min(written_bytes_, get_usage_().unwritten_bytes);
  const auto finish_check = [this, available_bytes, sampled_bytes] {
    is_checking_ = false;
    written_bytes_ -= sampled_bytes;
    ApplySample(*available_bytes);
    if (!IsLow()) on_space_();
  };
  executor_.Submit(IoLane::kBlob, {.work =
                                       [file_system = file_system_, available_bytes] {
                                         *available_bytes = file_system->GetAvailableBytes();
                                       },
                                   .completion = finish_check});
}

void SpaceMonitor::ApplySample(uint64_t available_bytes) {
  available_bytes_ = available_bytes;
  headroom_bytes_ =
      std::min(get_usage_().stored_bytes / kStoredBytesPerHeadroomByte, kMaxHeadroomBytes);
  if (headroom_bytes_ < kMinHeadroomBytes) headroom_bytes_ = 0;
  flow_bytes_ = available_bytes - std::min(available_bytes, headroom_bytes_);
  // The writes during the check may have reused allocated space.
  if (IsLow() && get_usage_().unwritten_bytes < flow_bytes_) return StartCheck();
  if (!IsLow() || std::exchange(is_poll_scheduled_, true)) return;
  executor_.StartTimer(poll_interval_, [this] {
    is_poll_scheduled_ = false;
    StartCheck();
  });
}

bool SpaceMonitor::HasRepairSpace(uint64_t byte_count) const {
  return std::max<uint64_t>(byte_count, 1) <= GetRepairSpace();
}

uint64_t SpaceMonitor::GetRepairSpace() const {
  constexpr uint64_t kHeadroomBytesPerKeptByte = 5;
  const uint64_t kept_bytes =
      std::max(headroom_bytes_ / kHeadroomBytesPerKeptByte, kMinHeadroomBytes);
  return available_bytes_ - std::min(available_bytes_, written_bytes_ + kept_bytes);
}

std::optional<Error> SpaceMonitor::GetError() const {
  if (!IsLow()) return std::nullopt;
  return MakeError(ErrorCode::kResourceExhausted,
                   "No space left for flows in {}: the last free bytes are kept for releases. "
                   "Release coflows or free other space",
                   file_system_->GetPath(""))
      .value();
}

}  // namespace coflow
