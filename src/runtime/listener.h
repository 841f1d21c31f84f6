#pragma once

#include <memory>

#include "ipc/descriptor.h"

namespace coflow {

// The listening Unix socket. Every local user may connect; the kernel's peer credentials decide
// what each may do, and the mode of the socket's directory can restrict access further.
class Listener {
 public:
  // Replaces a stale socket. Fails if a daemon is using `path`, or if it is another kind of file.
  static Result<std::unique_ptr<Listener>> Open(const std::filesystem::path& path);
  Listener(std::filesystem::path path, ipc::Descriptor lock, ipc::Descriptor socket)
      : path_(std::move(path)), lock_(std::move(lock)), socket_(std::move(socket)) {}
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  [[nodiscard]] int GetDescriptor() const { return socket_.Get(); }

 private:
  std::filesystem::path path_;
  ipc::Descriptor lock_;  // On "<path>.lock".
  ipc::Descriptor socket_;
};

}  // namespace coflow
