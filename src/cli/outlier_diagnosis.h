// Finds the hosts that slow a service down, and names one cause for each, for `coflow peers`.
//
// One fault has several symptoms: a paused host also has slow handlers, and a slow handler fills
// its queue. So the causes are tested in the order of OutlierCause, and each is one that the
// earlier ones do not explain. A host is compared with the median host, because only differences
// between hosts are faults. See journal/slow-query-diagnosis.md.
#pragma once

#include <map>

#include "doctor/service_reports.h"

namespace coflow {

enum class OutlierCause : uint8_t {
  kNoResponse,
  kPausedHost,
  kStuckService,
  kErrors,
  kSlowHandler,
  kFullQueue,
  kSlowLink,
  kSlowCaller,
  kLateResponses,  // Only leads have reported it, and the host could not be asked.
};

// As in the JSON output, such as "slow_handler".
std::string_view GetName(OutlierCause cause);

// What the probes have shown of one host.
struct HostObservation {
  std::string zone;
  bool is_silent = false;
  std::optional<Duration> round_trip;    // The shortest, without the time that the host held it.
  std::optional<ServiceSnapshot> state;  // Absent if the host was not asked, or runs 0.6.0.
};

struct Observations {
  HostId lead = kUnknownHost;
  LeadReport lead_report;
  std::map<HostId, HostObservation> hosts;  // The lead is one of them.
};

struct OutlierFinding {
  HostId host = kUnknownHost;
  OutlierCause cause = OutlierCause::kNoResponse;
  bool is_avoided = false;  // The lead prefers other replicas.
  uint32_t late_gather_count = 0;
  std::vector<std::string> evidence;
};

// The hosts that have held up the most gathers come first. A host can also have a slow caller.
std::vector<OutlierFinding> FindOutliers(const Observations& observations);

}  // namespace coflow
