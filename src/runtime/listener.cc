#include "runtime/listener.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

namespace coflow {
namespace {

Result<> RemoveStaleSocket(const std::filesystem::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "socket path {} exists and is not a socket",
                     path.string());
  }
  if (ipc::ConnectSocket(path, Duration::zero())) {
    return MakeError(ErrorCode::kUnavailable, "another process is listening on {}", path.string());
  }
  unlink(path.c_str());
  return {};
}

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Open(const std::filesystem::path& path) {
  const auto address = ipc::MakeSocketAddress(path);
  if (!address) return tl::unexpected(address.error());
  const std::string failure = fmt::format("cannot listen on {}", path.string());
  std::error_code error;
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path(), error);
  if (error) return ipc::MakeSystemError(error.value(), failure);

  const std::string lock_path = path.string() + ".lock";
  ipc::Descriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!lock.IsOpen()) return ipc::MakeSystemError(errno, failure);
  lock.SetCloseOnFork();
  if (flock(lock.Get(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(ErrorCode::kUnavailable, "another coflowd or coflow-grpc is using {}",
                     path.string());
  }
  if (auto removed = RemoveStaleSocket(path); !removed) return tl::unexpected(removed.error());

  ipc::Descriptor listening(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  listening.SetCloseOnFork();
  if (!listening.IsOpen() ||
      bind(listening.Get(), reinterpret_cast<const sockaddr*>(&*address), sizeof *address) != 0 ||
      chmod(path.c_str(), 0666) != 0 || listen(listening.Get(), SOMAXCONN) != 0) {
    return ipc::MakeSystemError(errno, failure);
  }
  // The job of an embedded node can change its working directory before the socket is removed.
  return std::make_unique<Listener>(std::filesystem::absolute(path, error), std::move(lock),
                                    std::move(listening));
}

Listener::~Listener() { unlink(path_.c_str()); }

}  // namespace coflow
