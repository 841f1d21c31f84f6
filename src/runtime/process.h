// What the daemon needs from the operating system at its start.
#pragma once

#include "ipc/descriptor.h"

namespace coflow {

Result<BootId> GenerateBootId();
// Equal between processes exactly if they read the same monotonic clock. If that cannot be
// established, it is `boot_id`, which equals no other.
uint64_t ComputeClockId(BootId boot_id);

// Sends `state` to the service manager's $NOTIFY_SOCKET, if that is set; see sd_notify(3).
void NotifyServiceManager(std::string_view state);

}  // namespace coflow
