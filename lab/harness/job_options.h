// How the jobs of a replay use the client library. Whatever is not listed keeps the library's
// default.
#pragma once

#include <cstdint>

namespace coflow {

enum class ReplicaLayout : uint8_t {
  kSpread,  // Each host shares its shards with different hosts.
  kGroups,  // Consecutive hosts are identical replicas, which every caller lists in one order.
};

// Which of a shard's replicas a caller lists.
enum class ReplicaChoice : uint8_t {
  kAll,
  kSender,      // Only the flow's sender.
  kRoundRobin,  // One, and the next one in its next gather.
};

// Who orders the calls that wait for a worker. Only the simulator has the two baselines, in which
// the job states an unlimited concurrency and keeps its own queue.
enum class WorkerPolicy : uint8_t { kNode, kFifo, kEarliestDeadline };

struct HandlerOptions {
  double time_ms = 0;         // Added to the work_us of every call.
  uint32_t worker_count = 4;  // Of each host. A trace without work_us has unlimited workers...
  bool is_serial = false;     // ...unless this gives each host one.
  WorkerPolicy worker_policy = WorkerPolicy::kNode;
  // The probability that a call takes stall_ms longer. Replicas stall independently.
  double stall_share = 0;
  double stall_ms = 100;
  // On this share of the hosts, work_us takes slow_host_factor times as long.
  double slow_host_share = 0;
  double slow_host_factor = 2;
};

struct JobOptions {
  // Each coflow with one receiver and a timeout of at most kBulkTimeout is a gather. Otherwise all
  // are stored coflows.
  bool uses_gathers = false;

  // Gathers.
  uint32_t replica_count = 1;
  ReplicaLayout replica_layout = ReplicaLayout::kSpread;
  ReplicaChoice replica_choice = ReplicaChoice::kAll;
  uint32_t request_bytes = 200;
  // Each gather states its mean work_us, with a log-normal error, as its expected_handler_time.
  bool has_cost_hints = false;
  HandlerOptions handler;

  // Stored coflows.
  double late_release_share = 0;  // These are released late_release_s after they were read.
  double late_release_s = 4;
  bool recomputable = false;
};

}  // namespace coflow
