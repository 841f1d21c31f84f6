// Estimates the size of a gather's unannounced replies from those that have been announced.
#pragma once

#include "core/port/port_work.h"

namespace coflow {

// The load of a reply of `size` bytes on a port, headers included.
PortWork ComputeReplyWork(const NodeServices& services, uint64_t size);

// A reply of more than this multiple of the mean size says nothing about the other replies.
inline constexpr double kOutlierFactor = 8;

class SizeSample {
 public:
  void Add(uint64_t size, PortWork work);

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
};

}  // namespace coflow
