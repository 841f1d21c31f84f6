// The plain UDP socket on which the udp and coflow fan-ins ask their senders for flows.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "fan_in.h"

namespace coflow {

class RequestSocket {
 public:
  static constexpr size_t kMaxDatagramBytes = 1472;

  struct Header {
    uint32_t round = 0;
    uint32_t sender = 0;
    uint32_t offset = 0;
  };

  struct Datagram {
    Header header;
    std::string_view body;  // Valid until the next Receive.
    sockaddr_in source{};
  };

  explicit RequestSocket(const sockaddr_in& address)
      : descriptor_(CheckSyscall(socket(AF_INET, SOCK_DGRAM, 0), "socket")) {
    SetSocketOption(descriptor_, SOL_SOCKET, SO_RCVBUF, 64 << 20);  // Capped at net.core.rmem_max.
    BindSocket(descriptor_, address);
  }
  RequestSocket(const RequestSocket&) = delete;
  RequestSocket& operator=(const RequestSocket&) = delete;
  ~RequestSocket() { close(descriptor_); }

  void Send(sockaddr_in destination, Header header, std::string_view body) const {
    iovec parts[] = {{&header, sizeof(header)}, {const_cast<char*>(body.data()), body.size()}};
    const msghdr message{.msg_name = &destination,
                         .msg_namelen = sizeof(destination),
                         .msg_iov = parts,
                         .msg_iovlen = 2};
    CheckSyscall(sendmsg(descriptor_, &message, 0), "sendmsg");
  }

  void SendToSenders(const FanIn& fan_in, uint32_t round, std::string_view body) const {
    for (uint32_t sender = 0; sender < fan_in.GetOptions().sender_count; ++sender) {
      Send(fan_in.GetSenderAddress(sender), {.round = round}, body);
    }
  }

  // Blocks, and skips datagrams that are shorter than a header.
  Datagram Receive() {
    Datagram datagram;
    size_t size = 0;
    while (size < sizeof(Header)) {
      socklen_t source_size = sizeof(datagram.source);
      size = CheckSyscall(recvfrom(descriptor_, buffer_.data(), buffer_.size(), 0,
                                   reinterpret_cast<sockaddr*>(&datagram.source), &source_size),
                          "recvfrom");
    }
    std::memcpy(&datagram.header, buffer_.data(), sizeof(Header));
    datagram.body = std::string_view(buffer_.data(), size).substr(sizeof(Header));
    return datagram;
  }

 private:
  int descriptor_;
  std::array<char, kMaxDatagramBytes> buffer_{};
};

}  // namespace coflow
