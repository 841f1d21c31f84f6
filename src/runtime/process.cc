#include "runtime/process.h"

#include <sys/random.h>
#include <sys/socket.h>

#include <fstream>

#include "base/payload.h"

namespace coflow {
namespace {

std::string ReadText(const char* path) {
  std::string text;
  std::ifstream file(path);
  std::getline(file, text, '\0');
  return text;
}

}  // namespace

Result<BootId> GenerateBootId() {
  BootId boot_id = 0;
  while (boot_id == 0) {
    if (getrandom(&boot_id, sizeof boot_id, 0) < 0 && errno != EINTR) {
      return ipc::MakeSystemError(errno, "getrandom");
    }
  }
  return boot_id;
}

uint64_t ComputeClockId(BootId boot_id) {
  std::string text = ReadText("/proc/sys/kernel/random/boot_id");
  if (text.empty()) return boot_id;
  text += ReadText("/proc/self/timens_offsets");  // A time namespace shifts the clock.
  return ComputeChecksum(std::as_bytes(std::span(text)));
}

void NotifyServiceManager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  auto address = ipc::MakeSocketAddress(path);
  if (!address) return;
  if (path[0] == '@') address->sun_path[0] = '\0';  // The abstract namespace.
  const ipc::Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.Get(), state.data(), state.size(), MSG_NOSIGNAL | MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&*address),
         offsetof(sockaddr_un, sun_path) + std::strlen(path));
}

}  // namespace coflow
