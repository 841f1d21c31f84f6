#include "core/port/congestion_control.h"

#include "core/port/port_tuning.h"

namespace coflow {
namespace {

// A nonce is the id of a control, then the low bits of its count of bytes.
constexpr int kOffsetBits = 40;
constexpr uint64_t kOffsetMask = (uint64_t{1} << kOffsetBits) - 1;
constexpr uint64_t kIdCount = uint64_t{1} << (64 - kOffsetBits);

}  // namespace

CongestionControl* CongestionTable::Find(const PongFrame& frame) const {
  const auto found = controls.find(frame.nonce >> kOffsetBits);
  return found == controls.end() ? nullptr : found->second;
}

CongestionControl::CongestionControl(const NodeOptions& options, PortSide side, const Time& now,
                                     TimerQueue& timers, CongestionTable& table)
    : options_(options),
      side_(side),
      now_(now),
      start_time_(now),
      table_(table),
      id_(table.next_id),
      min_window_size_(std::max(kPortTuning.congestion.min_window_bytes,
                                kPortTuning.congestion.min_window_datagrams * options.mtu)),
      window_size_(kPortTuning.congestion.initial_windows_per_minimum * min_window_size_),
      ping_time_(now),
      timer_(timers, [this] { HandleTimeout(); }),
      base_rtt_(table.base_rtt),
      floor_time_(now) {
  table.controls.emplace(id_, this);
  while (table.controls.contains(table.next_id) && table.controls.size() < kIdCount) {
    table.next_id = (table.next_id + 1) % kIdCount;
  }
}

CongestionControl::~CongestionControl() { table_.controls.erase(id_); }

bool CongestionControl::CheckRoom() {
  if (issued_size_ - acknowledged_size_ < window_size_) return true;
  was_full_ = true;
  if (!timer_.IsSet()) {
    const Duration rtt = std::max(options_.initial_rtt, std::ranges::max(samples_));
    timer_.Set(now_ +
               std::min((2 * rtt + kPortTuning.congestion.min_pong_timeout) * (1 << timeout_count_),
                        kPortTuning.congestion.max_pong_timeout));
  }
  return false;
}

// The last Pings or their answers are lost, or their peers do not run. Room for another Ping tests
// that.
void CongestionControl::HandleTimeout() {
  const uint64_t size = (window_size_ << timeout_count_) / kPortTuning.congestion.pings_per_window;
  acknowledged_size_ = std::min(issued_size_, acknowledged_size_ + size);
  timeout_count_ = std::min(timeout_count_ + 1, kPortTuning.congestion.max_timeout_count);
}

std::optional<PingFrame> CongestionControl::AddBytes(uint64_t size, bool has_queries) {
  issued_size_ += size;
  const bool is_overdue = has_queries && now_ >= ping_time_ + kPortTuning.max_bulk_ping_interval;
  if (!is_overdue &&
      issued_size_ - pinged_size_ < window_size_ / kPortTuning.congestion.pings_per_window)
    return std::nullopt;
  ping_time_ = now_;
  pinged_size_ = issued_size_;
  // The peer echoes the nonce, so a Ping needs no state here.
  return PingFrame{.nonce = (id_ << kOffsetBits) | (issued_size_ & kOffsetMask), .sent_time = now_};
}

bool CongestionControl::IsCongested() const {
  return now_ < decrease_time_ + kPortTuning.congestion.congestion_memory;
}

void CongestionControl::NoteLoss(uint64_t size) {
  Shrink(window_size_ - std::min(size / kPortTuning.congestion.loss_divisor, window_size_ / 2));
}

Duration CongestionControl::HandlePong(const PongFrame& frame, Duration min_base_rtt,
                                       Duration socket_delay) {
  const uint64_t later_size = (issued_size_ - frame.nonce) & kOffsetMask;
  if (later_size >= issued_size_ || frame.ping_time < start_time_ || frame.ping_time > now_)
    return {};
  const uint64_t offset = issued_size_ - later_size;
  if (offset > acknowledged_size_) {
    acknowledged_size_ = offset;
    timer_.Stop();
    timeout_count_ = 0;
  }
  const Duration sample =
      std::max<Duration>(now_ - frame.ping_time - socket_delay, std::chrono::microseconds(1));
  const Duration rtt = AddSample(sample);
  if (sample_count_ < kSampleCount) return {};
  UpdateBaseRtt(rtt);
  table_.base_rtt = base_rtt_;
  const Duration base_rtt = std::max(base_rtt_, min_base_rtt);
  if (frame.ping_time > round_time_) EndRound(std::min(rtt, sample), base_rtt);
  return rtt - base_rtt;
}

Duration CongestionControl::AddSample(Duration sample) {
  samples_[sample_count_++ % kSampleCount] = sample;
  std::array sorted = samples_;
  std::ranges::sort(sorted);
  return sorted[kSampleCount / 2];
}

// A minimum that expired while this coflow keeps a queue would rise by that queue each time.
void CongestionControl::UpdateBaseRtt(Duration rtt) {
  base_rtt_ = std::min(base_rtt_, rtt);
  floor_rtt_ = std::min(floor_rtt_, rtt);
  if (window_size_ == min_window_size_) {
    if (now_ < floor_time_ + kPortTuning.congestion.base_rtt_lifetime) return;
    base_rtt_ = floor_rtt_;
  }
  floor_time_ = now_;
  floor_rtt_ = Duration::max();
}

void CongestionControl::EndRound(Duration rtt, Duration base_rtt) {
  const Duration target = base_rtt + options_.transport.bulk_queue_delay;
  const Duration window_time = ComputeWireTime(window_size_, options_.GetOwnLinkMbps());
  const bool can_grow = was_full_ || (rtt < window_time &&
                                      window_time < kPortTuning.congestion.max_unused_window_time);
  if (rtt > target) {
    const double decrease = std::min(
        kPortTuning.congestion.max_decrease,
        kPortTuning.congestion.decrease_gain * (1 - std::chrono::duration<double>(target) / rtt));
    // A stall of either host delays all Pings in flight, but only a queue outlasts their round.
    if (was_late_) Shrink(static_cast<uint64_t>(window_size_ * (1 - decrease)));
  } else if (can_grow && increase_size_ == 0) {
    window_size_ *= 2;
  } else if (can_grow) {
    // Equal steps share a bottleneck fairly, and growing ones find free capacity soon.
    window_size_ +=
        std::min(increase_size_, window_size_ / kPortTuning.congestion.max_increase_divisor);
    increase_size_ += min_window_size_ / kPortTuning.congestion.min_window_datagrams;
  }
  round_time_ = now_;
  was_late_ = rtt > target;
  was_full_ = false;
}

void CongestionControl::Shrink(uint64_t size) {
  window_size_ = std::max(size, min_window_size_);
  decrease_time_ = now_;
  increase_size_ = min_window_size_ / kPortTuning.congestion.min_window_datagrams;
}

}  // namespace coflow
