#include "grpc_bridge/connection_relay.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <optional>
#include <string>

#include "grpc_bridge/trace_key_filter.h"

namespace coflow {
namespace {

constexpr size_t kRelayChunkBytes = 64 << 10;

// One direction of a connection. It reads only once it has written everything.
struct RelayStream {
  [[nodiscard]] pollfd GetPollEvent() const {
    if (has_ended) return {.fd = -1};
    if (pending_bytes.empty()) return {.fd = source, .events = POLLIN};
    return {.fd = destination, .events = POLLOUT};
  }

  // Returns false at the end of the stream, and after an error.
  bool CopyChunk() {
    if (pending_bytes.empty()) {
      std::array<char, kRelayChunkBytes> chunk;
      const ssize_t size = recv(source, chunk.data(), chunk.size(), 0);
      if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
      const std::string_view bytes(chunk.data(), size);
      if (!filter) {
        pending_bytes = bytes;
      } else if (!filter->FilterBytes(bytes, pending_bytes)) {
        return false;
      }
    }
    const ssize_t size =
        send(destination, pending_bytes.data(), pending_bytes.size(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN || errno == EINTR;
    pending_bytes.erase(0, size);
    return true;
  }

  int source = -1;
  int destination = -1;
  std::optional<TraceKeyFilter> filter;
  std::string pending_bytes;
  bool has_ended = false;
};

// A gRPC client whose write fails discards the responses that it has not read yet.
void WaitForClientToRead(int socket) {
  constexpr int kLingerTimeoutMs = 1000;
  int unread_size = 0;
  if (ioctl(socket, SIOCOUTQ, &unread_size) != 0 || unread_size == 0) return;
  pollfd event{.fd = socket, .events = POLLRDHUP};
  poll(&event, 1, kLingerTimeoutMs);
}

}  // namespace

ConnectionRelay::ConnectionRelay(ipc::Descriptor client_socket, ipc::Descriptor server_socket)
    : client_socket_(std::move(client_socket)),
      server_socket_(std::move(server_socket)),
      ended_(std::async(std::launch::async, [this] { RelayBytes(); })) {}

ConnectionRelay::~ConnectionRelay() { ShutDownSockets(); }

void ConnectionRelay::EndServerOutput() const { shutdown(server_socket_.Get(), SHUT_RD); }

bool ConnectionRelay::WaitUntilEnded(Time deadline) const {
  return ended_.wait_for(deadline - Clock::now()) == std::future_status::ready;
}

void ConnectionRelay::RelayBytes() const {
  std::array streams{RelayStream{server_socket_.Get(), client_socket_.Get()},
                     RelayStream{client_socket_.Get(), server_socket_.Get(), TraceKeyFilter()}};
  while (!streams[0].has_ended) {
    std::array events{streams[0].GetPollEvent(), streams[1].GetPollEvent()};
    poll(events.data(), events.size(), -1);
    for (size_t index = 0; index < streams.size(); ++index) {
      if (events[index].revents == 0 || streams[index].CopyChunk()) continue;
      streams[index].has_ended = true;
      shutdown(streams[index].destination, SHUT_WR);
    }
  }
  WaitForClientToRead(client_socket_.Get());
  ShutDownSockets();
}

void ConnectionRelay::ShutDownSockets() const {
  shutdown(client_socket_.Get(), SHUT_RDWR);
  shutdown(server_socket_.Get(), SHUT_RDWR);
}

}  // namespace coflow
