// The tuning constants of the overload controller; see journal/admission.md.
//
// Plain times are in units of the queries' mean timeout. *Queueing* is the delay above the
// baseline, as a share of the time that the baseline leaves. Ranks are natural logarithms.
#pragma once

#include "base/units.h"

namespace coflow {

using namespace std::chrono_literals;

struct OverloadTuning {
  Duration min_time_unit = 50ms;
  // The largest weight of one sample in a moving average.
  double max_sample_weight = 0.2;
  // An average over queries or calls spans this many.
  double count_window = 32;

  // The slowest of many equally loaded hosts waits at most this many times as long as the median.
  double tail_factor = 3;
  // The standing delay rises no faster than time, and by at most this much for one sample.
  double max_delay_step = 0.3;
  // The first query to end is the fastest of many, or it may already have waited in a queue.
  double initial_baseline_factor = 3;
  double max_initial_baseline = 0.3;
  // The same limit for a controller that has started on expiries alone.
  double max_late_baseline = 0.2;
  double max_baseline = 0.9;
  // The baseline's moving average spans these times. It rises most slowly while it may contain the
  // queue that the controller keeps.
  double baseline_fall_window = 1;
  double baseline_rise_window = 12;
  double shedding_baseline_rise_window = 30;
  // The weight of the mean delay in a busy lead's samples of the baseline.
  double baseline_smoothing = 0.5;

  // Shedding starts if queries expire at this queueing for this share of the last time unit...
  double start_queueing = 0.5;
  double start_expired_share = 0.5;
  // ...or if a busy lead, which runs this many queries, predicts this queueing for the next one.
  double busy_running_count = 16;
  double surge_queueing = 1.5;
  // Added to both counts of running queries whose ratio makes that prediction, since few are noisy.
  double prior_running_count = 4;
  // A query that has waited for longer at its lead, as in a pause, does not count as running.
  double max_counted_age = 0.25;
  // Stored coflows are stalled if their running count has grown by this factor and none has ended.
  double stall_growth = 3;
  // Above this share of demoted misses, the plans waste more on their victims than shedding would.
  double max_demoted_share = 0.6;
  double demoted_time_window = 4;

  // The queueing that the user with the largest share is held to, and one with no share.
  double target_queueing = 0.15;
  double light_user_target_queueing = 0.6;
  // A sample has one round trip, but a gather with large replies passes the transport twice. The
  // factor takes no target below a delay that jitter and wake-ups alone can cause.
  double transport_target_factor = 0.5;
  Duration min_transport_target = 10ms;
  // The threshold falls by this much for each factor of e in the count of running queries.
  double running_count_gain = 4;
  // These two gains of the queueing halve at this lag of the feedback, up to the maximum.
  double proportional_gain = 4;
  double integral_gain = 0.65;
  double half_gain_lag = 0.5;
  double max_lag = 2;
  // The gain of the further queueing that the same delay is for a query with a short timeout.
  double short_timeout_gain = 8;
  // The integral term's error is the logarithm of the target over the queueing, up to this value.
  double max_error = 1.6;
  // Each term lowers the threshold by at most this, which admits 1% of the queries. The threshold
  // ends this far above their ranks.
  double max_depth = 4.6;
  double max_headroom = 1;
  // A queue with this share in the transport also binds the user's stored coflows. Those have
  // higher ranks, so a lead's threshold needs more headroom.
  double min_transport_share = 0.25;
  double max_transport_headroom = 4;
  // A stored flow takes as much CPU time as this many calls.
  double stored_flow_cost = 3;
  // A threshold without a sample ends after the longer of these, so no message has to end it.
  double lifetime = 3;
  Duration min_lifetime = 600ms;

  // A lead whose last sample is older than this uses the controller that all leads share.
  double max_own_sample_age = 0.5;
  // A fast query shows for this long that its lead's queries avoid that controller's queue.
  Duration fast_sample_lifetime = 2s;
  // The highest recent rank falls by 1 in this time.
  Duration rank_decay_time = 3s;
};

inline constexpr OverloadTuning kOverloadTuning;

}  // namespace coflow
