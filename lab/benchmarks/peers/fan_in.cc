#include "fan_in.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "fan_in_capacity.h"

namespace coflow {
namespace {

constexpr size_t kPayloadOffsetCount = 65521;

void BindToOwnCpus(const FanInOptions& options, uint32_t server) {
  if (options.aggregator_cpu_count == 0) return;
  const std::vector<int> allowed_cpus = ListAllowedCpus();
  const std::span<const int> cpus = allowed_cpus;
  const size_t split = options.aggregator_cpu_count;
  if (split >= cpus.size())
    ExitWithError(fmt::format("--aggregator-cpus {} leaves none of {} CPUs", split, cpus.size()));
  SetAllowedCpus(server == FanIn::kAggregator
                     ? cpus.first(split)
                     : cpus.subspan(split + server % (cpus.size() - split), 1));
}

// Forks the senders that listen on `ip_address`, or all if it is empty.
std::vector<pid_t> StartSenders(const FanIn& fan_in, FanInTransport& transport,
                                const std::string& ip_address) {
  std::vector<pid_t> process_ids;
  for (uint32_t sender = 0; sender < fan_in.GetServerCount(); ++sender) {
    if (!ip_address.empty() && fan_in.GetSenderIp(sender) != ip_address) continue;
    int ready_pipe[2];
    CheckSyscall(pipe(ready_pipe), "pipe");
    char byte = 0;
    process_ids.push_back(ForkChild([&] {
      BindToOwnCpus(fan_in.GetOptions(), sender);
      transport.RunSender(sender, [&] { CheckSyscall(write(ready_pipe[1], &byte, 1), "write"); });
    }));
    close(ready_pipe[1]);
    if (read(ready_pipe[0], &byte, 1) != 1) {
      ExitWithError(fmt::format("sender {} exited before it listened", sender));
    }
    close(ready_pipe[0]);
  }
  return process_ids;
}

// Arrivals are open-loop: latency counts from a round's scheduled start.
nlohmann::json RunRounds(const FanIn& fan_in, FanInTransport& transport,
                         std::span<const pid_t> client_ids, std::span<const pid_t> daemon_ids) {
  const FanInOptions& options = fan_in.GetOptions();
  const Duration timeout = std::chrono::milliseconds(options.timeout_ms);
  const auto first_round =
      static_cast<uint32_t>(options.warmup_seconds * options.rounds_per_second);
  const uint32_t round_count = fan_in.GetRoundCount();
  const Time origin = Clock::now();
  const auto get_start = [&](uint32_t round) {
    return origin + FromSeconds(round / options.rounds_per_second);
  };

  double client_seconds = 0;
  double daemon_seconds = 0;
  for (uint32_t round = 0; round < round_count; ++round) {
    if (round == first_round) {
      client_seconds = -GetCpuSeconds(client_ids);
      daemon_seconds = -GetCpuSeconds(daemon_ids);
    }
    std::this_thread::sleep_until(get_start(round));
    const Duration time_left = get_start(round) + timeout - Clock::now();
    if (time_left > Duration::zero()) transport.StartRound(round, time_left);
  }
  std::this_thread::sleep_until(get_start(round_count) + timeout);
  client_seconds += GetCpuSeconds(client_ids);
  daemon_seconds += GetCpuSeconds(daemon_ids);

  std::vector<Duration> latencies;  // A miss counts as the timeout.
  uint64_t on_time = 0;
  for (uint32_t round = first_round; round < round_count; ++round) {
    const Time finish = fan_in.GetFinishTime(round);
    const bool is_on_time = finish != Time{} && finish - get_start(round) < timeout;
    on_time += is_on_time ? 1 : 0;
    latencies.push_back(is_on_time ? finish - get_start(round) : timeout);
  }
  std::ranges::sort(latencies);
  nlohmann::json finished_by_ms;  // The rounds that a deadline of so many milliseconds allows.
  for (const int limit_ms : {20, 25, 30, 40, 50, 75, 100, 150, 200}) {
    const Duration limit = std::min<Duration>(std::chrono::milliseconds(limit_ms), timeout);
    finished_by_ms[std::to_string(limit_ms)] =
        std::ranges::lower_bound(latencies, limit) - latencies.begin();
  }
  const auto flow_count = static_cast<double>(on_time * options.sender_count);
  return {{"offered", latencies.size()},
          {"on_time", on_time},
          {"finished_by_ms", finished_by_ms},
          {"p50_ms", GetQuantileMs(latencies, 0.5)},
          {"p99_ms", GetQuantileMs(latencies, 0.99)},
          {"flows_per_second", flow_count / options.duration_seconds},
          {"client_cpu_seconds", client_seconds},
          {"daemon_cpu_seconds", daemon_seconds},
          {"flows_per_cpu_second", flow_count / (client_seconds + daemon_seconds)}};
}

nlohmann::json Measure(const FanIn& fan_in, FanInTransport& transport,
                       std::vector<pid_t> process_ids, std::span<const pid_t> daemon_ids) {
  if (!fan_in.GetOptions().finds_capacity) {
    process_ids.push_back(getpid());
    return RunRounds(fan_in, transport, process_ids, daemon_ids);
  }
  std::vector<pid_t> aggregator_ids{getpid()};
  for (const pid_t id : daemon_ids)
    (id == daemon_ids.front() ? aggregator_ids : process_ids).push_back(id);
  return FindCapacity(fan_in, transport, aggregator_ids, process_ids);
}

void AddOptions(CLI::App& app, FanInOptions& options) {
  app.add_option("--senders", options.sender_count)->check(CLI::Range(1, 4000));
  app.add_option("--middle-tier", options.middle_tier_count,
                 "grpc and gather: servers between the aggregator and the senders")
      ->check(CLI::Range(0, 100));
  app.add_option("--flow-bytes", options.flow_bytes)->check(CLI::Range(1, 1 << 20));
  app.add_option("--request-bytes", options.request_bytes, "gather, grpc and tls")
      ->check(CLI::Range(4, 1 << 16));
  app.add_flag("--find-capacity", options.finds_capacity,
               "Search, from --rate, for the highest rate with 99% on time");
  app.add_option("--seed", options.seed, "Of the arrivals of that search");
  app.add_option("--aggregator-cpus", options.aggregator_cpu_count,
                 "Give the aggregator that many CPUs, and each sender one of the others");
  app.add_option("--rate", options.rounds_per_second, "Rounds per second")
      ->check(CLI::Range(1.0, 1e5));
  app.add_option("--warmup-s", options.warmup_seconds)->check(CLI::Range(0.0, 600.0));
  app.add_option("--duration-s", options.duration_seconds)->check(CLI::Range(1.0, 600.0));
  app.add_option("--timeout-ms", options.timeout_ms)->check(CLI::Range(1, 1000));
  app.add_option("--sender-addresses", options.sender_addresses, "Senders are dealt over these")
      ->check(CLI::ValidIPV4);
  app.add_option("--aggregator-address", options.aggregator_address)->check(CLI::ValidIPV4);
  app.add_option("--base-port", options.base_port, "Sender i listens on this port plus i");
  app.add_option("--threads", options.thread_count, "grpc and tls: the aggregator's threads")
      ->check(CLI::Range(1, 64));
  app.add_option("--certificate", options.certificate,
                 "grpc: PEM file for the name localhost; none for plaintext");
  app.add_option("--key", options.key, "grpc: the certificate's PEM key file");
  app.add_option("--sync-file", options.sync_file, "udp: a new file to sync each round to");
  app.add_option("--cluster", options.cluster_file, "gather: the cluster file");
  app.add_flag("--embedded", options.is_embedded, "gather: run each node in its job's process");
  app.add_option("--aggregator-socket", options.aggregator_socket, "coflow: a daemon's socket");
  app.add_option("--sender-sockets", options.sender_sockets, "coflow: other daemons' sockets");
}

}  // namespace

FanIn::FanIn(FanInOptions options)
    : options_(std::move(options)),
      payload_pool_(kPayloadOffsetCount + options_.flow_bytes, 0),
      finish_times_(options_.finds_capacity ? kMaxSearchRoundCount
                                            : static_cast<size_t>((options_.warmup_seconds +
                                                                   options_.duration_seconds) *
                                                                  options_.rounds_per_second)) {
  std::ranges::generate(payload_pool_, std::mt19937(1));
}

const std::string& FanIn::GetSenderIp(uint32_t sender) const {
  return options_.sender_addresses[sender % options_.sender_addresses.size()];
}

sockaddr_in FanIn::GetSenderAddress(uint32_t sender) const {
  return ParseAddress(GetSenderIp(sender), options_.base_port + sender);
}

std::vector<uint32_t> FanIn::ListChildren(uint32_t server) const {
  std::vector<uint32_t> children;
  for (uint32_t child = 0; child < GetServerCount(); ++child) {
    const bool has_middle_tier = child < options_.sender_count && options_.middle_tier_count > 0;
    const uint32_t parent =
        has_middle_tier ? options_.sender_count + child % options_.middle_tier_count : kAggregator;
    if (parent == server) children.push_back(child);
  }
  return children;
}

std::string_view FanIn::GetPayload(uint32_t round, uint32_t sender) const {
  const size_t offset = (size_t{round} * options_.sender_count + sender) % kPayloadOffsetCount;
  return std::string_view(payload_pool_).substr(offset, options_.flow_bytes);
}

void FanIn::VerifyFlow(uint32_t round, uint32_t sender, std::string_view bytes) const {
  if (bytes != GetPayload(round, sender)) {
    ExitWithError(fmt::format("round {} received wrong bytes from sender {}", round, sender));
  }
}

int RunFanIn(int argc, char** argv, const FanInTransports& transports) {
  CLI::App app("Measures the latency and CPU cost of a fan-in from separate sender processes.");
  FanInOptions options;
  std::string transport_name;
  std::string served_address;
  bool has_remote_senders = false;
  std::vector<pid_t> daemon_ids;
  app.option_defaults()->always_capture_default();
  app.add_option("transport", transport_name)->required()->check(CLI::IsMember(transports));
  AddOptions(app, options);
  app.add_option("--daemon-pids", daemon_ids,
                 "Processes whose CPU time also counts, the aggregator's first");
  auto* serve = app.add_option("--serve", served_address,
                               "Run only the senders of this address, for --duration-s");
  app.add_flag("--remote-senders", has_remote_senders, "Run only the aggregator")->excludes(serve);
  CLI11_PARSE(app, argc, argv);

  FanIn fan_in(options);
  const auto transport = transports.at(transport_name)(fan_in);
  std::vector<pid_t> sender_ids;
  if (!has_remote_senders) sender_ids = StartSenders(fan_in, *transport, served_address);
  if (served_address.empty()) {
    BindToOwnCpus(options, FanIn::kAggregator);
    transport->StartAggregator();
    CheckSyscall(prctl(PR_SET_TIMERSLACK, 1), "prctl PR_SET_TIMERSLACK");
    fmt::print("{}\n", Measure(fan_in, *transport, sender_ids, daemon_ids).dump());
  } else {
    std::this_thread::sleep_for(FromSeconds(options.duration_seconds));
  }
  KillChildren(sender_ids);
  // The transport's threads are still running, so no destructor may run.
  std::fflush(stdout);
  _exit(0);
}

}  // namespace coflow
