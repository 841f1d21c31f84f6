#include "core/gather/reply_sample.h"

#include <cmath>

#include "core/gather/gather_tuning.h"

namespace coflow {

PortWork ComputeReplyWork(const NodeServices& services, uint64_t size) {
  // A ReplyFrame is about this much larger than a DataFrame.
  constexpr uint64_t kExtraHeaderBytes = 12;
  return ComputePayloadWork(services, size + kExtraHeaderBytes);
}

void DurationMoments::Add(Duration value) {
  const double error = static_cast<double>(value.count()) - mean_;
  mean_ += error / ++count_;
  squared_error_ += error * error * (count_ - 1) / count_;
}

Duration DurationMoments::GetDeviation() const {
  return Duration(std::llround(std::sqrt(squared_error_ / std::max(count_, 1U))));
}

void ReplySample::Sums::Add(const Sums& other) {
  count += other.count;
  size += other.size;
  wire_bytes += other.wire_bytes;
  squared_wire_bytes += other.squared_wire_bytes;
  datagram_count += other.datagram_count;
}

void ReplySample::AddSize(uint64_t size, PortWork work) {
  const auto wire_bytes = static_cast<double>(work.wire_bytes);
  Sums reply{1, static_cast<double>(size), wire_bytes, wire_bytes * wire_bytes,
             static_cast<double>(work.datagram_count)};
  if (reply.wire_bytes > largest_.wire_bytes) std::swap(reply, largest_);
  others_.Add(reply);
  ++count_;
}

void ReplySample::AddHandlerTime(Time start_time, Duration handler_time) {
  handler_times_.Add(handler_time);
  end_times_.Add(start_time.time_since_epoch() + handler_time);
}

ReplySample::Sums ReplySample::GetTrimmedSums() const {
  Sums sums = others_;
  if (largest_.wire_bytes * sums.count <= kGatherTuning.history.outlier_factor * sums.wire_bytes)
    sums.Add(largest_);
  return sums;
}

double ReplySample::GetMeanSize() const {
  const Sums sums = GetTrimmedSums();
  return sums.size / sums.count;
}

PortWork ReplySample::EstimateWork(uint32_t reply_count, double margin) const {
  const Sums sums = GetTrimmedSums();
  const double mean = sums.wire_bytes / sums.count;
  const double variance = std::max(0.0, sums.squared_wire_bytes / sums.count - mean * mean);
  const double relative_error = std::sqrt(variance / sums.count + variance / reply_count) / mean;
  const double factor = std::max(0.25, 1 - margin * relative_error) * reply_count / sums.count;
  return {static_cast<uint64_t>(sums.wire_bytes * factor),
          std::max<uint64_t>(reply_count, std::llround(sums.datagram_count * factor))};
}

}  // namespace coflow
