// The two kinds of aggregator. Both use only gRPC, and verify every byte.
#pragma once

#include <functional>
#include <memory>

#include "benchmarks/grpc_bridge/workload.h"

namespace coflow::bridge_benchmark {

// Called once, with whether every shard's reply has arrived.
using QueryCallback = std::function<void(bool)>;

class Caller {
 public:
  virtual ~Caller() = default;
  // `query` must outlive the caller.
  virtual void StartQuery(const Query& query, Time deadline, QueryCallback on_end) = 0;
};

enum class ReplicaPolicy : uint8_t {
  kRoundRobin,
  kLeastRequest,  // The replica, of all three, with the fewest calls from this aggregator.
};

// Calls the servers with a deadline, and cancels a query's other calls when one fails.
std::unique_ptr<Caller> CreateDirectCaller(const std::vector<std::string>& server_addresses,
                                           ReplicaPolicy policy);

// Calls Gather on the bridge at `target`. With `sends_hint`, it sets expected_handler_time_us.
std::unique_ptr<Caller> CreateBridgeCaller(const std::string& target, uint32_t host_count,
                                           bool sends_hint);

}  // namespace coflow::bridge_benchmark
