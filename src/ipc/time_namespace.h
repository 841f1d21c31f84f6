// A job and its daemon can be in different time namespaces, where CLOCK_MONOTONIC has different
// offsets; see time_namespaces(7). Times on the client socket, and the rank in a spec, are on the
// daemon's clock. The daemon states its offset in its hello, and the client converts.
#pragma once

#include "base/requests.h"

namespace coflow::ipc {

// How far this process's monotonic clock is ahead of the host's. Zero if /proc does not say.
// Fails for lack of descriptors or memory.
Result<Duration> ReadTimeNamespaceOffset();

// These add `offset` to every time in the message. A spec is an identity, and stays unchanged.
void ShiftTimes(ClientRequest& request, Duration offset);
void ShiftTimes(NodeReply& reply, Duration offset);

}  // namespace coflow::ipc
