// A workload: coflows and their flows, in a canonical order. See docs/workloads.md.
#pragma once

#include <filesystem>
#include <iosfwd>
#include <span>
#include <vector>

#include "coflow/types.h"
#include "harness/job_options.h"

namespace coflow {

inline constexpr uint32_t kMaxTraceHostCount = 65'535;
inline constexpr uint64_t kMaxTraceRowCount = 200'000'000;
inline constexpr uint32_t kMaxTraceCoflowCount = 10'000'000;
inline constexpr uint32_t kMaxTraceUser = 999;
inline constexpr Duration kMaxTraceStart = std::chrono::hours(24 * 7);

// A position in Trace::coflows; also the `id` in the coflow's spec.
using CoflowIndex = uint32_t;

// A flow's id is its index within its coflow.
struct TraceFlow {
  uint64_t bytes = 0;
  uint32_t ready_us = 0;  // Relative to the coflow's start.
  HostId sender = 0;
  HostId receiver = 0;
  uint32_t work_us = 0;  // The time for which the flow's call occupies a worker.
  // If nonzero, the call's handler first runs the gather Trace::nested_gathers[nested_number - 1].
  uint32_t nested_number = 0;

  bool operator==(const TraceFlow&) const = default;
};

struct TraceCoflow {
  uint64_t label = 0;  // The `coflow` column.
  Duration start{};    // Relative to the start of the run.
  Duration timeout{};
  uint32_t weight = 1;
  uint32_t flow_count = 0;
  uint64_t first_flow = 0;  // Repeated coflows share their flows.
  uint16_t user = 0;        // The jobs of different users run with different uids.
  // Replayed as a gather: the lead is the caller, and flow i is the reply of shard i.
  bool is_gather = false;
  bool is_recomputable = false;
  // Derived by Trace::Normalize.
  uint64_t total_bytes = 0;
  uint32_t receiver_count = 0;
  HostId lead = 0;  // The sole sender of a one-to-many coflow, or else one receiver.

  [[nodiscard]] Duration GetDeadline() const { return start + timeout; }
  [[nodiscard]] bool IsBulk() const { return timeout > kBulkTimeout; }
};

struct Trace {
  uint32_t host_count = 0;
  uint32_t replica_count = 1;  // The hosts that can answer for each shard of a gather.
  ReplicaLayout replica_layout = ReplicaLayout::kSpread;
  bool has_work = false;             // Whether the flows have a work_us.
  std::vector<TraceCoflow> coflows;  // Sorted by start, then label.
  std::vector<TraceFlow> flows;      // Within a coflow: by ready_us, sender, receiver and bytes.
  // The gathers that handlers run. Their indices follow those of `coflows`. Only `weight`,
  // `flow_count` and `first_flow` apply. Only the simulator runs them, and no file holds them.
  std::vector<TraceCoflow> nested_gathers;
  // If not empty, it replaces `flows`: memory that several processes share.
  std::span<const TraceFlow> mapped_flows;

  // Appends a coflow of at least one flow. Call Normalize after the last one.
  void AddCoflow(Duration start, Duration timeout, uint32_t weight,
                 std::span<const TraceFlow> coflow_flows);
  // Sorts the coflows and flows, and fills the derived fields.
  void Normalize();
  // Repeats the coflows that are not bulk, without copying flows, so that arrivals last `duration`.
  Result<> Repeat(Duration duration);

  [[nodiscard]] const TraceCoflow& GetCoflow(CoflowIndex index) const {
    return index < coflows.size() ? coflows[index] : nested_gathers[index - coflows.size()];
  }
  [[nodiscard]] std::span<const TraceFlow> GetFlows(CoflowIndex index) const {
    return (mapped_flows.empty() ? std::span(flows) : mapped_flows)
        .subspan(GetCoflow(index).first_flow, GetCoflow(index).flow_count);
  }
  // The host of replica `index` of a flow from `sender`. One of the replicas is the sender itself.
  [[nodiscard]] HostId GetReplica(HostId sender, uint32_t index) const {
    if (replica_layout == ReplicaLayout::kGroups) return sender - sender % replica_count + index;
    return (sender + index * (host_count / replica_count + 1)) % host_count;
  }
  // The work_us of a coflow's flows, and of the gathers that they run.
  [[nodiscard]] Duration SumWork(CoflowIndex index) const;
  [[nodiscard]] uint64_t CountFlows() const;
  [[nodiscard]] Duration GetLastStart() const;
  [[nodiscard]] Duration GetLastDeadline() const;
  // Equal for equal workloads, on any machine.
  [[nodiscard]] uint64_t ComputeFingerprint() const;
};

// Reads a CSV trace. Errors name the file, the line and the cause.
Result<Trace> ParseTrace(std::istream& input, std::string_view name, uint32_t host_count);
void WriteTrace(const Trace& trace, std::ostream& output);

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
constexpr Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// The bytes that a flow occupies on the wire, at an MTU of 1,500.
uint64_t EstimateWireBytes(uint64_t payload_bytes);
// The wire bytes that `flows` put on the busiest egress or ingress port.
double CountBusiestPortBytes(std::span<const TraceFlow> flows);

}  // namespace coflow
