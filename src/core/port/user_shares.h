// Compares the users' rates of flows during an overload, so that the heaviest user is shed first.
//
// A lead may run the queries of one user only, so it also uses what the hosts that it calls report.
#pragma once

#include <absl/container/btree_map.h>

#include "core/services.h"

namespace coflow {

class UserShares {
 public:
  explicit UserShares(const NodeServices& services) : services_(services) {}

  void RecordFlows(uint32_t uid, double flow_count);
  void RecordRemoteShare(uint32_t uid, double share);
  // Call every few milliseconds, with the time since the last call.
  void Decay(Duration elapsed);

  // The user's rate on this host for each unit of share weight, divided by the largest such rate.
  // Absent unless this host has recently worked for that user and for another.
  [[nodiscard]] std::optional<double> ComputeLocalShare(uint32_t uid) const;
  // The mean of the recent reports, or else the local share, or else 1.
  [[nodiscard]] double ComputeShare(uint32_t uid) const;

 private:
  // Sums with exponential forgetting.
  struct User {
    double weighted_flow_count = 0;
    double report_count = 0;
    double reported_share = 0;
  };

  const NodeServices& services_;
  absl::btree_map<uint32_t, User> users_;
};

}  // namespace coflow
