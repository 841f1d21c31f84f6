// The cost of the client socket alone: the library against the daemon's ClientServer, with a
// handler that reads each payload and answers at once. See journal/client-transport.md.
//
// Usage: client_transport_bench SOCKET_PATH
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <latch>
#include <semaphore>

#include "coflow/client.h"
#include "runtime/client_server.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

class Server final : private RequestHandler {
 public:
  explicit Server(std::unique_ptr<Listener> listener)
      : server_({.boot_id = 1}, std::move(listener), epoll_.Get(), *this) {}

  [[noreturn]] void Run() {
    std::array<epoll_event, 64> events{};
    while (true) {
      server_.Flush();
      const int count = epoll_wait(epoll_.Get(), events.data(), events.size(), -1);
      for (int index = 0; index < count; ++index) {
        server_.HandleEvent(events[index].data.u64, events[index].events);
      }
    }
  }

 private:
  // A Read's only flow id is the size of the 100 flows that it returns.
  void HandleRequest(RequestHandle handle, uint32_t /*uid*/, ClientRequest request) override {
    if (const auto* read = std::get_if<ReadRequest>(&request)) {
      if (stored_.id != read->flow_ids[0]) {
        const std::vector<std::byte> bytes(read->flow_ids[0]);
        stored_ = {bytes.size(), ComputeChecksum(bytes), MemoryPayload::Copy(bytes)};
      }
      return server_.SendReply(handle, FlowData{Status::kComplete, std::vector(100, stored_)});
    }
    const Payload& payload = *std::get<SendRequest>(request).payload;
    std::array<std::byte, 1400> datagram{};
    for (uint64_t offset = 0; offset < payload.GetSize(); offset += datagram.size()) {
      payload.Read(offset, std::span(datagram).first(
                               std::min<uint64_t>(datagram.size(), payload.GetSize() - offset)));
    }
    server_.SendReply(handle, Done{});
  }
  void HandleAdminRequest(RequestHandle, uint32_t, AdminCommand, const std::string&) override {}
  void HandleDisconnect(ClientId /*client*/) override {}

  ipc::Descriptor epoll_{epoll_create1(0)};
  ClientServer server_;
  StoredFlow stored_;
};

double GetMicroseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Runs `count` operations, `window` at a time. Each is started by the caller's thread, or else by
// the callback of an earlier one.
void Measure(const std::string& name, clockid_t server_clock, int count, int window,
             bool is_chained, const std::function<void(std::function<void()>)>& start) {
  const std::array<clockid_t, 3> clocks{CLOCK_MONOTONIC, CLOCK_PROCESS_CPUTIME_ID, server_clock};
  std::array<double, 3> costs{};
  std::ranges::transform(clocks, costs.begin(), GetMicroseconds);
  std::latch finished(count);
  std::counting_semaphore<> capacity(window);
  std::atomic<int> unstarted_count = count - window;
  std::function<void()> finish = [&] {
    if (!is_chained) capacity.release();
    if (is_chained && unstarted_count-- > 0) start(std::ref(finish));
    finished.count_down();
  };
  for (int index = 0; index < (is_chained ? window : count); ++index) {
    capacity.acquire();
    start(std::ref(finish));
  }
  finished.wait();
  for (size_t index = 0; index < clocks.size(); ++index) {
    costs[index] = (GetMicroseconds(clocks[index]) - costs[index]) / count;
  }
  fmt::print("{:<34} wall {:9.2f}  client CPU {:9.2f}  server CPU {:9.2f} us each\n", name,
             costs[0], costs[1], costs[2]);
}

void RunClient(const char* socket_path, clockid_t server_clock) {
  const auto client = Client::Connect(socket_path).value();
  const CoflowSpec spec = client->CreateSpec({.timeout = 1s}).value();
  const auto measure_sends = [&](size_t size, int window, bool is_chained) {
    const std::vector<std::byte> bytes(size, std::byte{1});
    Measure(fmt::format("send {} B x{}{}", size, window, is_chained ? " in callbacks" : ""),
            server_clock, std::min<int>(window == 1 ? 10'000 : 100'000, (256 << 20) / size), window,
            is_chained, [&](std::function<void()> finish) {
              client->SendAsync(spec, 0, FlowSource::Borrow(bytes, nullptr), 0,
                                [finish = std::move(finish)](const Result<>& sent) {
                                  if (!sent) std::abort();
                                  finish();
                                });
            });
  };
  measure_sends(1000, 1, true);
  measure_sends(1000, 256, false);
  measure_sends(1000, 256, true);
  for (const size_t size : {16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20})
    measure_sends(size, 1, true);
  for (const size_t size : {500, 50'000}) {
    Measure(fmt::format("read 100 flows of {} B", size), server_clock, 200, 1, true,
            [&](std::function<void()> finish) {
              client->ReadAsync(spec, {size},
                                [finish = std::move(finish)](const Result<ReadResult>& read) {
                                  if (!read) std::abort();
                                  finish();
                                });
            });
  }
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: client_transport_bench SOCKET_PATH");
  auto listener = coflow::Listener::Open(argv[1]);
  if (!listener) throw std::runtime_error(listener.error().message);
  const pid_t server = fork();
  if (server < 0) throw std::runtime_error("fork failed");
  if (server == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    coflow::Server(std::move(*listener)).Run();
  }
  clockid_t server_clock{};
  clock_getcpuclockid(server, &server_clock);
  coflow::RunClient(argv[1], server_clock);
  kill(server, SIGKILL);
  waitpid(server, nullptr, 0);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return EXIT_FAILURE;
}
