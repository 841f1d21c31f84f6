// RegistrationLocks as byte-range locks on the directory of the node's socket. They outlast the
// node and a pause of their process, and the kernel releases them when that process ends.
#pragma once

#include "base/registration_locks.h"
#include "ipc/descriptor.h"

namespace coflow::ipc {

// The locks last until the result is closed. It is not open if `locks` is empty, or if the process
// may not read or lock the directory.
Descriptor AcquireRegistrationLocks(const std::filesystem::path& socket_path,
                                    const RegistrationLocks& locks);

// What the locks of other incarnations than `boot_id` show.
PendingRenewals FindPendingRenewals(const std::filesystem::path& socket_path, BootId boot_id);

}  // namespace coflow::ipc
