// Measures the directory's delay and traffic among real nodes on a simulated network; see
// README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/addressed_network.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

struct FleetOptions {
  AddressedNetworkOptions network{.is_verified = true};
  size_t host_count = 2000;
  size_t serving_count = 2000;  // These hosts have shards, and take part in the deploy.
  bool are_joiners = false;
  bool restarts_nodes = false;
  uint32_t deploy_seconds = 60;
};

double ConvertToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

class SimulatedFleet {
 public:
  explicit SimulatedFleet(const FleetOptions& options)
      : options_(options), network_(options.network) {
    network_.on_datagram = [this](const Machine& machine, Bytes plaintext) {
      if (!pending_machines_.empty()) CheckArrival(machine, plaintext);
    };
  }

  void Run() {
    for (size_t index = 0; index < options_.host_count; ++index) {
      if (options_.are_joiners) StartNode(network_.AddMachine());
      if (index < options_.serving_count) Serve(index, "v1");
      network_.RunFor(1ms);
    }
    network_.RunFor(15s);
    MeasurePhase("steady state", [&] { network_.RunFor(20s); });
    MeasurePhase("one change a second", [&] {
      for (int count = 0; count < 10; ++count) {
        StartProbe();
        network_.RunFor(1s);
      }
    });
    MeasurePhase("rolling deploy", [&] { Deploy(); });
  }

 private:
  // Each shard has three replicas, and each host four shards.
  void Serve(size_t index, const std::string& version) {
    const uint64_t first_id = index / 3 * 4;
    network_.machines[index].Serve({first_id, first_id + 1, first_id + 2, first_id + 3}, version);
  }
  void StartNode(Machine& machine) {
    if (!options_.are_joiners) return machine.StartListed();
    machine.Join(machine.GetIndex() == 0 ? nullptr : &network_.machines.front());
  }

  // Each host withdraws v1, and registers v2 a second later. Machine 0 is the seed, and makes the
  // measured changes.
  void Deploy() {
    const Duration interval = Duration(options_.deploy_seconds * 1s) / options_.serving_count;
    for (size_t index = 1; index < options_.serving_count; ++index) {
      Machine& machine = network_.machines[index];
      machine.Serve({}, "v1");
      if (options_.restarts_nodes) {
        network_.queue.Schedule(network_.GetTime() + 200ms, [&machine] { machine.Stop(); });
        network_.queue.Schedule(network_.GetTime() + 500ms, [&] { StartNode(machine); });
      }
      network_.queue.Schedule(network_.GetTime() + 1s, [this, index] { Serve(index, "v2"); });
      if (network_.GetTime() >= probe_time_ + 2500ms) StartProbe();
      network_.RunFor(interval);
    }
  }

  // Changes the version of machine 0, and waits for it at every machine that keeps running.
  void StartProbe() {
    EndProbe();
    probe_time_ = last_arrival_time_ = network_.GetTime();
    probe_version_ = fmt::format("probe{}", ++probe_count_);
    for (const Machine& machine : network_.machines)
      pending_machines_.push_back(machine.GetIndex() != 0 && machine.IsRunning());
    Serve(0, probe_version_);
  }
  void CheckArrival(const Machine& machine, Bytes plaintext) {
    if (!pending_machines_[machine.GetIndex()]) return;
    const HostId origin = network_.machines.front().GetHostId();
    bool concerns_origin = false;
    DecodeFrames(plaintext, [&]<typename Message>(const Message& frame) {
      if constexpr (std::is_same_v<Message, RecordFrame>) concerns_origin |= frame.host == origin;
    });
    if (!concerns_origin || !HasProbeVersion(machine)) return;
    pending_machines_[machine.GetIndex()] = false;
    last_arrival_time_ = network_.GetTime();
  }
  bool HasProbeVersion(const Machine& machine) const {
    const HostId origin = network_.machines.front().GetHostId();
    const DirectoryPage page = machine.GetNode().ListDirectory(origin);
    return !page.hosts.empty() && page.hosts[0].id == origin &&
           page.hosts[0].record.registrations.at(0).version == probe_version_;
  }
  // A machine that still lacks the version counts with the time so far.
  void EndProbe() {
    if (pending_machines_.empty()) return;
    for (const Machine& machine : network_.machines) {
      if (!pending_machines_[machine.GetIndex()] || !machine.IsRunning()) continue;
      ++(HasProbeVersion(machine) ? unseen_count_ : missing_count_);
      last_arrival_time_ = network_.GetTime();
    }
    delays_.push_back(last_arrival_time_ - probe_time_);
    pending_machines_.clear();
  }

  void MeasurePhase(std::string_view name, const std::function<void()>& run) {
    const Time start_time = network_.GetTime();
    std::vector<double> rates;
    for (const Machine& machine : network_.machines) rates.push_back(machine.GetSentCount());
    run();
    const double seconds = ConvertToMilliseconds(network_.GetTime() - start_time) / 1000;
    for (const Machine& machine : network_.machines)
      rates[machine.GetIndex()] = (machine.GetSentCount() - rates[machine.GetIndex()]) / seconds;
    const double mean_rate = std::reduce(rates.begin(), rates.end()) / rates.size();
    std::ranges::sort(rates);
    fmt::print("{}: {:.2f} datagrams a second a host (99th percentile {:.2f}, maximum {:.2f})",
               name, mean_rate, rates[rates.size() * 99 / 100], rates.back());
    network_.RunFor(3s);
    EndProbe();
    std::ranges::sort(delays_);
    if (!delays_.empty()) {
      fmt::print(
          "; the last host has a change after {:.1f} ms (median of {}), {:.1f} ms at worst; "
          "{} arrivals not timed, {} missing",
          ConvertToMilliseconds(delays_[delays_.size() / 2]), delays_.size(),
          ConvertToMilliseconds(delays_.back()), unseen_count_, missing_count_);
    }
    fmt::print("\n");
    std::fflush(stdout);
    delays_.clear();
    unseen_count_ = missing_count_ = 0;
  }

  FleetOptions options_;
  AddressedNetwork network_;
  int probe_count_ = 0;
  Time probe_time_;
  Time last_arrival_time_;
  std::string probe_version_;
  std::vector<bool> pending_machines_;  // By index; empty between probes.
  std::vector<Duration> delays_;
  size_t unseen_count_ = 0;  // They arrived in a datagram that waited for a handshake.
  size_t missing_count_ = 0;
};

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::FleetOptions options;
  uint32_t delay_us = 200;
  CLI::App app("The directory's delay and traffic in the simulator");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(2, 30'000));
  app.add_option("--serving-hosts", options.serving_count)->check(CLI::PositiveNumber);
  app.add_flag("--joiners", options.are_joiners, "No host is in a cluster file");
  app.add_flag("--restart", options.restarts_nodes, "The deploy restarts each node too");
  app.add_option("--deploy-seconds", options.deploy_seconds)->check(CLI::PositiveNumber);
  app.add_option("--delay-us", delay_us, "One way")->check(CLI::PositiveNumber);
  app.add_option("--loss", options.network.loss)->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", options.network.seed);
  CLI11_PARSE(app, argc, argv);
  options.serving_count = std::min(options.serving_count, options.host_count);
  options.network.listed_count = options.are_joiners ? 0 : options.host_count;
  options.network.delay = std::chrono::microseconds(delay_us);
  coflow::SimulatedFleet(options).Run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
