// Seeded random numbers that do not depend on the standard library's distributions.
#pragma once

#include <array>
#include <cmath>
#include <numbers>
#include <random>

#include "base/payload.h"
#include "base/share.h"

namespace coflow {

inline uint64_t HashValues(uint64_t first, uint64_t second, uint64_t third = 0) {
  const std::array values{first, second, third};
  return ComputeChecksum(std::as_bytes(std::span(values)));
}

class Sampler {
 public:
  explicit Sampler(uint64_t seed) : engine_(seed) {}

  // In [0, count).
  uint64_t DrawIndex(uint64_t count) { return engine_() % count; }
  // In [low, high).
  double DrawUniform(double low = 0, double high = 1) {
    return low + (high - low) * ConvertHashToShare(engine_());
  }
  double DrawLogUniform(double low, double high) {
    return std::exp(DrawUniform(std::log(low), std::log(high)));
  }
  double DrawExponential(double mean) { return -mean * std::log1p(-DrawUniform()); }
  double DrawLogNormal(double sigma) {
    const double radius = std::sqrt(DrawExponential(2));
    return std::exp(sigma * radius * std::cos(DrawUniform(0, 2 * std::numbers::pi)));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace coflow
