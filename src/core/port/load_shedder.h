// Sheds whole queries at their lead, before they cost anything, when queries expire in queues that
// no plan sees: the kernel's, the network's, the run queue, a socket or a job's own.
//
// The lead measures each query from its start to each host's result, which contains all of those
// queues. An OverloadController turns the delays into a threshold, and the lead sheds the queries
// whose SheddingRank exceeds it. All hosts compute the same rank, so they shed the same queries.
//
// A controller applies to one user and one service. The lead's controller gets only a delay that
// most hosts of a query show, so it reacts if the lead or the whole service is late. Leads with few
// queries also share one, which no single lead can start. A host that is later than that gets its
// own controller, which affects only the queries that have no way around that host. That host
// starts it, or a lead that calls it often. A controller whose queue is in the transport also
// applies to the user's stored coflows. See journal/admission.md and journal/mixed-overload.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/admission_limits.h"
#include "core/port/call_load_monitor.h"
#include "core/port/cpu_meter.h"
#include "core/port/overload_tuning.h"
#include "core/port/threshold_table.h"

namespace coflow {

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name);

struct Query {
  // Returns kNoThreshold if `host` had none when the query started.
  [[nodiscard]] double FindHostThreshold(HostId host) const;
  // Returns the cause if `host` has no capacity for this query.
  [[nodiscard]] std::optional<DemotionCause> CheckHost(HostId host) const;
  // Whether its lead or any host had a threshold when it started.
  [[nodiscard]] bool HasThresholds() const {
    return lead_threshold != kNoThreshold || !host_thresholds.empty();
  }

  uint32_t uid = 0;
  uint32_t service = kStoredService;
  SheddingRank rank;
  Duration timeout{};
  Duration age{};             // When its lead got it.
  Duration callback_delay{};  // See GatherRequest.

  // CheckQuery sets these five. The shedder counts the copies of the token as running queries.
  Time start_time;
  std::shared_ptr<const void> token;
  LeadLoad load;
  double lead_threshold = kNoThreshold;
  std::vector<HostThreshold> host_thresholds;  // Sorted by host.
  std::shared_ptr<const void> planned_token;   // See RecordPlanned.
};

// How long a query waited for one host, less any wait that a plan chose.
struct HostDelay {
  [[nodiscard]] Duration GetRemoteDelay() const { return delay - std::min(lead_time, delay); }

  HostId host = kUnknownHost;
  Duration delay{};
  // See DelaySample for these two.
  bool has_expired = false;
  Duration handler_time{};
  Duration lead_time{};  // The part of `delay` that passed in the lead's socket or its caller.
  std::optional<Duration> transport_delay;  // See DelaySample.
};

class LoadShedder {
 public:
  LoadShedder(const NodeServices& services, Transmitter& transmitter, const CpuMeter& cpu)
      : services_(services), cpu_(cpu), table_(services, transmitter) {}

  // Call once for each query that this host leads. Returns the cause if this host sheds it.
  std::optional<DemotionCause> CheckQuery(Query& query);
  // Call when a plan has decided on a stored coflow. Until then it may be waiting for its jobs to
  // send, so it shows no stall.
  void RecordPlanned(Query& query);
  // The thresholds that a stored coflow of `uid` must pass now, sorted by host. This host's entry
  // includes its threshold as a lead.
  [[nodiscard]] std::vector<HostThreshold> ListStoredThresholds(uint32_t uid) const;
  [[nodiscard]] bool HasThresholds() const { return !table_.IsEmpty(); }

  // Call when this host starts flows of a query, in any role.
  void RecordFlows(uint32_t uid, uint32_t flow_count) {
    if (HasThresholds()) table_.GetShares().RecordFlows(uid, flow_count);
  }
  // The lead calls this when a query that it has not shed ends. `lead_delay` is a delay that no
  // single host caused, if one is known. `delays` leaves out silent hosts.
  void RecordDelays(const Query& query, const std::optional<HostDelay>& lead_delay,
                    std::span<const HostDelay> delays);
  // The same for a gather, whose lead's delay follows from `delays`.
  void RecordGatherDelays(const Query& query, std::span<const HostDelay> delays);

  // Or this, if a plan demoted it and it missed. `delays` are those that the demotion did not
  // affect.
  void RecordDemotedMiss(const Query& query, HostId demoting_host,
                         std::span<const HostDelay> delays = {});

  // The host of a call calls this when the call is answered or expires.
  void RecordCall(const CallSample& call);

  void HandleThreshold(HostId peer, const ThresholdFrame& frame) {
    frame_time_ = services_.now;
    table_.HandleFrame(peer, frame);
  }
  void ListHotState(CacheLineList& list) const {
    if (!served_services_.empty()) list.AddObjects(*served_services_.begin());
    list.AddHandles(served_services_);
  }
  void Poll() { table_.Poll(); }

 private:
  using ServiceId = std::pair<uint32_t, uint32_t>;  // The `uid` and `service` of a Query.

  // The queries that this host leads for one user and service.
  struct Service {
    struct EndedQuery {
      Time end_time;
      double running_count = 0;  // At its start.
    };

    // Removes the `ended_queries` whose callbacks have run by `now`.
    void RemoveHandledQueries(Time now);
    // `lead_delay` is the sample that the lead has derived from `delays`.
    void SetLateHosts(HostId lead, const HostDelay& lead_delay, std::span<const HostDelay> delays);
    [[nodiscard]] bool IsMostlyDemoted() const {
      return demoted_share > kOverloadTuning.max_demoted_share;
    }
    // The demotions are then that host's overload, and not the lead's.
    [[nodiscard]] bool HasOneDemotingHost() const {
      return static_cast<double>(same_host_demotion_count) >= kOverloadTuning.count_window / 2;
    }

    OverloadController controller{HostRole::kLead};
    std::shared_ptr<const void> token = std::make_shared<char>();
    std::shared_ptr<const void> planned_token = std::make_shared<char>();
    MaxRank max_rank;  // Shed queries count too.
    double sampled_running_count = 0;
    // These wait for their caller, which is `callback_delay` behind, so they count as running.
    std::deque<EndedQuery> ended_queries;
    Duration callback_delay{};
    double demoted_share = 0;  // Of the recent queries, those that a plan demoted and that missed.
    HostId demoting_host = kUnknownHost;  // Of the last such query.
    uint64_t same_host_demotion_count = 0;
    // The latest samples of two different hosts, newest first.
    std::array<std::optional<HostDelay>, 2> slowest_delays;
    Time end_time;   // Of the last query that ended.
    Time idle_time;  // When a query last found no planned one running.
    // Until then, the overload of other leads is known not to be this one's.
    Time independence_expiry = Time::min();
    std::vector<HostId> late_hosts;  // Some of those of the last gather that met a queue.
  };

  [[nodiscard]] const Service* FindService(ServiceId id) const;
  [[nodiscard]] LeadLoad MeasureLoad(uint32_t uid, const Service& service) const;
  // The controller that all leads share, if it sheds and `service` lacks samples for its own.
  [[nodiscard]] const OverloadController* FindSharedController(ServiceId id,
                                                               const Service& service) const;
  // The lead's own controller, or the shared one if it follows that.
  [[nodiscard]] const OverloadController& GetLeadController(ServiceId id,
                                                            const Service& service) const;
  [[nodiscard]] std::vector<HostThreshold> ListHostThresholds(ServiceId id, Duration timeout,
                                                              const LeadLoad& load) const;
  // Appends to `thresholds` those that the controller of `scope` sets for stored coflows.
  void AppendStoredThresholds(const ThresholdScope& scope, const OverloadController& controller,
                              std::vector<HostThreshold>& thresholds) const;
  // Returns null if `query`, which has ended, gives no sample.
  Service* EndQuery(const Query& query);
  void AddSamples(const Query& query, Service& service, const std::optional<HostDelay>& lead_delay,
                  std::span<const HostDelay> delays);
  void AddHostSamples(const Query& query, const Service& service, DelaySample sample,
                      const LeadLoad& load, std::span<const HostDelay> delays);
  void CheckStall(ServiceId id, Service& service, const Query& query);
  void AddLeadSample(ServiceId id, Service& service, const DelaySample& sample, Duration lead_time,
                     const LeadLoad& load);
  void AddRemoteSample(ServiceId id, Service& service, const DelaySample& sample,
                       const LeadLoad& load);

  const NodeServices& services_;
  const CpuMeter& cpu_;
  Time frame_time_;  // Of the last ThresholdFrame.
  ThresholdTable table_;
  absl::flat_hash_map<ServiceId, Service> led_services_;
  absl::flat_hash_map<ServiceId, CallLoadMonitor> served_services_;
};

}  // namespace coflow
