// What the announced replies of one gather predict about the others: their size, and when their
// handlers end.
#pragma once

#include <cmath>

#include "core/port/port_work.h"

namespace coflow {

// The load of a reply of `size` bytes on a port, headers included.
PortWork ComputeReplyWork(const NodeServices& services, uint64_t size);

// The mean and the standard deviation of some durations.
class DurationMoments {
 public:
  void Add(Duration value);

  [[nodiscard]] uint32_t GetCount() const { return count_; }
  [[nodiscard]] Duration GetMean() const { return Duration(std::llround(mean_)); }
  [[nodiscard]] Duration GetDeviation() const;

 private:
  uint32_t count_ = 0;
  double mean_ = 0;
  double squared_error_ = 0;
};

class ReplySample {
 public:
  void AddSize(uint64_t size, PortWork work);
  // The call was requested at `start_time`, and spent `handler_time` in its queue and its handler.
  void AddHandlerTime(Time start_time, Duration handler_time);

  [[nodiscard]] const DurationMoments& GetHandlerTimes() const { return handler_times_; }
  // By how much the handlers spread the replies in time, as a standard deviation. Handlers that
  // wait for a common instant spread nothing, although their times differ.
  [[nodiscard]] Duration GetSpread() const {
    return std::min(handler_times_.GetDeviation(), end_times_.GetDeviation());
  }

  // The number of sizes.
  [[nodiscard]] uint32_t GetCount() const { return count_; }
  // These require a sample, and leave out the largest reply if it is an outlier.
  [[nodiscard]] double GetMeanSize() const;
  // The work of `reply_count` replies, less `margin` standard errors.
  [[nodiscard]] PortWork EstimateWork(uint32_t reply_count, double margin = 0) const;

 private:
  struct Sums {
    double count = 0;
    double size = 0;
    double wire_bytes = 0;
    double squared_wire_bytes = 0;
    double datagram_count = 0;

    void Add(const Sums& other);
  };

  [[nodiscard]] Sums GetTrimmedSums() const;

  uint32_t count_ = 0;
  Sums largest_;
  Sums others_;
  DurationMoments handler_times_;
  DurationMoments end_times_;
};

}  // namespace coflow
