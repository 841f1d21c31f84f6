// Sets the admission thresholds of one overloaded resource, so that its pressure returns to 1.
//
// Each user has a threshold, and only those of the users who take the largest shares fall. A
// proportional-integral controller moves its logarithm, so the same gains suit an overload of two
// times and one of ten. See journal/shedding.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/port/usual_rates.h"

namespace coflow {

// A count of flows for each unit of share weight.
struct FlowShare {
  void Decay(double seconds);

  double recent = 0;
  double peak = 0;  // The largest value of `recent` in the last seconds.
};

class ThresholdController {
 public:
  // The resource is offered `flow_count` flows of a query, or as much work that is never shed.
  void NoteQuery(const CoflowSpec& spec, double flow_count, const Membership& membership,
                 bool is_shed);
  void NoteOtherWork(double flow_count) { other_share_.recent += flow_count; }
  // Call every few milliseconds. Only `is_overloaded` gives a user its first threshold.
  // Unless `rates` is null, no user is held below its usual rate.
  void Update(Duration elapsed, double pressure, bool is_overloaded, const UsualRates* rates);

  [[nodiscard]] bool HasThresholds() const;
  void VisitThresholds(absl::FunctionRef<void(uint32_t uid, double threshold)> visit) const;

 private:
  struct User {
    void MoveThreshold(Duration elapsed);

    FlowShare share;
    FlowShare offered_share;  // Includes the shed queries that this host sees.
    uint32_t min_weight = kMaxWeight;
    // The logarithm of the part of the lightest coflows that is admitted; absent if all are.
    std::optional<double> threshold;
    double pressure = 0;
    double mean_pressure = 0;
    Duration idle_time{};  // For how long the pressure has been negligible.
  };

  absl::btree_map<uint32_t, User> users_;
  FlowShare other_share_;
};

}  // namespace coflow
