#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace coflow {

// Counts values in fixed buckets. It takes no lock and allocates nothing, so the event loop can
// update it for every coflow and hand a copy to the thread that serves the metrics.
class Histogram {
 public:
  // `upper_bounds` are ascending and inclusive, and must outlive every copy of the histogram.
  template <size_t kBoundCount>
  explicit Histogram(const std::array<double, kBoundCount>& upper_bounds)
      : upper_bounds_(upper_bounds) {
    static_assert(kBoundCount < kMaxBucketCount);
  }

  void AddValue(double value) {
    ++counts_[std::ranges::lower_bound(upper_bounds_, value) - upper_bounds_.begin()];
    sum_ += value;
  }

  // `other` must have the same bounds.
  void Merge(const Histogram& other) {
    for (size_t index = 0; index < counts_.size(); ++index) counts_[index] += other.counts_[index];
    sum_ += other.sum_;
  }

  [[nodiscard]] std::span<const double> GetUpperBounds() const { return upper_bounds_; }
  // One count for each bound, and a last one for the values above every bound.
  [[nodiscard]] std::span<const uint64_t> GetCounts() const {
    return std::span(counts_).first(upper_bounds_.size() + 1);
  }
  [[nodiscard]] double GetSum() const { return sum_; }

 private:
  static constexpr size_t kMaxBucketCount = 20;

  std::span<const double> upper_bounds_;
  std::array<uint64_t, kMaxBucketCount> counts_{};
  double sum_ = 0;
};

}  // namespace coflow
