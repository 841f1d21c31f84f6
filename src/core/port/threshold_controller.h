// Sets the admission thresholds of one overloaded resource, so that its pressure returns to 1.
//
// Each user has a threshold, and only those of the users who take the largest shares fall. A
// proportional-integral controller moves its logarithm, so the same gains suit an overload of two
// times and one of a hundred. See journal/shedding.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/services.h"

namespace coflow {

class ThresholdController {
 public:
  // Call for each query that the resource takes.
  void NoteQuery(const CoflowSpec& spec, const Membership& membership);
  // Call every few milliseconds. Without thresholds, only `is_overloaded` creates one.
  void Update(Duration elapsed, double pressure, bool is_overloaded);

  [[nodiscard]] bool HasThresholds() const;
  void VisitThresholds(absl::FunctionRef<void(uint32_t uid, double threshold)> visit) const;

 private:
  struct User {
    double share = 0;  // The recent queries for each unit of the user's share weight.
    uint32_t min_weight = kMaxWeight;
    // The logarithm of the share of the lightest coflows that is admitted; absent if all are.
    std::optional<double> log_share;
    double pressure = 0;
    double mean_pressure = 0;
    Duration idle_time{};  // For how long the pressure has been negligible.
  };

  absl::btree_map<uint32_t, User> users_;
};

}  // namespace coflow
