// The parts of harness/ledger.h that merge.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "harness/ledger.h"

namespace coflow {
namespace {

constexpr double kBucketsPerOctave = 12;

template <typename T>
void Append(std::vector<T>& destination, const std::vector<T>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

}  // namespace

void Violations::Add(const std::string& promise, std::string_view description) {
  // One frequent kind must not hide the others.
  if (++counts[promise] <= kMaxExampleCount / 4 && examples.size() < kMaxExampleCount) {
    examples.push_back(promise + ": " + std::string(description));
  }
}

void Violations::Merge(const Violations& other) {
  for (const auto& [promise, count] : other.counts) counts[promise] += count;
  Append(examples, other.examples);
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

uint64_t Violations::CountAll() const {
  uint64_t total = 0;
  for (const auto& [promise, count] : counts) total += count;
  return total;
}

// Bucket 0 is for durations below 1 microsecond.
void DurationHistogram::Add(Duration duration) {
  const double microseconds = static_cast<double>(duration.count()) / 1000;
  const size_t index =
      microseconds < 1 ? 0 : 1 + static_cast<size_t>(std::log2(microseconds) * kBucketsPerOctave);
  if (index >= counts_.size()) counts_.resize(index + 1);
  ++counts_[index];
}

void DurationHistogram::Merge(const DurationHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t index = 0; index < other.counts_.size(); ++index) {
    counts_[index] += other.counts_[index];
  }
}

Duration DurationHistogram::GetQuantile(double quantile) const {
  double remaining = quantile * std::accumulate(counts_.begin(), counts_.end(), 0.0);
  size_t index = 0;
  while (index + 1 < counts_.size() && (remaining -= static_cast<double>(counts_[index])) > 0) {
    ++index;
  }
  if (index == 0) return {};
  return Duration(std::llround(1000 * std::exp2(static_cast<double>(index) / kBucketsPerOctave)));
}

void CoflowRecord::AddNormalInterval(Interval interval) {
  const auto contains = [](Interval outer, Interval inner) {
    return outer.start <= inner.start && inner.end <= outer.end;
  };
  if (std::ranges::any_of(normal_intervals,
                          [&](Interval other) { return contains(other, interval); })) {
    return;
  }
  std::erase_if(normal_intervals, [&](Interval other) { return contains(interval, other); });
  normal_intervals.push_back(interval);
}

void CoflowRecord::AddDemotedStamp(Duration time) {
  first_demoted_stamp = std::min(first_demoted_stamp.value_or(time), time);
}

void RunSummary::Merge(const RunSummary& other) {
  coflows.resize(std::max(coflows.size(), other.coflows.size()));
  for (size_t index = 0; index < other.coflows.size(); ++index) {
    const CoflowRecord& source = other.coflows[index];
    CoflowRecord& record = coflows[index];
    record.observations |= source.observations;
    record.verified_receiver_count += source.verified_receiver_count;
    if (source.lead) record.lead = source.lead;
    if (source.first_demoted_stamp) record.AddDemotedStamp(*source.first_demoted_stamp);
    for (const Interval interval : source.normal_intervals) record.AddNormalInterval(interval);
  }
  Append(failed_reads, other.failed_reads);
  Append(late_notices, other.late_notices);
  Append(faults, other.faults);
  Append(backup_intervals, other.backup_intervals);
  violations.Merge(other.violations);
  open_lag.Merge(other.open_lag);
  send_lag.Merge(other.send_lag);
}

}  // namespace coflow
