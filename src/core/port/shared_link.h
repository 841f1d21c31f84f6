// The reaction to a queue at a link that this host shares with others, such as a rack's uplink.
//
// The port slows down at once, which keeps the queue short. But slowing every coflow makes those
// with tight deadlines miss, however small they are. So it also lowers a limit on the work of a
// query until the queue is gone. All hosts behind the link see the same queue, and so they
// sacrifice their largest coflows without exchanging a message. See journal/shared-uplinks.md.
#pragma once

#include <array>

#include "core/port/port_tuning.h"

namespace coflow {

class SharedLink {
 public:
  // A probe has waited upstream for `delay`. A full buffer would hold it for `buffer_time`.
  void AddSample(Time now, HostId responder, Duration delay, Duration buffer_time);
  // A datagram was late by `delay` although it had the highest priority.
  void NoteJitter(Duration delay);
  // The share of the recent datagrams that this link has dropped. Few probes cross any one uplink,
  // and a full one drops most of those, so the delays alone would understate its overload.
  void SetLostShare(double share) { lost_share_ = share; }
  // The recent samples had another cause.
  void Clear() { *this = {}; }

  // Whether neither jitter nor the responder's own port explains `delay`.
  [[nodiscard]] bool IsQueueDelay(Duration delay, Duration buffer_time) const {
    return ComputeFill(delay, buffer_time) > kPortTuning.fabric.target_fill;
  }
  // From 0, without an overload. Each unit halves the largest query that the port keeps.
  [[nodiscard]] double GetLevel(Time now) const;
  // The multiple of its usual time that the port allows for each byte.
  [[nodiscard]] double GetSlowdown(Time now) const;
  // Whether the link has a queue, and so no bandwidth left for demoted queries.
  [[nodiscard]] bool IsFull(Time now) const {
    return level_ > 0 && now < queue_time_ + kPortTuning.fabric.queue_memory;
  }

 private:
  // A fill is a delay as a share of that of a full buffer.
  [[nodiscard]] double ComputeFill(Duration delay, Duration buffer_time) const;
  [[nodiscard]] bool IsExpired(Time now) const {
    return now > sample_time_ + kPortTuning.fabric.memory;
  }

  std::array<double, 2> last_fills_{};
  double mean_fill_ = 0;
  double lost_share_ = 0;
  double level_ = 0;
  Duration jitter_{};  // A decaying maximum.
  Time sample_time_ = Time::min();
  Time queue_time_ = Time::min();          // Of the last sample that raised the level.
  HostId queue_responder_ = kUnknownHost;  // Of that sample.
};

}  // namespace coflow
