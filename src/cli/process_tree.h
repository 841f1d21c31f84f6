#pragma once

#include <sys/types.h>

namespace coflow {

// Kills the session of `leader_id`, and every session that its descendants have started. A session
// whose leader has lost its parent counts if its stdout is still the pipe `output_inode`.
void KillProcessTree(pid_t leader_id, ino_t output_inode);

}  // namespace coflow
