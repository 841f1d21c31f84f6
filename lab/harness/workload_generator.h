// Draws a trace from the distributions of a profile.
#pragma once

#include "harness/workloads.h"

namespace coflow {

// A call's time is the product of the median, a factor for its query and a factor for its shard.
struct HandlerTimeDistribution {
  double median_us = 0;         // Zero: the flows have only the profile's mean_ready_us.
  bool occupies_worker = true;  // The time is the flow's work_us; otherwise its ready_us.
  double query_sigma = 1;       // Of the log-normal factors.
  double shard_sigma = 0.25;
  // These shares of the queries, and of the calls, take expensive_factor times as long.
  double expensive_query_share = 0;
  double expensive_call_share = 0;
  double straggler_share = 0;  // Of queries: one call takes expensive_factor times as long.
  double expensive_factor = 6;
};

// A "hub" is the single end of a fan-in or fan-out; a "leaf" is one of the many ends.
struct WorkloadProfile {
  WorkloadDescription description;
  // Sets the arrival rate: the offered load of the busiest port, as a share of the link rate.
  double busiest_port_load = 1.3;
  double coflows_per_host_s = 0;                   // If positive, sets the arrival rate instead.
  double coflows_per_s = 0;                        // The same, whatever the number of hosts.
  double calls_per_host_s = 0;                     // The same, whatever the number of leaves.
  uint32_t hub_count = 8;                          // At most half of the hosts. Zero: every host.
  double hub_skew = 0.5;                           // The exponent of the hubs' Zipf distribution.
  std::pair<double, double> leaf_count{100, 400};  // Scaled down in a smaller cluster.
  bool repeats_leaves = false;  // A smaller cluster keeps leaf_count: a host has several flows.
  std::pair<double, double> total_bytes{50e3, 5e6};
  bool scales_with_link = true;  // total_bytes is for 100 Mbps, and grows up to tenfold.
  std::pair<double, double> timeout_s{0.02, 0.3};
  double size_sigma = 0.5;     // Of the log-normal distribution of a coflow's flow sizes.
  double mean_ready_us = 500;  // Of the exponential distribution of the senders' ready times.
  // If positive, busiest_port_load is that of the 4:1 uplinks of racks with this many hosts.
  uint32_t rack_size = 0;
  double shuffle_share = 0;
  double fan_out_share = 0;
  double disjoint_share = 0;
  double straggler_share = 0;   // Of coflows: two leaves are ready after up to 60% of the timeout.
  double hot_sender_share = 0;  // Of a coflow's bytes: sent by one of two fixed hosts.
  uint32_t mean_burst_size = 1;
  double hub_rotation_s = 0;
  double leaf_skew = 0;  // The exponent of the leaves' Zipf distribution.
  double leaf_rotation_s =
      0;  // If positive, other leaves are the most popular in each such period.
  bool bursts_share_leaves = false;
  bool has_log_uniform_widths = false;  // Of leaf_count; otherwise uniform.
  HandlerTimeDistribution handler_times;
  // Of fan-ins: the hub calls a few of the leaves, and each of those gathers a part of all leaves.
  double nested_share = 0;
  bool has_weights = false;
  // Of coflows: opened by user 1, with the largest weight. The others belong to user 0.
  double second_user_share = 0;
  double bulk_port_share = 0;  // The share of each hub's port that one bulk shuffle needs.
  uint32_t bulk_weight = 100;
  // If positive, one shuffle of this size for each host runs among a part of the cluster.
  double wide_shuffle_bytes_per_host = 0;
};

// Returns coflows per second at load 1, from a sample of coflows. It is the same for every seed.
double CalibrateRate(const WorkloadProfile& profile, const WorkloadOptions& options);
// `options` must be valid. Its name and its trace_path do not apply.
Result<Trace> GenerateTrace(const WorkloadProfile& profile, const WorkloadOptions& options,
                            double coflows_per_s);

}  // namespace coflow
