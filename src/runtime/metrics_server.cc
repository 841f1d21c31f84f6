#include "runtime/metrics_server.h"

#include <civetweb.h>

#include "base/error.h"
#include "runtime/prometheus_text.h"

namespace coflow {
namespace {

// Returns `status`, which tells CivetWeb that the request has been handled.
int SendHttpResponse(mg_connection* connection, int status, std::string_view body) {
  const std::string header = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "X-Content-Type-Options: nosniff\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
      status, mg_get_response_code_text(connection, status), body.size());
  mg_write(connection, header.data(), header.size());
  if (mg_get_request_info(connection)->request_method != std::string_view("HEAD")) {
    mg_write(connection, body.data(), body.size());
  }
  return status;
}

int HandleHttpRequest(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const MetricsSource& source = *static_cast<MetricsSource*>(request.user_data);
  const std::string_view path = request.local_uri != nullptr ? request.local_uri : "";
  if (path == "/metrics") return SendHttpResponse(connection, 200, FormatPrometheusText(source()));
  if (path != "/health") return SendHttpResponse(connection, 404, "try /metrics or /health\n");
  const std::optional<MetricsSnapshot> snapshot = source();
  const std::optional<std::string> problem =
      snapshot ? snapshot->health_problem : "the event loop does not answer";
  return SendHttpResponse(connection, problem ? 503 : 200, problem.value_or("ok") + '\n');
}

}  // namespace

Result<std::shared_ptr<void>> StartMetricsServer(const std::string& address, MetricsSource source) {
  const auto resolved = ParseEndpoint(address).and_then(ResolveEndpoint);
  if (!resolved) {
    return MakeError(resolved.error().code, "metrics_address {}: {}", address,
                     resolved.error().message);
  }
  const std::string listening_address = FormatAddress(*resolved);
  std::array<const char*, 7> options{"listening_ports",
                                     listening_address.c_str(),
                                     "num_threads",
                                     "2",
                                     "request_timeout_ms",
                                     "2000",
                                     nullptr};
  const mg_callbacks callbacks{.begin_request = HandleHttpRequest};
  auto shared_source = std::make_shared<MetricsSource>(std::move(source));
  mg_context* context = mg_start(&callbacks, shared_source.get(), options.data());
  if (context == nullptr) {
    return MakeError(
        ErrorCode::kUnavailable,
        "cannot listen on metrics_address {}: the port is in use, or the address is not local",
        address);
  }
  return std::shared_ptr<mg_context>(context,
                                     [shared_source](mg_context* server) { mg_stop(server); });
}

}  // namespace coflow
