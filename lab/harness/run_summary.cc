#include "harness/run_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace coflow {
namespace {

constexpr double kBucketsPerOctave = 12;

template <typename T>
void Append(std::vector<T>& destination, const std::vector<T>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

}  // namespace

void Violations::Add(const std::string& check, std::string_view description) {
  // The limit is for each check, so that a frequent one does not hide the others.
  if (++counts[check] <= kMaxExampleCount)
    examples.push_back(check + ": " + std::string(description));
}

void Violations::Add(const std::string& check, const Event& event, std::string_view description) {
  Add({check, event.coflow, event.host,
       fmt::format("coflow {}, host {}, at {:.6f} s: {}", event.coflow, event.host,
                   ToSeconds(event.time), description)});
}

void Violations::Add(Subject subject) {
  Add(subject.check, subject.description);
  if (subjects.size() < kMaxSubjectCount) subjects.push_back(std::move(subject));
}

// The others are added again, so that they become the examples.
void Violations::RemoveIf(const std::function<bool(const Subject&)>& predicate) {
  for (const Subject& subject : subjects) {
    if (--counts[subject.check] == 0) counts.erase(subject.check);
    std::erase(examples, subject.check + ": " + subject.description);
  }
  for (Subject& subject : std::exchange(subjects, {})) {
    if (!predicate(subject)) Add(std::move(subject));
  }
}

void Violations::Merge(const Violations& other) {
  for (const std::string& example : other.examples) {
    const auto count = counts.find(example.substr(0, example.find(':')));
    if (count == counts.end() || count->second < kMaxExampleCount) examples.push_back(example);
  }
  for (const auto& [check, count] : other.counts) counts[check] += count;
}

uint64_t Violations::CountAll() const {
  uint64_t total = 0;
  for (const auto& [check, count] : counts) total += count;
  return total;
}

std::map<std::string, uint64_t> Violations::CountByPromise() const {
  std::map<std::string, uint64_t> promise_counts;
  for (const auto& [check, count] : counts)
    promise_counts[check.substr(0, check.find('/'))] += count;
  return promise_counts;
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

void CoflowRecord::Merge(const CoflowRecord& other) {
  observations |= other.observations;
  verified_receiver_count += other.verified_receiver_count;
  last_read_time = std::max(last_read_time, other.last_read_time);
  if (other.lead) lead = other.lead;
  KeepEarliest(first_direct_watch, other.first_direct_watch);
  normal_queues |= other.normal_queues;
  demoted_queues |= other.demoted_queues;
  arrived_dscps |= other.arrived_dscps;
  KeepEarliest(first_demoted_stamp, other.first_demoted_stamp);
  for (const Interval interval : other.normal_intervals) AddNormalInterval(interval);
}

void RunSummary::Merge(const RunSummary& other) {
  coflows.resize(std::max(coflows.size(), other.coflows.size()));
  for (size_t index = 0; index < other.coflows.size(); ++index) {
    coflows[index].Merge(other.coflows[index]);
  }
  Append(failed_reads, other.failed_reads);
  Append(late_notices, other.late_notices);
  Append(faults, other.faults);
  Append(attempts, other.attempts);
  Append(copy_holders, other.copy_holders);
  Append(unlisted_intervals, other.unlisted_intervals);
  late_watch_count += other.late_watch_count;
  violations.Merge(other.violations);
  open_lag.Merge(other.open_lag);
  send_lag.Merge(other.send_lag);
}

bool RunSummary::HasValidIndices(uint32_t host_count) const {
  const auto is_host = [&](HostId host) { return host < host_count; };
  const auto is_coflow = [&](CoflowIndex coflow) { return coflow < coflows.size(); };
  return std::ranges::all_of(failed_reads, is_host, &FailedRead::host) &&
         std::ranges::all_of(failed_reads, is_coflow, &FailedRead::coflow) &&
         std::ranges::all_of(attempts, is_coflow, &AttemptRecord::coflow) &&
         std::ranges::all_of(copy_holders, is_host, &CopyHolder::host) &&
         std::ranges::all_of(faults, is_host, &FaultRecord::host) &&
         std::ranges::all_of(unlisted_intervals, is_host, &UnlistedInterval::host);
}

}  // namespace coflow
