// Sheds whole coflows before they cost anything, when a host cannot carry its offered load.
//
// A port's plan rejects a coflow only after its first datagrams have arrived. Under a heavy
// overload those alone use up a CPU or a path, and then no coflow completes. So every query has a
// *rank*, which all hosts compute alike, and an overloaded host publishes an *admission threshold*.
// A lead sheds a query whose rank exceeds the threshold of a host that it needs. Because the ranks
// are the same everywhere, all overloaded hosts sacrifice the same coflows.
//
// A threshold applies to one user, and to one resource of a host. See
// journal/shedding.md.
#pragma once

#include "core/port/cpu_meter.h"
#include "core/port/overload_detector.h"
#include "core/port/threshold_controller.h"
#include "core/port/threshold_table.h"

namespace coflow {

// The logarithm of a hash of `key` between 0 and 1, divided by `weight`.
double ComputeSheddingRank(CoflowKey key, uint32_t weight);
// The resource that stands for a service's handler in a ThresholdScope.
uint32_t HashServiceName(uint32_t owner_uid, std::string_view name);

// A host that refuses its part of a coflow wastes the work of the other hosts. So it does that only
// if the rank exceeds the threshold by this margin, as happens when the lead's threshold is stale.
inline constexpr double kRefusalMargin = 0.1;

Error MakeOverloadError(const DemotionCause& cause);

constexpr bool CanShed(const CoflowSpec& spec) { return !IsBulk(spec) && !spec.finish_late; }

class LoadShedder {
 public:
  LoadShedder(NodeServices& services, Transmitter& transmitter, const CpuMeter& cpu)
      : services_(services), cpu_(cpu), table_(services, transmitter), update_time_(services.now) {}

  // Call when this host takes on or sheds a query. Besides the CPU and the path it uses `resource`:
  // a port, a handler and so the egress port too, or the disk and so the ingress port too.
  void NoteQuery(const CoflowSpec& spec, uint32_t resource, bool is_shed = false);
  // Call when this host takes on `flow_count` flows of any coflow, or has moved `size` of its
  // bytes.
  void NoteTransfer(const CoflowSpec& spec, uint32_t flow_count, uint64_t size);
  // A datagram or a call has waited for `resource` for `delay`.
  void NoteDelay(uint32_t resource, Duration delay);
  void NoteDiskBacklog(Duration delay, uint64_t size);
  // See OverloadDetector for `pressure`.
  void NotePressure(uint32_t resource, double pressure, Bottleneck bottleneck);
  void HandleThreshold(HostId peer, const ThresholdFrame& frame) { table_.Add(peer, frame); }
  // Call in each Poll of the node, before anything is sent.
  void Poll();

  // If this is false, FindCause finds nothing.
  [[nodiscard]] bool HasThresholds() const { return !table_.IsEmpty(); }
  // The reason why `host` sheds a query of `uid` with `rank` that uses `resource`, if it does.
  [[nodiscard]] std::optional<DemotionCause> FindCause(HostId host, uint32_t uid, double rank,
                                                       uint32_t resource) const;

 private:
  struct Resource {
    Bottleneck bottleneck = Bottleneck::kCpu;
    OverloadDetector detector;
    ThresholdController controller;
  };

  // Whether the resource is overloaded, and queries take enough of it to be the cause.
  [[nodiscard]] bool IsOverloadedByQueries(uint32_t id, const Resource& resource) const;
  void AgeRecentWork(Duration elapsed);
  void CountFlows(const CoflowSpec& spec, std::span<const uint32_t> ids, double flow_count,
                  bool is_shed);

  NodeServices& services_;
  const CpuMeter& cpu_;
  ThresholdTable table_;
  UsualRates usual_rates_;
  absl::btree_map<uint32_t, Resource> resources_;  // Only those that have recently had pressure.
  Duration mean_timeout_ = 100ms;
  // Of all queries, summed with exponential forgetting.
  double recent_flow_count_ = 0;
  double recent_bytes_ = 0;
  double query_cpu_share_ = 0;
  uint64_t disk_backlog_bytes_ = 0;
  Time update_time_;
};

}  // namespace coflow
