// Replays the flows of some (sender, receiver) pairs over kernel TCP, holding both ends of each
// connection. Each pair has a pool of connections that carry one flow at a time, so flows do not
// block each other, and a reset can cancel one flow's bytes in the kernel.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <queue>
#include <set>

#include "harness/content.h"
#include "support.h"

namespace coflow {

struct TcpOptions {
  std::vector<std::string> namespace_paths;  // By host.
  std::vector<std::string> addresses;        // By host.
  uint64_t seed = 1;
  uint32_t worker_count = 16;
  uint32_t pool_size = 4;
  bool reset_at_deadline = true;  // Otherwise only flows that have not started are cancelled.
  bool use_linear_timeouts = false;
};

// In memory that all worker processes share.
struct TcpProgress {
  std::atomic<uint32_t> ready_worker_count;
  std::atomic<Time> origin;  // Time{} until every worker is ready.
  std::atomic<uint64_t> reset_count;
  std::atomic<int64_t> total_lag_ns;        // By which the replay itself offered flows late.
  std::atomic<uint64_t> queued_flow_count;  // Found no idle connection.
};

class TcpWorker {
 public:
  // Adds to `on_time_flow_counts`, by coflow, each flow that is verified before its deadline.
  TcpWorker(const Trace& trace, const TcpOptions& options, uint32_t worker_index,
            TcpProgress& progress, std::span<std::atomic<uint32_t>> on_time_flow_counts);

  // Opens every connection and sends one message on it.
  void WarmConnections();
  void Replay(Time origin);

 private:
  struct Pair;
  struct Flow {
    Duration deadline{};
    CoflowIndex coflow = 0;
    uint32_t id = 0;

    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const Flow&) const = default;
  };
  struct Connection {
    Pair* pair = nullptr;
    int sending_socket = -1;
    int receiving_socket = -1;
    std::optional<Flow> flow;
    FlowContent content;
    std::array<uint64_t, 2> header{};  // Identifies the flow and gives its size.
    uint64_t sent_bytes = 0;           // With the header, as is received_bytes.
    uint64_t received_bytes = 0;
  };
  struct Pair {
    HostId sender = 0;
    HostId receiver = 0;
    uint32_t flow_count = 0;
    std::vector<Connection*> idle_connections;
    std::set<Flow> waiting_flows;  // Earliest deadline first.
  };
  struct Arrival {
    Duration time{};
    Flow flow;
    Pair* pair = nullptr;
  };
  struct Listener {
    int socket = -1;
    sockaddr_in address{};
  };
  using Expiry = std::pair<Flow, Connection*>;

  int CreateSocket(HostId host);
  const Listener& GetListener(HostId host);
  void WatchSocket(int socket, uint32_t events, std::function<void()> handler);
  void OpenConnection(Connection& connection);
  void AcceptConnections(int listening_socket);
  void ResetConnection(Connection& connection);
  void ReleaseConnection(Connection& connection);
  void DispatchFlows(Pair& pair);
  void StartFlow(Connection& connection, const Flow& flow, const FlowContent& content);
  void SendBytes(Connection& connection);
  void ReceiveBytes(Connection& connection);
  void PollSockets(Duration timeout);
  [[nodiscard]] Duration GetElapsed() const { return Clock::now() - origin_; }

  const Trace& trace_;
  const TcpOptions& options_;
  TcpProgress& progress_;
  std::span<std::atomic<uint32_t>> on_time_flow_counts_;
  int epoll_;
  Time origin_;
  std::map<std::pair<HostId, HostId>, Pair> pairs_;
  std::deque<Connection> connections_;
  std::vector<Arrival> arrivals_;
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;
  std::map<HostId, int> namespaces_;
  std::map<HostId, Listener> listeners_;
  // By listening socket, source address and source port.
  std::map<std::tuple<int, uint32_t, uint16_t>, Connection*> connecting_;
  std::map<int, std::function<void()>> handlers_;
  std::vector<std::byte> buffer_;
};

}  // namespace coflow
