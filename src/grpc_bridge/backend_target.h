#pragma once

#include <filesystem>

#include "ipc/descriptor.h"
#include "net/address.h"

namespace coflow {

// The address of a gRPC server: HOST:PORT or unix:PATH.
class BackendTarget {
 public:
  static Result<BackendTarget> Parse(std::string_view text);

  // Returns a nonblocking socket. It blocks on the resolver, and until `deadline`.
  [[nodiscard]] Result<ipc::Descriptor> Connect(Time deadline) const;
  // The value of ":authority".
  [[nodiscard]] const std::string& GetAuthority() const { return authority_; }

 private:
  std::string authority_ = "localhost";
  std::filesystem::path socket_path_;  // If it is empty, the server is at `endpoint_`.
  Endpoint endpoint_;
};

// Shuts down a TCP `socket` whose server has stopped acknowledging data or window probes, which
// keepalives do not detect. Call it periodically. It ignores a Unix socket.
void AbortIfUnacknowledged(int socket);
// Whether a TCP `socket` has had no ACK for as long. Its server is then lost, or its window has
// been full for so long that the kernel seldom probes it.
bool IsConnectionSilent(int socket);
void AbortConnection(int socket);

}  // namespace coflow
