// How the jobs of a replay use the client library. Whatever is not listed keeps the library's
// default.
#pragma once

#include <cstdint>

namespace coflow {

// The time that a shard's handler takes, in addition to its flow's ready_us.
struct HandlerOptions {
  double time_ms = 0;
  // Each host runs one handler call at a time, in order of arrival, and skips cancelled requests.
  bool is_serial = false;
  // The probability that a call takes stall_ms longer. Replicas stall independently.
  double stall_share = 0;
  double stall_ms = 100;
};

struct JobOptions {
  // Each coflow with one receiver and a timeout of at most kBulkTimeout is a gather. Otherwise all
  // are stored coflows.
  bool uses_gathers = false;

  // Gathers.
  uint32_t replica_count = 1;
  uint32_t request_bytes = 200;
  HandlerOptions handler;

  // Stored coflows.
  double late_release_share = 0;  // These are released late_release_s after they were read.
  double late_release_s = 4;
};

}  // namespace coflow
