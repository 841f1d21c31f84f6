// Administration of one daemon, over its client socket. Blocking and single-threaded; it does not
// reconnect.
#pragma once

#include <filesystem>
#include <memory>

#include "ipc/admin.h"

namespace coflow {

class AdminClient {
 public:
  // An empty `socket_path` means what it does for Client::Connect. `timeout` limits each call.
  static Result<AdminClient> Connect(const std::filesystem::path& socket_path = {},
                                     Duration timeout = std::chrono::seconds(5));
  AdminClient(AdminClient&& other) noexcept;
  AdminClient& operator=(AdminClient&& other) noexcept;
  ~AdminClient();

  // Returns a JSON object; see AdminCommand for the commands and their arguments.
  Result<std::string> Execute(AdminCommand command, std::string arguments_json = "{}");

 private:
  struct Impl;
  explicit AdminClient(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

// Fails with kResourceExhausted and the daemon's "write_error" while it cannot write to its disk.
Result<> CheckDaemonStorage(const std::filesystem::path& socket_path);

}  // namespace coflow
