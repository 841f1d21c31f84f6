// Bounds the bytes that a bulk coflow has in the network at one port of this host, for a path that
// is slower than link_mbps. Each coflow has its own window, so that a slow peer does not slow the
// coflows that do not involve it. See journal/congestion-control.md.
//
// A Ping follows every quarter of a window. It travels in the control queue, so it measures the
// delay that bulk causes for deadline traffic: none where the network honours DSCP, and the whole
// queue where it does not. Its Pong also acknowledges the bytes before it. The median of the last
// round trips, which are usually to different peers, leaves out the queues at their ends of the
// path; each peer controls those itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/options.h"
#include "core/timer.h"
#include "wire/frames.h"

namespace coflow {

class CongestionControl;

// What the controls of one node share.
struct CongestionTable {
  // The control whose Ping `frame` may answer, or null.
  [[nodiscard]] CongestionControl* Find(const PongFrame& frame) const;

  absl::flat_hash_map<uint64_t, CongestionControl*> controls;  // By the high bits of their nonces.
  uint64_t next_id = 0;
  // The latest of any control. A new one would mistake the queue of earlier coflows for the path.
  Duration base_rtt = Duration::max();
};

class CongestionControl {
 public:
  // `now` is the node's clock.
  CongestionControl(const NodeOptions& options, PortSide side, const Time& now, TimerQueue& timers,
                    CongestionTable& table);
  CongestionControl(const CongestionControl&) = delete;
  CongestionControl& operator=(const CongestionControl&) = delete;
  ~CongestionControl();

  // Returns false if the window is full. A Pong or a timer then causes a Poll.
  bool CheckRoom();
  // Counts bytes that were sent or granted. The caller posts the Ping, if any, to their peer.
  // With `has_queries`, Pings are more frequent, because they also serve the QueryMonitor.
  std::optional<PingFrame> AddBytes(uint64_t size, bool has_queries);
  void NoteLoss(uint64_t size);
  // Requires that the table found this control for `frame`. `socket_delay` is left out of the round
  // trip, and `min_base_rtt` bounds the base from below. Returns the queueing delay.
  Duration HandlePong(const PongFrame& frame, Duration min_base_rtt, Duration socket_delay = {});

  [[nodiscard]] PortSide GetSide() const { return side_; }
  // The window has shrunk recently.
  [[nodiscard]] bool IsCongested() const;
  [[nodiscard]] uint64_t GetWindowSize() const { return window_size_; }

 private:
  static constexpr size_t kSampleCount = 5;

  void HandleTimeout();
  // Returns the median of the last samples.
  Duration AddSample(Duration sample);
  void UpdateBaseRtt(Duration rtt);
  void EndRound(Duration rtt, Duration base_rtt);
  void Shrink(uint64_t size);

  const NodeOptions& options_;
  const PortSide side_;
  const Time& now_;
  const Time start_time_;
  CongestionTable& table_;
  const uint64_t id_;
  const uint64_t min_window_size_;
  uint64_t window_size_;
  uint64_t increase_size_ = 0;  // Of the next round; 0 during slow start.
  Time round_time_;             // A round ends with the answer to a Ping that was sent after this.
  Time decrease_time_ = Time::min();
  Time ping_time_;
  bool was_late_ = false;  // The last round exceeded the target.
  bool was_full_ = false;  // In this round.

  // Cumulative byte counts.
  uint64_t issued_size_ = 0;
  uint64_t pinged_size_ = 0;
  uint64_t acknowledged_size_ = 0;
  int timeout_count_ = 0;  // Since the last acknowledgement.
  Timer timer_;

  std::array<Duration, kSampleCount> samples_{};
  uint64_t sample_count_ = 0;
  Duration base_rtt_;
  // Since the window was last above its minimum.
  Time floor_time_;
  Duration floor_rtt_ = Duration::max();
};

}  // namespace coflow
