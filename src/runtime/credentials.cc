#include "runtime/credentials.h"

#include <sys/socket.h>

#include <fstream>
#include <limits>

#include "ipc/descriptor.h"

namespace coflow {
namespace {

constexpr uint32_t kDefaultOverflowUid = 65534;

uint64_t CountMappedUids() {
  std::ifstream uid_map("/proc/self/uid_map");
  uint64_t total = 0;
  for (uint64_t inside = 0, outside = 0, count = 0; uid_map >> inside >> outside >> count;) {
    total += count;
  }
  return total;
}

}  // namespace

ClientAuthenticator::ClientAuthenticator() {
  if (CountMappedUids() == std::numeric_limits<uint32_t>::max()) return;
  uint32_t uid = 0;
  overflow_uid_ = std::ifstream("/proc/sys/kernel/overflowuid") >> uid ? uid : kDefaultOverflowUid;
}

Result<uint32_t> ClientAuthenticator::GetPeerUid(int socket) const {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return ipc::MakeSystemError(errno, "cannot get the client's credentials");
  }
  if (credentials.uid != overflow_uid_) return credentials.uid;
  return MakeError(
      ErrorCode::kPermissionDenied,
      "coflowd sees the caller as uid {}, like every user that is unmapped in its user "
      "namespace; map the caller to another uid there",
      credentials.uid);
}

}  // namespace coflow
