// The fan-in benchmark: in each round, an aggregator asks every sender process for one flow.
//
// With a middle tier, the aggregator asks its servers instead. Each of them asks its share of the
// senders, verifies their flows, and replies with one flow of its own. Servers are numbered with
// the senders first.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>

#include "support.h"

namespace coflow {

struct FanInOptions {
  uint32_t sender_count = 32;
  uint32_t middle_tier_count = 0;
  uint32_t flow_bytes = 1000;
  uint32_t request_bytes = sizeof(uint32_t);  // gather, grpc and tls.
  double rounds_per_second = 100;
  double warmup_seconds = 1;
  double duration_seconds = 5;
  uint32_t timeout_ms = 300;
  bool finds_capacity = false;  // See fan_in_capacity.h.
  uint64_t seed = 1;            // Of that search's arrivals.
  // The aggregator gets that many of the caller's CPUs, and each sender one of the others.
  uint32_t aggregator_cpu_count = 0;
  // Sender i listens on sender_addresses[i % size], port base_port + i.
  std::vector<std::string> sender_addresses = {"127.0.0.1"};
  std::string aggregator_address = "127.0.0.1";
  uint32_t base_port = 23000;
  uint32_t thread_count = 1;                // grpc and tls: the aggregator's threads.
  std::filesystem::path certificate, key;   // grpc and tls.
  std::filesystem::path sync_file;          // udp: empty for no sync.
  std::filesystem::path cluster_file;       // gather.
  bool is_embedded = false;                 // gather.
  std::filesystem::path aggregator_socket;  // coflow.
  std::vector<std::string> sender_sockets;  // coflow: sender i uses element i % size.
};

// The state that the driver shares with a transport.
class FanIn {
 public:
  static constexpr uint32_t kAggregator = UINT32_MAX;

  explicit FanIn(FanInOptions options);

  [[nodiscard]] const FanInOptions& GetOptions() const { return options_; }
  [[nodiscard]] uint32_t GetServerCount() const {
    return options_.sender_count + options_.middle_tier_count;
  }
  // The servers that `server`, or kAggregator, asks in each round.
  [[nodiscard]] std::vector<uint32_t> ListChildren(uint32_t server) const;
  [[nodiscard]] const std::string& GetSenderIp(uint32_t sender) const;
  [[nodiscard]] sockaddr_in GetSenderAddress(uint32_t sender) const;
  // Pseudorandom bytes that differ between rounds and senders.
  [[nodiscard]] std::string_view GetPayload(uint32_t round, uint32_t sender) const;
  // Exits unless `bytes` is the whole payload.
  void VerifyFlow(uint32_t round, uint32_t sender, std::string_view bytes) const;

  [[nodiscard]] uint32_t GetRoundCount() const { return finish_times_.size(); }
  // Call, from any thread, once every flow of the round is verified.
  void FinishRound(uint32_t round) { finish_times_.at(round) = Clock::now(); }
  // Returns Time{} for an unfinished round.
  [[nodiscard]] Time GetFinishTime(uint32_t round) const { return finish_times_[round]; }

 private:
  FanInOptions options_;
  std::string payload_pool_;
  std::vector<std::atomic<Time>> finish_times_;
};

class FanInTransport {
 public:
  virtual ~FanInTransport() = default;
  // Serves requests in a sender process, until the process is killed.
  virtual void RunSender(uint32_t sender, const std::function<void()>& on_listening) = 0;
  // Called once in the aggregator, after the senders are forked.
  virtual void StartAggregator() = 0;
  virtual void StartRound(uint32_t round, Duration timeout) = 0;
};

std::unique_ptr<FanInTransport> CreateUdpFanIn(FanIn& fan_in);
std::unique_ptr<FanInTransport> CreateCoflowFanIn(FanIn& fan_in);
std::unique_ptr<FanInTransport> CreateGatherFanIn(FanIn& fan_in);
std::unique_ptr<FanInTransport> CreateTlsFanIn(FanIn& fan_in);
std::unique_ptr<FanInTransport> CreateGrpcFanIn(FanIn& fan_in);

using FanInTransports = std::map<std::string, std::unique_ptr<FanInTransport> (*)(FanIn&)>;

// Parses the command line, runs the benchmark and prints one JSON object.
int RunFanIn(int argc, char** argv, const FanInTransports& transports);

}  // namespace coflow
