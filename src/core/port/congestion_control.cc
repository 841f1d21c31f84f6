#include "core/port/congestion_control.h"

namespace coflow {
namespace {

// A nonce is the id of a control, then the low bits of its count of bytes.
constexpr int kOffsetBits = 40;
constexpr uint64_t kOffsetMask = (uint64_t{1} << kOffsetBits) - 1;
constexpr uint64_t kIdCount = uint64_t{1} << (64 - kOffsetBits);
constexpr uint64_t kMinWindowBytes = 64 << 10;
constexpr uint64_t kMinWindowDatagrams = 8;
constexpr uint64_t kInitialWindowsPerMinimum = 4;
constexpr uint64_t kPingsPerWindow = 4;
// The share of the excess queue that one round removes, and the most of a window.
constexpr double kDecreaseGain = 0.8;
constexpr double kMaxDecrease = 0.5;
// A lost byte takes this part of a byte from the window. Both ends react, each time.
constexpr uint64_t kLossDivisor = 4;
constexpr uint64_t kMaxIncreaseDivisor = 4;
constexpr Duration kMinPongTimeout = std::chrono::milliseconds(2);
constexpr Duration kMaxPongTimeout = std::chrono::milliseconds(500);
constexpr int kMaxTimeoutCount = 4;
constexpr Duration kCongestionMemory = std::chrono::milliseconds(500);
// A window that the link cannot fill still grows to this much link time, which saves Pings.
constexpr Duration kMaxUnusedWindowTime = std::chrono::milliseconds(2);
// A delay that outlasts the minimum window by this time is not this coflow's queue.
constexpr Duration kBaseRttLifetime = std::chrono::seconds(2);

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
      min_window_size_(std::max(kMinWindowBytes, kMinWindowDatagrams * options.mtu)),
      windows_{Window{.target_delay = options.transport.bulk_queue_delay, .ignores_stalls = true},
               Window{.target_delay = options.transport.shared_queue_delay}},
      timer_(timers, [this] { HandleTimeout(); }),
      base_rtt_(table.base_rtt),
      floor_time_(now) {
  table.controls.emplace(id_, this);
  while (table.controls.contains(table.next_id) && table.controls.size() < kIdCount) {
    table.next_id = (table.next_id + 1) % kIdCount;
  }
  for (Window& window : windows_) window.size = kInitialWindowsPerMinimum * min_window_size_;
}

CongestionControl::~CongestionControl() { table_.controls.erase(id_); }

CongestionControl::Mode CongestionControl::GetMode(ServiceClass service_class) const {
  return service_class != ServiceClass::kProtected && table_.HasRecentQueries(now_)
             ? Mode::kYielding
             : Mode::kThroughput;
}

bool CongestionControl::CheckRoom(Mode mode) {
  Window& window = windows_[static_cast<size_t>(mode)];
  if (issued_size_ - acknowledged_size_ < window.size) return true;
  window.was_full = true;
  if (!timer_.IsSet()) {
    const Duration rtt = std::max(options_.initial_rtt, std::ranges::max(samples_));
    timer_.Set(now_ +
               std::min((2 * rtt + kMinPongTimeout) * (1 << timeout_count_), kMaxPongTimeout));
  }
  return false;
}

// The last Pings or their answers are lost, or their peers do not run. Room for another Ping tests
// that.
void CongestionControl::HandleTimeout() {
  const uint64_t size = (GetWindowSize(mode_) << timeout_count_) / kPingsPerWindow;
  acknowledged_size_ = std::min(issued_size_, acknowledged_size_ + size);
  timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutCount);
}

std::optional<PingFrame> CongestionControl::AddBytes(Mode mode, uint64_t size) {
  mode_ = mode;
  issued_size_ += size;
  if (issued_size_ - pinged_size_ < GetWindowSize(mode) / kPingsPerWindow) return std::nullopt;
  pinged_size_ = issued_size_;
  // The peer echoes the nonce, so a Ping needs no state here.
  return PingFrame{.nonce = (id_ << kOffsetBits) | (issued_size_ & kOffsetMask), .sent_time = now_};
}

bool CongestionControl::IsCongested() const {
  return now_ < windows_[static_cast<size_t>(mode_)].decrease_time + kCongestionMemory;
}

void CongestionControl::NoteLoss(uint64_t size) {
  for (Window& window : windows_)
    Shrink(window, window.size - std::min(size / kLossDivisor, window.size / 2));
}

void CongestionControl::HandlePong(const PongFrame& frame, Duration socket_delay) {
  const uint64_t later_size = (issued_size_ - frame.nonce) & kOffsetMask;
  if (later_size >= issued_size_ || frame.ping_time < start_time_ || frame.ping_time > now_) return;
  const uint64_t offset = issued_size_ - later_size;
  if (offset > acknowledged_size_) {
    acknowledged_size_ = offset;
    timer_.Stop();
    timeout_count_ = 0;
  }
  const Duration sample =
      std::max<Duration>(now_ - frame.ping_time - socket_delay, std::chrono::microseconds(1));
  const Duration rtt = AddSample(sample);
  if (sample_count_ < kSampleCount) return;
  UpdateBaseRtt(rtt);
  table_.base_rtt = base_rtt_;
  for (Window& window : windows_) {
    if (frame.ping_time > window.round_time) EndRound(window, rtt, sample);
  }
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
  if (GetWindowSize(mode_) == min_window_size_) {
    if (now_ < floor_time_ + kBaseRttLifetime) return;
    base_rtt_ = floor_rtt_;
  }
  floor_time_ = now_;
  floor_rtt_ = Duration::max();
}

void CongestionControl::EndRound(Window& window, Duration rtt, Duration last_sample) {
  if (window.ignores_stalls) rtt = std::min(rtt, last_sample);
  const Duration target = std::max(base_rtt_, options_.initial_rtt) + window.target_delay;
  const Duration window_time =
      ComputeWireTime(window.size, options_.membership->link_mbps[options_.host]);
  const bool can_grow =
      window.was_full || (rtt < window_time && window_time < kMaxUnusedWindowTime);
  if (rtt > target) {
    const double decrease =
        std::min(kMaxDecrease, kDecreaseGain * (1 - std::chrono::duration<double>(target) / rtt));
    if (window.was_late || !window.ignores_stalls)
      Shrink(window, static_cast<uint64_t>(window.size * (1 - decrease)));
  } else if (can_grow && window.increase_size == 0) {
    window.size *= 2;
  } else if (can_grow) {
    // Equal steps share a bottleneck fairly, and growing ones find free capacity soon.
    window.size += std::min(window.increase_size, window.size / kMaxIncreaseDivisor);
    window.increase_size += min_window_size_ / kMinWindowDatagrams;
  }
  window.round_time = now_;
  window.was_late = rtt > target;
  window.was_full = false;
}

void CongestionControl::Shrink(Window& window, uint64_t size) const {
  window.size = std::max(size, min_window_size_);
  window.decrease_time = now_;
  window.increase_size = min_window_size_ / kMinWindowDatagrams;
}

}  // namespace coflow
