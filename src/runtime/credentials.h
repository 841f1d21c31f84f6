#pragma once

#include <optional>

#include "coflow/types.h"

namespace coflow {

// Identifies the users of local clients.
//
// The kernel reports every user that has no mapping in this process's user namespace as the same
// overflow uid, normally 65534; see user_namespaces(7). Such users could read and release each
// other's flows, so they are refused.
class ClientAuthenticator {
 public:
  ClientAuthenticator();

  // The effective uid of the process that connected `socket`, or kPermissionDenied.
  [[nodiscard]] Result<uint32_t> GetPeerUid(int socket) const;

 private:
  std::optional<uint32_t> overflow_uid_;  // Absent if the namespace maps every uid.
};

}  // namespace coflow
