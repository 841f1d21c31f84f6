// The overloads that the benchmark can create. No node is told of its bottleneck.
#pragma once

#include <array>
#include <string_view>

#include "coflow/types.h"

namespace coflow {

using namespace std::chrono_literals;

enum class HandlerKind : uint8_t {
  kImmediate,
  kBlocking,   // Sleeps for `handler_time`.
  kOwnThread,  // Passes the request to a thread of the job, which never checks for cancellation.
  kNested,     // Gathers from `shard_count` leaves, whose handlers are kBlocking.
};

struct HostRange {
  HostId first = 0;
  uint32_t count = 0;
};

struct OverloadScenario {
  std::string_view name;
  bool supports_gathers = true;
  bool supports_stored = false;

  HostRange leads{0, 1};    // Each query starts on a random one.
  HostRange senders{1, 8};  // The shards are dealt to these in turn, from a random one.
  uint32_t shard_count = 8;
  size_t reply_size = 1000;
  size_t hot_reply_size = 0;  // If nonzero, host 0 serves the first shard with this size.
  HandlerKind handler = HandlerKind::kImmediate;
  Duration handler_time{};
  Duration callback_time{};  // Each reply's callback sleeps for this long.

  // Of host 0.
  uint32_t path_mbps = 0;
  double disk_bytes_per_second = 0;
  // These hosts share `slow_cpu_count` CPUs, each of which also runs `busy_loop_count` loops.
  HostRange slow_hosts;
  uint32_t slow_cpu_count = 1;
  uint32_t busy_loop_count = 0;
};

inline constexpr std::array kScenarios{
    OverloadScenario{.name = "path", .supports_stored = true, .reply_size = 8000, .path_mbps = 200},
    OverloadScenario{.name = "disk",
                     .supports_gathers = false,
                     .supports_stored = true,
                     .reply_size = 8000,
                     .disk_bytes_per_second = 20e6},
    OverloadScenario{.name = "receiver-cpu",
                     .supports_stored = true,
                     .senders = {1, 16},
                     .shard_count = 16,
                     .reply_size = 8000,
                     .slow_hosts = {0, 1},
                     .busy_loop_count = 3},
    OverloadScenario{.name = "sender-cpu",
                     .supports_stored = true,
                     .leads = {4, 8},
                     .senders = {1, 3},
                     .shard_count = 4,
                     .hot_reply_size = 200'000,
                     .slow_hosts = {0, 1},
                     .busy_loop_count = 3},
    OverloadScenario{.name = "shared-cpu",
                     .leads = {4, 1},
                     .senders = {0, 4},
                     .shard_count = 100,
                     .slow_hosts = {0, 4}},
    OverloadScenario{.name = "every-cpu",
                     .supports_stored = true,
                     .leads = {0, 100},
                     .senders = {0, 100},
                     .shard_count = 50,
                     .slow_hosts = {0, 100},
                     .slow_cpu_count = 2},
    OverloadScenario{.name = "workers", .handler = HandlerKind::kBlocking, .handler_time = 5ms},
    OverloadScenario{.name = "job-thread", .handler = HandlerKind::kOwnThread, .handler_time = 5ms},
    OverloadScenario{.name = "nested",
                     .senders = {1, 10},
                     .shard_count = 10,
                     .handler = HandlerKind::kNested,
                     .handler_time = 5ms},
    OverloadScenario{.name = "callback", .callback_time = 500us},
};

}  // namespace coflow
