// The order in which all hosts shed queries under overload; see core/port/load_shedder.h.
#pragma once

#include <cmath>

#include "base/payload.h"

namespace coflow {

// Ranks and thresholds are natural logarithms, encoded in units of 1 / kRankScale.
inline constexpr double kRankScale = 256;

// A query is shed if its `value` exceeds a threshold. So a threshold t admits the share
// exp(t - upper_bound) of the queries with that `upper_bound`.
struct SheddingRank {
  int16_t value = 0;        // `upper_bound` plus the logarithm of a uniform hash from 0 to 1.
  int16_t upper_bound = 0;  // The logarithm of the query's cost for each unit of its weight.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(value, upper_bound);
  }
};

// `cost` is in units of one small flow.
inline SheddingRank ComputeSheddingRank(uint64_t key, double cost, uint32_t weight) {
  const uint64_t hash = ComputeChecksum(std::as_bytes(std::span(&key, 1))) | 1;
  const double upper_bound = std::log(std::max(cost, 1.0) / weight);
  const double value = upper_bound + std::log(static_cast<double>(hash) * 0x1p-64);
  return {static_cast<int16_t>(value * kRankScale), static_cast<int16_t>(upper_bound * kRankScale)};
}

}  // namespace coflow
