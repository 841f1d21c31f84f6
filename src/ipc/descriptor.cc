#include "ipc/descriptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "base/background.h"
#include "ipc/file_payload.h"
#include "ipc/interruptible_close.h"

namespace coflow::ipc {
namespace {

ErrorCode ClassifyError(int error_number) {
  switch (error_number) {
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOSPC:
      return ErrorCode::kResourceExhausted;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

void Descriptor::Close() {
  if (value_ < 0) return;
  fork_guard_.Reset();
  const int value = std::exchange(value_, -1);
  if (!closes_in_background_) {
    close(value);
    return;
  }
  const auto status = GetFileStatus(value, StatusSource::kKernelCache);
  if (status) return RunInBackground(status->device, [value] { close(value); });
  RunInBackground(kUnknownDeviceQueue, [value] { CloseWithoutLinger(value); });
}

tl::unexpected<Error> MakeSystemError(int error_number, std::string_view operation) {
  return MakeError(ClassifyError(error_number), "{}: {}", operation,
                   std::generic_category().message(error_number));
}

std::filesystem::path ResolveSocketPath(const std::filesystem::path& socket_path) {
  if (!socket_path.empty()) return socket_path;
  const char* variable = std::getenv("COFLOW_SOCKET");
  return variable != nullptr && *variable != 0 ? variable : "/run/coflow/coflowd.sock";
}

Result<sockaddr_un> MakeSocketAddress(const std::filesystem::path& socket_path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string& path = socket_path.native();
  if (path.empty() || path.size() >= sizeof address.sun_path) {
    return MakeError(ErrorCode::kInvalidArgument, "socket path must have 1 to {} bytes, got \"{}\"",
                     sizeof address.sun_path - 1, path);
  }
  path.copy(address.sun_path, path.size());
  return address;
}

Result<Descriptor> ConnectSocket(const std::filesystem::path& socket_path, Duration timeout) {
  auto address = MakeSocketAddress(socket_path);
  // The absolute form of a valid relative path can exceed sun_path.
  const Descriptor socket_file(address ? -1 : open(socket_path.c_str(), O_PATH | O_CLOEXEC));
  if (socket_file.IsOpen())
    address = MakeSocketAddress(fmt::format("/proc/self/fd/{}", socket_file.Get()));
  if (!address) return tl::unexpected(address.error());
  Descriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!connection.IsOpen()) return MakeSystemError(errno, "cannot create a socket");
  if (timeout > Duration::zero()) {
    const timespec limit = MakeTimespec(timeout);
    const timeval value{limit.tv_sec, std::max<suseconds_t>(limit.tv_nsec / 1000, 1)};
    setsockopt(connection.Get(), SOL_SOCKET, SO_SNDTIMEO, &value, sizeof value);
  } else {
    fcntl(connection.Get(), F_SETFL, O_NONBLOCK);
  }
  while (connect(connection.Get(), reinterpret_cast<const sockaddr*>(&*address), sizeof *address) !=
         0) {
    const int error_number = errno;
    if (error_number == EINTR) continue;
    return MakeSystemError(error_number,
                           fmt::format("cannot connect to coflowd at {}", socket_path.string()));
  }
  fcntl(connection.Get(), F_SETFL, O_NONBLOCK);
  EnlargeSendBuffer(connection.Get());
  return connection;
}

void EnlargeSendBuffer(int socket) {
  const int size = 512 << 10;
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
}

Result<> WaitForSocket(int socket, int16_t poll_events, Time deadline) {
  for (Time now = Clock::now(); now < deadline; now = Clock::now()) {
    pollfd entry{.fd = socket, .events = poll_events};
    const timespec timeout = MakeTimespec(deadline - now);
    const int ready_count = ppoll(&entry, 1, &timeout, nullptr);
    if (ready_count > 0) return {};
    if (ready_count < 0 && errno != EINTR) return MakeSystemError(errno, "ppoll");
  }
  return MakeError(ErrorCode::kUnavailable, "coflowd did not answer within the timeout");
}

void SignalEvent(int descriptor) { eventfd_write(descriptor, 1); }

void ClearEvent(int descriptor) {
  eventfd_t count = 0;
  eventfd_read(descriptor, &count);
}

timespec MakeTimespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {seconds.count(), (duration - seconds).count()};
}

}  // namespace coflow::ipc
