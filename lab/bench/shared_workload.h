// A file through which `coflow bench --embedded` gives its workload to the hosts' processes. They
// map the flows and the payload pattern, so hundreds of processes share one copy of each.
#pragma once

#include "harness/replay.h"

namespace coflow {

inline constexpr const char* kSharedWorkloadName = "workload";

struct SharedWorkload {
  Trace trace;
  ReplayOptions options;
};

Result<> WriteSharedWorkload(const WorkloadOptions& workload, const ReplayOptions& options,
                             const Trace& trace, const std::filesystem::path& path);
// The file must come from the same program. It stays mapped until the process exits.
Result<SharedWorkload> MapSharedWorkload(const std::filesystem::path& path);

}  // namespace coflow
