#include "runtime/process_snapshot.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>

namespace coflow {

ProcessSnapshot::ProcessSnapshot() {
  std::error_code error;
  // /proc can belong to another pid namespace.
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) return;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id))
      process_ids_.insert(id);
  }
  if (error) process_ids_.clear();
}

bool ProcessSnapshot::MayContainPeer(int socket) const {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  return process_ids_.empty() ||
         getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0 ||
         process_ids_.contains(credentials.pid) ||
         access(fmt::format("/proc/{}", credentials.pid).c_str(), F_OK) != 0;
}

}  // namespace coflow
