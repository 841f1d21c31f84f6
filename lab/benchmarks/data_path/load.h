// The traffic of data_path_bench, and the state that its processes share.
#pragma once

#include <atomic>
#include <filesystem>
#include <random>
#include <string>

#include "coflow/types.h"

namespace coflow {

inline constexpr uint32_t kMaxBenchShardCount = 400;
inline constexpr uint32_t kMaxBenchReplyBytes = 1 << 20;
inline constexpr size_t kBenchRequestBytes = 200;
inline constexpr uint16_t kFirstBenchPort = 10'000;

struct DataPathOptions {
  [[nodiscard]] uint32_t GetHostCount() const { return aggregator_count + shard_host_count; }
  [[nodiscard]] bool IsShard(uint32_t host) const { return host >= aggregator_count; }
  [[nodiscard]] bool IsLead(uint32_t host) const { return aggregator_count == 0 || !IsShard(host); }

  uint32_t aggregator_count = 1;  // They have the lowest ids. With 0, every host leads gathers.
  uint32_t shard_host_count = 5;
  uint32_t shard_count = 250;   // 0: 100 to 400.
  uint32_t reply_bytes = 1000;  // 0: 50 KB to 5 MB in total, with timeouts of 20 to 300 ms.
  double rate = 0;              // Gathers a second, of all leads; 0 is a closed loop.
  uint32_t depth = 4;           // The concurrent gathers of each lead in a closed loop.
  uint32_t mtu = 1500;
  double link_mbps = 1e6;
  uint64_t port_buffer_bytes = 4 << 20;
  uint32_t aggregator_cpu_count = 3;
  double timeout_ms = 300;  // With a `reply_bytes` above 0.
  double callback_us = 0;   // Of work for each reply.
  double warmup_s = 1;
  double duration_s = 1.5;
  uint64_t seed = 11;
  bool is_periodic = false;
  bool pins_shards = false;
  bool packs_replies = false;
  std::string address;  // Of the loopback device.
  std::filesystem::path directory;
};

// The first bytes of a request, which determine every reply.
struct BenchQuery {
  [[nodiscard]] std::string_view GetReply(uint32_t shard_index) const;

  uint64_t seed = 0;
  uint32_t mean_reply_bytes = 0;
  uint32_t has_varied_sizes = 0;
};

struct BenchGather {
  BenchQuery query;
  uint32_t shard_count = 0;
  uint32_t first_host_index = 0;  // Shard i is on the shard host i places after this one.
  Time start_time;
  Time deadline;
};

// In shared memory. Only the gathers that start between `measure_time` and `end_time` count.
struct BenchState {
  [[nodiscard]] bool IsMeasured(Time time) const {
    return time >= measure_time.load() && time < end_time.load();
  }

  std::atomic<uint32_t> ready_count;
  std::atomic<Time> start_time, measure_time, end_time;
  std::atomic<uint64_t> offered_count, on_time_count, refused_count, flow_count, byte_count;
  std::array<Duration, 1 << 21> latencies;
};

// Draws the gathers of one lead, and records their outcomes.
class LoadSource {
 public:
  LoadSource(const DataPathOptions& options, BenchState& state, uint32_t host)
      : options_(options), state_(state), random_(options.seed + uint64_t{1000} * host) {}

  [[nodiscard]] bool IsClosedLoop() const { return options_.rate == 0; }
  Duration DrawGap();
  // Absent once the load has ended.
  std::optional<BenchGather> DrawGather(Time start_time);
  // Call once every reply has been compared with the expected bytes.
  void RecordCompletion(const BenchGather& gather);

 private:
  const DataPathOptions& options_;
  BenchState& state_;
  std::mt19937_64 random_;
};

// Counts `host_count` hosts as ready, and returns when the load starts.
void WaitForStart(BenchState& state, uint32_t host_count);

// These run the hosts from `first_host` on in the calling process. With `has_daemon`, coflowd runs
// their nodes.
[[noreturn]] void RunCoflowHosts(const DataPathOptions& options, BenchState& state,
                                 uint32_t first_host, uint32_t host_count, bool has_daemon);
[[noreturn]] void RunMinimalHost(const DataPathOptions& options, BenchState& state, uint32_t host);

}  // namespace coflow
