#pragma once

#include <future>

#include "coflow/types.h"
#include "ipc/descriptor.h"

namespace coflow {

// A thread that copies bytes between a client's connection and the gRPC server. Those of the client
// pass a TraceKeyFilter.
class ConnectionRelay {
 public:
  // Both sockets must be nonblocking. Throws std::system_error if the thread cannot start.
  ConnectionRelay(ipc::Descriptor client_socket, ipc::Descriptor server_socket);
  ConnectionRelay(const ConnectionRelay&) = delete;
  ConnectionRelay& operator=(const ConnectionRelay&) = delete;
  ~ConnectionRelay();

  // The client gets what the server has written so far, and then the end of the stream.
  void EndServerOutput() const;
  // Returns false if the connection has not ended by `deadline`.
  [[nodiscard]] bool WaitUntilEnded(Time deadline) const;

 private:
  void RelayBytes() const;
  void ShutDownSockets() const;

  const ipc::Descriptor client_socket_;
  const ipc::Descriptor server_socket_;
  std::future<void> ended_;  // Its destructor joins the thread.
};

}  // namespace coflow
