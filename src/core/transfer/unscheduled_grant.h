#pragma once

#include "core/transfer/outbound_transfer.h"

namespace coflow {

// The permission that a sender gives itself for a flow that no receiver has requested. Such
// unscheduled bytes save a round trip, but they take the receiver's port out of deadline order. So
// the flows of a coflow share a small budget of them, and their delays spread the announcements to
// avoid an incast. See journal/pulled-offers.md.
InitialGrant ComputeUnscheduledGrant(const Ports& ports, const OutboundGroup& group,
                                     const OutboundTransfer& transfer);

}  // namespace coflow
