// Measures the link alone: two event loops on the loopback interface, with a fixed window.
// See journal/io-threads.md.
#include <fmt/format.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <thread>

#include "net/udp_socket.h"

namespace coflow {
namespace {

struct Settings {
  uint32_t io_thread_count = LinkOptions().io_thread_count;
  size_t plaintext_bytes = 1439;
  uint64_t window = 1024;
  int work_ns = 0;
  double shaped_mbps = 0;
  double seconds = 1;
  bool disable_gso = false;
  bool disable_gro = false;
};

struct OffloadSwitch : SocketCalls {
  explicit OffloadSwitch(const Settings& settings) : settings(settings) {}
  int SetOption(int descriptor, int level, int name, int value) override {
    if (level == SOL_UDP && (name == UDP_GRO ? settings.disable_gro : settings.disable_gso)) {
      return -1;
    }
    return SocketCalls::SetOption(descriptor, level, name, value);
  }
  const Settings& settings;
};

double ReadCpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

void SimulateWork(Duration duration) {
  if (duration == Duration::zero()) return;
  for (const Time end = Clock::now() + duration; Clock::now() < end;) continue;
}

struct LoopCost {
  double cpu_seconds = 0;
  uint64_t iteration_count = 0;
};

// Each datagram starts with a number: its sequence, or the highest one received.
LoopCost RunLoop(Link& link, Time end, const std::function<void(uint64_t)>& on_number,
                 const std::function<void()>& send) {
  const int epoll_descriptor = epoll_create1(0);
  if (!link.Attach(epoll_descriptor, 0)) std::abort();
  LoopCost cost;
  for (; Clock::now() < end; ++cost.iteration_count) {
    send();
    const Time timeout = std::min(end, link.Flush(Clock::now()));
    const int64_t wait_ns = std::max<int64_t>(0, (timeout - Clock::now()).count());
    const timespec wait{wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
    std::array<epoll_event, Link::kTokenCount> events{};
    const int event_count =
        epoll_pwait2(epoll_descriptor, events.data(), events.size(), &wait, nullptr);
    link.Receive(Clock::now(), kNever, std::span(events).first(std::max(event_count, 0)),
                 [&](const ReceivedDatagram& datagram) {
                   uint64_t number = 0;
                   std::memcpy(&number, datagram.plaintext.data(), sizeof number);
                   on_number(number);
                 });
  }
  close(epoll_descriptor);
  cost.cpu_seconds = ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
  return cost;
}

void SendNumber(Link& link, HostId peer, uint64_t number, size_t size) {
  const MutableBytes plaintext = link.ReserveDatagram();
  std::memset(plaintext.data(), 1, size);
  std::memcpy(plaintext.data(), &number, sizeof number);
  link.CommitDatagram({peer}, size);
}

void RunBenchmark(const Settings& settings) {
  OffloadSwitch calls(settings);
  LinkOptions options{.boot_id = 1,
                      .bind_address = {INADDR_LOOPBACK, 0},
                      .peers = {.keyring = {.keys = {{}}}},
                      .io_thread_count = settings.io_thread_count,
                      .socket_calls = &calls};
  if (settings.shaped_mbps > 0) options.shaping = {{settings.shaped_mbps}, {settings.shaped_mbps}};
  const std::unique_ptr<Link> sender = OpenLink(options).value();
  options.host = 1;
  const std::unique_ptr<Link> receiver = OpenLink(options).value();
  options.peers.addresses = {sender->GetBoundAddress(), receiver->GetBoundAddress()};
  sender->SetPeers(options.peers);
  receiver->SetPeers(options.peers);

  const Duration work(settings.work_ns);
  const Time end = Clock::now() + Duration(static_cast<int64_t>(settings.seconds * 1e9));
  uint64_t received_count = 0;
  uint64_t reordered_count = 0;
  LoopCost receiver_cost;
  std::thread receiver_thread([&] {
    uint64_t highest = 0;
    const auto acknowledge = [&](uint64_t number) {
      SimulateWork(work);
      reordered_count += number < highest ? 1 : 0;
      highest = std::max(highest, number);
      if (++received_count % std::max<uint64_t>(1, settings.window / 8) == 0) {
        SendNumber(*receiver, 0, highest, sizeof highest);
      }
    };
    receiver_cost = RunLoop(*receiver, end, acknowledge, [] {});
  });
  uint64_t sent_count = 0;
  uint64_t acknowledged_count = 0;
  const LoopCost sender_cost = RunLoop(
      *sender, end, [&](uint64_t number) { acknowledged_count = number; },
      [&] {
        while (sent_count < acknowledged_count + settings.window) {
          SimulateWork(work);
          SendNumber(*sender, 1, ++sent_count, settings.plaintext_bytes);
        }
      });
  receiver_thread.join();

  const auto count = static_cast<double>(received_count);
  const LinkCounters counters = receiver->GetCounters();
  fmt::print(
      "{:.0f} datagrams/s, {:.3f} Gbit/s; ns of CPU per datagram: {:.0f} total, {:.0f} sender "
      "loop, {:.0f} receiver loop; {:.2f} wake-ups per datagram; {} dropped, {} reordered\n",
      count / settings.seconds,
      count * static_cast<double>(settings.plaintext_bytes) * 8e-9 / settings.seconds,
      ReadCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) * 1e9 / count, sender_cost.cpu_seconds * 1e9 / count,
      receiver_cost.cpu_seconds * 1e9 / count,
      static_cast<double>(sender_cost.iteration_count + receiver_cost.iteration_count) / count,
      counters.link_socket_receive_drops + counters.link_ingress_port_drops, reordered_count);
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::Settings settings;
  CLI::App app("Measures the link between two event loops on the loopback interface");
  app.add_option("--io-threads", settings.io_thread_count)->check(CLI::Range(0, 16));
  app.add_option("--size", settings.plaintext_bytes, "Plaintext bytes")->check(CLI::Range(8, 1439));
  app.add_option("--window", settings.window, "Unacknowledged datagrams")
      ->check(CLI::Range(1, 4096));
  app.add_option("--work-ns", settings.work_ns, "Simulated protocol work per datagram and side");
  app.add_option("--shaped-mbps", settings.shaped_mbps);
  app.add_option("--seconds", settings.seconds)->check(CLI::Range(0.01, 3600.0));
  app.add_flag("--no-gso", settings.disable_gso);
  app.add_flag("--no-gro", settings.disable_gro);
  CLI11_PARSE(app, argc, argv);
  coflow::RunBenchmark(settings);
} catch (const std::exception& error) {
  std::fprintf(stderr, "link_bench: %s\n", error.what());
  return 1;
}
