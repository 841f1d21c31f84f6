// The thresholds by which CreateSpec sheds stored coflows.
//
// The verdict is a field of the spec, which every participant holds. So all of them know it without
// a record or a datagram, and no two can disagree. See journal/shedding-in-the-spec.md.
#pragma once

#include "base/shedding_rank.h"
#include "base/spec.h"

namespace coflow {

// A node sends AdmissionLimits with this request id.
inline constexpr uint64_t kAdmissionNoticeId = ~uint64_t{1};

struct HostThreshold {
  HostId host = kUnknownHost;
  int32_t threshold = 0;  // A coflow that involves `host` is shed if its rank exceeds this.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, threshold);
  }
};

// Applies to the specs that `owner_uid` creates on the node that sent it.
struct AdmissionLimits {
  uint32_t owner_uid = 0;
  Time expiry = Time::min();
  std::vector<HostThreshold> thresholds;  // Sorted by host.
};

constexpr bool CanShed(const CoflowSpec& spec) { return !IsBulk(spec) && !spec.finish_late; }

SheddingRank ComputeSheddingRank(const CoflowSpec& spec);

// Returns a host of the coflow whose threshold its rank exceeds, if there is one.
std::optional<HostId> FindOverloadedHost(const AdmissionLimits& limits, const CoflowSpec& spec,
                                         std::span<const ExpectedFlow> flows, Time now);

// The result of each Send of a coflow with `is_shed`.
Error MakeShedError(const CoflowSpec& spec);
// The only update of such a coflow. It lists `flows` as late.
StatusUpdate MakeShedUpdate(HostId lead = kUnknownHost, std::vector<ExpectedFlow> flows = {});

}  // namespace coflow
