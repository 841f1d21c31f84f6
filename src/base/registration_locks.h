// How a restarted node learns that a process has yet to renew its registrations; see
// journal/directory-absent-and-unknown.md.
#pragma once

#include <set>

#include "base/spec.h"

namespace coflow {

// From the least to the most that the node must await.
enum class PendingRenewals : uint8_t { kNone, kWithoutShardIds, kWithShardIds };

// A client holds one for each kind of its registrations, and each incarnation of the node that was
// the last to confirm one of them.
using RegistrationLocks = std::set<std::pair<PendingRenewals, BootId>>;

}  // namespace coflow
