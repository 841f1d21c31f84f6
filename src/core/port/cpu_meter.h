// Measures what datagrams cost the event loop, which both ports share.
//
// An idle loop handles each datagram in a wake-up of its own, at many times the cost that it has in
// a batch. So the cost is known only while the loop is nearly always busy. It includes all else
// that the loop does at that time, such as the clients' requests. See
// journal/measured-capacity.md.
#pragma once

#include <array>

#include "core/port/port_tuning.h"
#include "core/port/port_work.h"

namespace coflow {

class CpuMeter {
 public:
  explicit CpuMeter(const NodeServices& services)
      : services_(services), start_time_(services.now) {}

  // Call for all datagrams that are sent or received.
  void NoteDatagrams(PortWork work) { period_.cost_bytes += ComputeCostBytes(work); }
  // Call for each datagram that is read. The time for which the first of an iteration has waited is
  // the loop's wait for a core. It counts toward saturation, but is no cost of the datagrams.
  void NoteSocketDelay();
  // An iteration of the loop took `time`.
  void NoteBusyTime(Duration time);

  // Datagrams may be waiting for the loop, so their delay says nothing about the network.
  [[nodiscard]] bool IsBusy() const { return services_.now < busy_expiry_; }
  // The total time in which the loop ran, or had left datagrams in the socket. A wait for a core
  // after a sleep does not count, because less work would not shorten it.
  [[nodiscard]] Duration GetLoadedTime() const { return loaded_time_; }
  // The loop's time for `work`, or zero unless the loop has recently been saturated.
  [[nodiscard]] Duration GetTime(PortWork work) const {
    if (services_.now >= expiry_) return {};
    return Duration(static_cast<int64_t>(ComputeCostBytes(work) * nanoseconds_per_byte_));
  }
  // The same by the last bursts of datagrams, however long ago, or zero. It can be too high.
  [[nodiscard]] Duration GetBurstTime(PortWork work) const {
    return Scale(bursts_.busy_time,
                 1.0 * ComputeCostBytes(work) / std::max<uint64_t>(bursts_.cost_bytes, 1));
  }

 private:
  static constexpr size_t kSampleCount = 4;

  struct Period {
    Duration busy_time{};
    Duration wait_time{};
    uint64_t cost_bytes = 0;
  };

  static uint64_t ComputeCostBytes(PortWork work) {
    return work.wire_bytes + kPortTuning.cpu.datagram_cost_bytes * work.datagram_count;
  }

  const NodeServices& services_;
  Time start_time_;           // Of the period.
  Time sleep_time_ = kNever;  // The end of the last iteration, until the next reads a datagram.
  Duration loaded_time_{};
  Period period_;
  Period bursts_;  // Decaying sums over the periods with many datagrams.
  std::array<Period, kSampleCount> samples_;
  uint32_t saturated_count_ = 0;  // Of consecutive periods.
  double nanoseconds_per_byte_ = 0;
  Time busy_expiry_ = Time::min();
  Time expiry_ = Time::min();
};

}  // namespace coflow
