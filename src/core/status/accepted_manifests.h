// The digests of the manifests that a success has accepted, as facts of the lead. A receiver that
// has restarted can have sealed other attempts earlier, and beyond the fault model it and its
// witnesses can return to that manifest.
#pragma once

#include "core/replication/fact_log.h"
#include "wire/facts.h"

namespace coflow {

void WriteAcceptedManifests(FactLog& facts, CoflowKey key,
                            std::span<const AcceptedManifest> manifests);
// Returns ManifestDigest::sum, or 0 if `table` has none for `receiver`.
uint64_t FindAcceptedManifestSum(const FactTable& table, CoflowKey key, HostId receiver);

}  // namespace coflow
