#include "tcp_worker.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kHeaderBytes = 16;
constexpr uint64_t kWarmupBytes = 1000;
constexpr Duration kWarmupTimeout = 30s;
// Marks the warm-up message, which belongs to no coflow.
constexpr Duration kNoDeadline = Duration::min();

// Sends a reset, and discards the bytes that the kernel still holds.
void AbortSocket(int socket) {
  const linger no_linger{.l_onoff = 1, .l_linger = 0};
  CheckSyscall(setsockopt(socket, SOL_SOCKET, SO_LINGER, &no_linger, sizeof(no_linger)),
               "setsockopt SO_LINGER");
  close(socket);
}

}  // namespace

TcpWorker::TcpWorker(const Trace& trace, const TcpOptions& options, uint32_t worker_index,
                     TcpProgress& progress, std::span<std::atomic<uint32_t>> on_time_flow_counts)
    : trace_(trace),
      options_(options),
      progress_(progress),
      on_time_flow_counts_(on_time_flow_counts),
      epoll_(CheckSyscall(epoll_create1(0), "epoll_create1")),
      buffer_(256 << 10) {
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    const TraceCoflow& coflow = trace.coflows[index];
    for (uint32_t id = 0; id < coflow.flow_count; ++id) {
      const TraceFlow& flow = trace.GetFlows(index)[id];
      if ((flow.sender + flow.receiver) % options.worker_count != worker_index) continue;
      Pair& pair = pairs_[{flow.sender, flow.receiver}];
      pair.sender = flow.sender;
      pair.receiver = flow.receiver;
      if (++pair.flow_count <= options.pool_size) connections_.push_back({.pair = &pair});
      arrivals_.push_back({.time = coflow.start + std::chrono::microseconds(flow.ready_us),
                           .flow = {coflow.GetDeadline(), index, id},
                           .pair = &pair});
    }
  }
  std::ranges::stable_sort(arrivals_, {}, &Arrival::time);
}

void TcpWorker::WarmConnections() {
  for (Connection& connection : connections_) {
    const Time limit = Clock::now() + kWarmupTimeout;
    const auto wait_until = [&](const std::function<bool()>& is_done) {
      while (!is_done()) {
        if (Clock::now() > limit) {
          ExitWithError(fmt::format("the connection from host {} to host {} timed out",
                                    connection.pair->sender, connection.pair->receiver));
        }
        PollSockets(100ms);
      }
    };
    OpenConnection(connection);
    wait_until([&] { return connection.receiving_socket >= 0; });
    connection.pair->idle_connections.pop_back();
    StartFlow(connection, {.deadline = kNoDeadline}, {.size = kWarmupBytes});
    wait_until([&] { return !connection.flow; });
  }
}

void TcpWorker::Replay(Time origin) {
  origin_ = origin;
  const Duration end = trace_.GetLastDeadline();
  auto arrival = arrivals_.begin();
  while (GetElapsed() < end) {
    for (; !expiries_.empty() && expiries_.top().first.deadline <= GetElapsed(); expiries_.pop()) {
      const auto [flow, connection] = expiries_.top();
      if (connection->flow == flow) ResetConnection(*connection);
    }
    for (; arrival != arrivals_.end() && arrival->time <= GetElapsed(); ++arrival) {
      progress_.total_lag_ns += (GetElapsed() - arrival->time).count();
      if (arrival->pair->idle_connections.empty()) ++progress_.queued_flow_count;
      arrival->pair->waiting_flows.insert(arrival->flow);
      DispatchFlows(*arrival->pair);
    }
    Duration next = arrival == arrivals_.end() ? end : arrival->time;
    if (!expiries_.empty()) next = std::min(next, expiries_.top().first.deadline);
    PollSockets(std::clamp<Duration>(next - GetElapsed(), 0ms, 100ms));
  }
  for (const auto& [socket, handler] : handlers_) AbortSocket(socket);
}

int TcpWorker::CreateSocket(HostId host) {
  if (!namespaces_.contains(host)) {
    const std::string& path = options_.namespace_paths[host];
    namespaces_[host] = CheckSyscall(open(path.c_str(), O_RDONLY), "open " + path);
  }
  CheckSyscall(setns(namespaces_[host], CLONE_NEWNET), "setns");
  const int descriptor = CheckSyscall(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0),
                                      "socket (more --workers need fewer descriptors each)");
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, options_.use_linear_timeouts);
  return descriptor;
}

const TcpWorker::Listener& TcpWorker::GetListener(HostId host) {
  Listener& listener = listeners_[host];
  if (listener.socket < 0) {
    listener.socket = CreateSocket(host);
    BindSocket(listener.socket, ParseAddress(options_.addresses[host], 0));
    CheckSyscall(listen(listener.socket, SOMAXCONN), "listen");
    listener.address = GetLocalAddress(listener.socket);
    WatchSocket(listener.socket, EPOLLIN,
                [this, &listener] { AcceptConnections(listener.socket); });
  }
  return listener;
}

void TcpWorker::WatchSocket(int socket, uint32_t events, std::function<void()> handler) {
  epoll_event event{.events = events, .data = {.fd = socket}};
  CheckSyscall(epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  handlers_[socket] = std::move(handler);
}

void TcpWorker::OpenConnection(Connection& connection) {
  const Listener& listener = GetListener(connection.pair->receiver);
  const int socket = connection.sending_socket = CreateSocket(connection.pair->sender);
  if (connect(socket, reinterpret_cast<const sockaddr*>(&listener.address), sizeof(sockaddr_in)) &&
      errno != EINPROGRESS) {
    ExitWithErrno("connect");
  }
  const sockaddr_in source = GetLocalAddress(socket);
  connecting_[{listener.socket, source.sin_addr.s_addr, source.sin_port}] = &connection;
  WatchSocket(socket, EPOLLOUT | EPOLLET, [this, &connection] { SendBytes(connection); });
}

void TcpWorker::AcceptConnections(int listening_socket) {
  sockaddr_in source{};
  socklen_t size = sizeof(source);
  const int socket = CheckSyscall(
      accept4(listening_socket, reinterpret_cast<sockaddr*>(&source), &size, SOCK_NONBLOCK),
      "accept4");
  const auto entry =
      connecting_.extract({listening_socket, source.sin_addr.s_addr, source.sin_port});
  if (!entry)
    ExitWithError(fmt::format("unexpected connection from port {}", ntohs(source.sin_port)));
  Connection& connection = *entry.mapped();
  connection.receiving_socket = socket;
  WatchSocket(socket, EPOLLIN, [this, &connection] { ReceiveBytes(connection); });
  ReleaseConnection(connection);
}

void TcpWorker::ResetConnection(Connection& connection) {
  for (int* socket : {&connection.sending_socket, &connection.receiving_socket}) {
    handlers_.erase(*socket);
    AbortSocket(std::exchange(*socket, -1));
  }
  connection.flow.reset();
  ++progress_.reset_count;
  OpenConnection(connection);
}

void TcpWorker::ReleaseConnection(Connection& connection) {
  connection.flow.reset();
  connection.pair->idle_connections.push_back(&connection);
  DispatchFlows(*connection.pair);
}

void TcpWorker::DispatchFlows(Pair& pair) {
  while (!pair.waiting_flows.empty() && !pair.idle_connections.empty()) {
    const Flow flow = pair.waiting_flows.extract(pair.waiting_flows.begin()).value();
    if (flow.deadline <= GetElapsed()) continue;
    Connection& connection = *pair.idle_connections.back();
    pair.idle_connections.pop_back();
    if (options_.reset_at_deadline) expiries_.emplace(flow, &connection);
    const uint64_t size = trace_.GetFlows(flow.coflow)[flow.id].bytes;
    StartFlow(connection, flow, FlowContent::Select(options_.seed, flow.coflow, flow.id, size));
  }
}

void TcpWorker::StartFlow(Connection& connection, const Flow& flow, const FlowContent& content) {
  connection.flow = flow;
  connection.content = content;
  connection.header = {uint64_t{flow.coflow} << 32 | flow.id, content.size};
  connection.sent_bytes = connection.received_bytes = 0;
  SendBytes(connection);
}

void TcpWorker::SendBytes(Connection& connection) {
  while (connection.flow && connection.sent_bytes < kHeaderBytes + connection.content.size) {
    const uint64_t header_offset = std::min(connection.sent_bytes, kHeaderBytes);
    const Bytes header = std::as_bytes(std::span(connection.header)).subspan(header_offset);
    const Bytes body = connection.content.GetChunk(connection.sent_bytes - header_offset);
    const iovec parts[] = {{const_cast<std::byte*>(header.data()), header.size()},
                           {const_cast<std::byte*>(body.data()), body.size()}};
    const ssize_t size = writev(connection.sending_socket, parts, 2);
    if (size < 0 && errno == EAGAIN) return;
    connection.sent_bytes += CheckSyscall(size, "writev");
  }
}

void TcpWorker::ReceiveBytes(Connection& connection) {
  const size_t size =
      CheckSyscall(read(connection.receiving_socket, buffer_.data(), buffer_.size()), "read");
  const uint64_t header_offset = std::min(connection.received_bytes, kHeaderBytes);
  const Bytes header = std::as_bytes(std::span(connection.header)).subspan(header_offset);
  const Bytes bytes = std::span(buffer_).first(size);
  const size_t header_size = std::min(size, header.size());
  if (size == 0 || !connection.flow || std::memcmp(bytes.data(), header.data(), header_size) != 0 ||
      !connection.content.MatchesBytes(connection.received_bytes - header_offset,
                                       bytes.subspan(header_size))) {
    ExitWithError(fmt::format("host {} received {} wrong bytes from host {} at offset {}",
                              connection.pair->receiver, size, connection.pair->sender,
                              connection.received_bytes));
  }
  if ((connection.received_bytes += size) < kHeaderBytes + connection.content.size) return;
  if (GetElapsed() < connection.flow->deadline) ++on_time_flow_counts_[connection.flow->coflow];
  ReleaseConnection(connection);
}

// Handlers never close a socket, so no event of a batch is stale.
void TcpWorker::PollSockets(Duration timeout) {
  std::array<epoll_event, 64> events;
  const timespec interval{.tv_nsec = timeout.count()};
  const int count = epoll_pwait2(epoll_, events.data(), events.size(), &interval, nullptr);
  if (count < 0 && errno != EINTR) ExitWithErrno("epoll_pwait2");
  for (int index = 0; index < count; ++index) handlers_.at(events[index].data.fd)();
}

}  // namespace coflow
