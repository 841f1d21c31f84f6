// Keeps the reservations of the ingress port from overflowing its socket.
//
// The socket is a queue that the event loop drains, often more slowly than the link fills it. No
// window bounds reservations, because their handlers can take any time. So they are paced at the
// loop's rate, in bursts that the socket holds. See journal/socket-overflow.md.
#pragma once

#include "core/port/port_capacity.h"

namespace coflow {

class SocketPacer {
 public:
  SocketPacer(const NodeServices& services, const PortCapacity& capacity)
      : services_(services), capacity_(capacity) {}

  // Call in each Poll. `arrived` was read since the last one, and `reserved` is still awaited.
  void Update(PortWork arrived, PortWork reserved);
  // Other leads' requests wait behind the replies in the socket, so the next bursts are short.
  void SetDelaysCalls(bool delays_calls) {
    late_request_time_ = delays_calls ? services_.now : Time::min();
  }
  void Charge(PortWork work) { idle_time_ = std::max(idle_time_, services_.now) + GetTime(work); }
  // The time at which to try again, unless `work` can be reserved now.
  [[nodiscard]] std::optional<Time> FindWaitEnd(PortWork work) const;
  // The wire bytes that can be reserved at once.
  [[nodiscard]] double ComputeRoom() const;

 private:
  // A host can lead one gather in several seconds.
  static constexpr Duration kLateRequestMemory = 5s;

  [[nodiscard]] bool DelaysCalls() const {
    return services_.now < late_request_time_ + kLateRequestMemory;
  }
  [[nodiscard]] Duration GetMaxBacklog() const;
  // The time that the loop needs to read `work`.
  [[nodiscard]] Duration GetTime(PortWork work) const;
  // The same for the longest burst at the link's rate that the socket holds.
  [[nodiscard]] Duration ComputeBurstTime() const;

  const NodeServices& services_;
  const PortCapacity& capacity_;
  Time idle_time_;  // When the loop will have read all that was reserved.
  Time late_request_time_ = Time::min();
  double unsaturated_mbps_ = kPortTuning.ingress.initial_read_mbps;
  // The bytes since the loop's total busy time was `period_start_`.
  uint64_t period_bytes_ = 0;
  Duration period_start_{};
};

}  // namespace coflow
