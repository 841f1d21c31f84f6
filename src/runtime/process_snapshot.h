#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

namespace coflow {

// The processes that exist when it is created. It reads only the directory /proc, because a read of
// a process's files can block.
class ProcessSnapshot {
 public:
  ProcessSnapshot();

  // False if the process that connected `socket` has certainly started after the snapshot. So it is
  // true for a process that /proc hides, or that is outside this pid namespace.
  [[nodiscard]] bool MayContainPeer(int socket) const;

 private:
  absl::flat_hash_set<pid_t> process_ids_;  // Empty if they could not be listed.
};

}  // namespace coflow
