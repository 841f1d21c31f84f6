// File descriptors and Unix sockets.
#pragma once

#include <sys/un.h>

#include <cerrno>
#include <filesystem>
#include <utility>

#include "base/error.h"
#include "base/fork_guard.h"

namespace coflow::ipc {

class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept
      : value_(std::exchange(other.value_, -1)),
        closes_in_background_(other.closes_in_background_),
        fork_guard_(std::move(other.fork_guard_)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    std::swap(closes_in_background_, other.closes_in_background_);
    std::swap(fork_guard_, other.fork_guard_);
    other.Close();
    return *this;
  }
  ~Descriptor() { Close(); }

  [[nodiscard]] int Get() const { return value_; }
  [[nodiscard]] bool IsOpen() const { return value_ >= 0; }
  void Close();
  // For a descriptor that an event loop holds. Closing a file waits for its FUSE or NFS server,
  // and closing an unlinked one frees its pages and blocks.
  void SetCloseInBackground() { closes_in_background_ = true; }
  // See ForkGuard.
  void SetCloseOnFork() {
    fork_guard_.Reset();
    fork_guard_ = ForkGuard(value_);
  }

 private:
  int value_;
  bool closes_in_background_ = false;
  ForkGuard fork_guard_;
};

// "`operation`: <description of error_number>".
tl::unexpected<Error> MakeSystemError(int error_number, std::string_view operation);

// An empty `socket_path` means $COFLOW_SOCKET, or else /run/coflow/coflowd.sock.
std::filesystem::path ResolveSocketPath(const std::filesystem::path& socket_path);
Result<sockaddr_un> MakeSocketAddress(const std::filesystem::path& socket_path);
// Returns a nonblocking socket. Waits up to `timeout` if the listener's backlog is full.
Result<Descriptor> ConnectSocket(const std::filesystem::path& socket_path, Duration timeout);
// Lets one write hold a large batch of frames. The kernel caps the size at net.core.wmem_max.
void EnlargeSendBuffer(int socket);
// Fails with kUnavailable at `deadline`.
Result<> WaitForSocket(int socket, int16_t poll_events, Time deadline);

// Increments an eventfd.
void SignalEvent(int descriptor);
// Resets an eventfd or a timerfd.
void ClearEvent(int descriptor);
timespec MakeTimespec(Duration duration);

}  // namespace coflow::ipc
