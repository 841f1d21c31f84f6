// Bounds the bytes that a bulk coflow has in the network at one port of this host, for a path that
// is slower than link_mbps. Each coflow has its own windows, so that a slow peer does not slow the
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
  [[nodiscard]] bool HasRecentQueries(Time now) const {
    return now < query_time + std::chrono::seconds(1);
  }

  absl::flat_hash_map<uint64_t, CongestionControl*> controls;  // By the high bits of their nonces.
  uint64_t next_id = 0;
  // The latest of any control. A new one would mistake the queue of earlier coflows for the path.
  Duration base_rtt = Duration::max();
  Time query_time = Time::min();  // When this host last sent or received a flow of a query.
};

class CongestionControl {
 public:
  // Selects the target for the queueing delay. Each has its own window.
  enum class Mode : uint8_t {
    kThroughput,  // TransportOptions::bulk_queue_delay
    kYielding,    // TransportOptions::shared_queue_delay
  };

  // `now` is the node's clock.
  CongestionControl(const NodeOptions& options, PortSide side, const Time& now, TimerQueue& timers,
                    CongestionTable& table);
  CongestionControl(const CongestionControl&) = delete;
  CongestionControl& operator=(const CongestionControl&) = delete;
  ~CongestionControl();

  // Returns false if the window is full. A Pong or a timer then causes a Poll.
  bool CheckRoom(Mode mode);
  // Counts bytes that were sent or granted. The caller posts the Ping, if any, to their peer.
  std::optional<PingFrame> AddBytes(Mode mode, uint64_t size);
  void NoteLoss(uint64_t size);
  // Requires that the table found this control for `frame`. `socket_delay` is left out of the round
  // trip.
  void HandlePong(const PongFrame& frame, Duration socket_delay = {});

  // The mode for bytes in `service_class`.
  [[nodiscard]] Mode GetMode(ServiceClass service_class) const;
  [[nodiscard]] PortSide GetSide() const { return side_; }
  // The window in use has shrunk recently.
  [[nodiscard]] bool IsCongested() const;
  [[nodiscard]] uint64_t GetWindowSize(Mode mode) const {
    return windows_[static_cast<size_t>(mode)].size;
  }

 private:
  static constexpr size_t kSampleCount = 5;

  struct Window {
    Duration target_delay;
    // A stall of either host delays all Pings in flight, but only a queue outlasts their round.
    bool ignores_stalls = false;
    uint64_t size;
    uint64_t increase_size;  // Of the next round; 0 during slow start.
    Time round_time;         // A round ends with the answer to a Ping that was sent after this.
    Time decrease_time = Time::min();
    bool was_late = false;  // The last round exceeded the target.
    bool was_full = false;  // In this round.
  };

  void HandleTimeout();
  // Returns the median of the last samples.
  Duration AddSample(Duration sample);
  void UpdateBaseRtt(Duration rtt);
  void EndRound(Window& window, Duration rtt, Duration last_sample);
  void Shrink(Window& window, uint64_t size) const;

  const NodeOptions& options_;
  const PortSide side_;
  const Time& now_;
  const Time start_time_;
  CongestionTable& table_;
  const uint64_t id_;
  const uint64_t min_window_size_;
  std::array<Window, 2> windows_;
  Mode mode_ = Mode::kThroughput;  // Of the last bytes.

  // Cumulative byte counts.
  uint64_t issued_size_ = 0;
  uint64_t pinged_size_ = 0;
  uint64_t acknowledged_size_ = 0;
  int timeout_count_ = 0;  // Since the last acknowledgement.
  Timer timer_;

  std::array<Duration, kSampleCount> samples_{};
  uint64_t sample_count_ = 0;
  Duration base_rtt_;
  // Since the window in use was last above its minimum.
  Time floor_time_;
  Duration floor_rtt_ = Duration::max();
};

}  // namespace coflow
