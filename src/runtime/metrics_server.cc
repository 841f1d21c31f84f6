// One thread polls every connection, so an idle or slow client delays no other, and a stop needs no
// timeout. Each connection carries one request, of which only the method and the path matter.
#include "runtime/metrics_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <list>
#include <thread>

#include "base/percent_encoding.h"
#include "base/signal_mask.h"
#include "ipc/admin.h"
#include "ipc/descriptor.h"
#include "runtime/prometheus_text.h"

namespace coflow {
namespace {

constexpr size_t kMaxHttpConnectionCount = 64;  // A further connection replaces the oldest one.
constexpr size_t kMaxHttpHeaderBytes = 16 << 10;
constexpr int kHttpRetryIntervalMs = 100;

std::string FormatHttpResponse(std::string_view status, std::string_view body,
                               bool includes_body = true) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "X-Content-Type-Options: nosniff\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), includes_body ? body : "");
}

// A stuck service fails only its own check, because the host is still ready for the other jobs.
std::string DescribeStuckServices(const std::vector<ServiceReport>& services) {
  std::string text;
  for (const ServiceReport& service : services) {
    if (service.stuck_worker_count == 0) continue;
    text +=
        fmt::format("; service \"{}\" has {} of {} workers stuck", absl::CHexEscape(service.name),
                    service.stuck_worker_count, service.worker_count);
  }
  return text;
}

std::optional<std::string> FindServiceProblem(const MetricsSnapshot& snapshot,
                                              std::string_view name) {
  if (std::ranges::count(snapshot.unpublished_services, name) > 0)
    return "the other hosts do not know the service's shards yet";
  bool is_served = false;
  for (const ServiceReport& service : snapshot.services) {
    if (service.name != name || service.worker_count == 0) continue;
    if (service.stuck_worker_count >= service.worker_count) return "the service is stuck";
    is_served = true;
  }
  return is_served ? std::nullopt : std::optional("the service has no worker here");
}

// Returns an empty string while a scrape waits for the node's peers. Only its first call confirms
// them, and sets `scrape_expiry`.
std::string BuildHttpResponse(const std::string& header, const MetricsSource& source,
                              std::optional<Time>& scrape_expiry) {
  const std::vector<std::string> fields = absl::StrSplit(header.substr(0, header.find('\n')), ' ');
  if (fields.size() != 3 || !fields[2].starts_with("HTTP/1.")) {
    return FormatHttpResponse("400 Bad Request", "expected an HTTP/1 request line\n");
  }
  const bool includes_body = fields[0] != "HEAD";
  const std::string path = fields[1].substr(0, fields[1].find('?'));
  if (path == "/metrics") {
    const std::optional<MetricsSnapshot> snapshot = source(/*confirms_peers=*/!scrape_expiry);
    if (!scrape_expiry) scrape_expiry = Clock::now() + kConfirmationTimeout;
    if (snapshot && snapshot->has_pending_repairs && Clock::now() < *scrape_expiry) return "";
    return FormatHttpResponse("200 OK", FormatPrometheusText(snapshot), includes_body);
  }
  constexpr std::string_view kServicePrefix = "/health/";
  if (path != "/health" && !path.starts_with(kServicePrefix)) {
    return FormatHttpResponse("404 Not Found", "try /metrics, /health or /health/SERVICE\n",
                              includes_body);
  }
  const std::optional<MetricsSnapshot> snapshot = source(/*confirms_peers=*/false);
  std::optional<std::string> problem =
      snapshot ? snapshot->health_problem : "the event loop does not answer";
  if (snapshot && !problem && path.starts_with(kServicePrefix))
    problem = FindServiceProblem(*snapshot, DecodePercents(path.substr(kServicePrefix.size())));
  return FormatHttpResponse(
      problem ? "503 Service Unavailable" : "200 OK",
      problem.value_or("ok") +
          (snapshot ? snapshot->health_notes + DescribeStuckServices(snapshot->services) : "") +
          '\n',
      includes_body);
}

class HttpConnection {
 public:
  explicit HttpConnection(ipc::Descriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] pollfd GetPollRequest() const {
    return {.fd = IsWaiting() ? -1 : socket_.Get(),
            .events = response_.empty() ? int16_t{POLLIN} : int16_t{POLLOUT}};
  }

  [[nodiscard]] bool IsWaiting() const { return scrape_expiry_ && response_.empty(); }

  // Reads or writes without blocking. Returns false once the connection is to be closed.
  bool TransferBytes(const MetricsSource& source) {
    if (IsWaiting()) {
      response_ = BuildHttpResponse(header_, source, scrape_expiry_);
    } else if (response_.empty() && !ReadHeader(source)) {
      return false;
    }
    if (response_.empty()) return true;
    const ssize_t size = send(socket_.Get(), response_.data(), response_.size(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN;
    return !response_.erase(0, size).empty();
  }

 private:
  bool ReadHeader(const MetricsSource& source) {
    std::array<char, kMaxHttpHeaderBytes> buffer;
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size() - header_.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    header_.append(buffer.data(), size);
    if (header_.find("\n\r\n") != std::string::npos || header_.find("\n\n") != std::string::npos) {
      response_ = BuildHttpResponse(header_, source, scrape_expiry_);
      return true;
    }
    return header_.size() < buffer.size();
  }

  ipc::Descriptor socket_;
  std::string header_;
  std::optional<Time> scrape_expiry_;
  std::string response_;  // The unsent part; empty until the header is complete.
};

class MetricsServer {
 public:
  MetricsServer(ipc::Descriptor listener, ipc::Descriptor stop_event, MetricsSource source)
      : listener_(std::move(listener)),
        stop_event_(std::move(stop_event)),
        source_(std::move(source)) {
    const ScopedSignalBlock signal_block;
    thread_ = std::jthread([this] { ServeConnections(); });
  }
  ~MetricsServer() { ipc::SignalEvent(stop_event_.Get()); }

 private:
  void ServeConnections() {
    while (true) {
      std::vector<pollfd> events{{.fd = stop_event_.Get(), .events = POLLIN},
                                 {.fd = listener_.Get(), .events = POLLIN}};
      for (const auto& connection : connections_) events.push_back(connection.GetPollRequest());
      const bool has_waiting_scrape = std::ranges::any_of(connections_, &HttpConnection::IsWaiting);
      poll(events.data(), events.size(),
           has_waiting_scrape ? kConfirmationPollInterval / std::chrono::milliseconds(1) : -1);
      if (events[0].revents != 0) return;
      // These requests share one snapshot, so an unresponsive event loop delays them only once.
      std::optional<std::optional<MetricsSnapshot>> snapshot;
      bool has_confirmed_peers = false;
      const MetricsSource get_snapshot = [&](bool confirms_peers) {
        if (!snapshot || (*snapshot && confirms_peers && !has_confirmed_peers))
          snapshot.emplace(source_(confirms_peers));
        has_confirmed_peers |= confirms_peers;
        return *snapshot;
      };
      auto event = events.begin() + 2;
      connections_.remove_if([&](HttpConnection& connection) {
        return ((event++)->revents != 0 || connection.IsWaiting()) &&
               !connection.TransferBytes(get_snapshot);
      });
      // Without a free descriptor the listener stays readable, so wait on the stop event alone.
      if (events[1].revents != 0 && !AcceptConnection()) {
        poll(events.data(), 1, kHttpRetryIntervalMs);
      }
    }
  }

  bool AcceptConnection() {
    ipc::Descriptor socket(
        accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (!socket.IsOpen()) return errno == EAGAIN || errno == ECONNABORTED;
    if (connections_.size() == kMaxHttpConnectionCount) connections_.pop_front();
    socket.SetCloseOnFork();
    connections_.emplace_back(std::move(socket));
    return true;
  }

  const ipc::Descriptor listener_;
  const ipc::Descriptor stop_event_;
  const MetricsSource source_;
  std::list<HttpConnection> connections_;  // Oldest first.
  std::jthread thread_;
};

}  // namespace

Result<std::shared_ptr<void>> StartMetricsServer(const std::string& address, MetricsSource source) {
  const auto resolved = ParseEndpoint(address).and_then(ResolveEndpoint);
  if (!resolved) {
    return MakeError(resolved.error().code, "metrics_address {}: {}", address,
                     resolved.error().message);
  }
  ipc::Descriptor stop_event(eventfd(0, EFD_CLOEXEC));
  ipc::Descriptor listener(
      socket(resolved->GetFamily(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  listener.SetCloseOnFork();
  const int enabled = 1;
  if (!stop_event.IsOpen() || !listener.IsOpen() ||
      setsockopt(listener.Get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) != 0 ||
      bind(listener.Get(), resolved->GetSockaddr(), resolved->GetSize()) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return ipc::MakeSystemError(errno, "cannot listen on metrics_address " + address);
  }
  return std::make_shared<MetricsServer>(std::move(listener), std::move(stop_event),
                                         std::move(source));
}

}  // namespace coflow
