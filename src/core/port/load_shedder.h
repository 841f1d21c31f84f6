// Sheds whole queries at their lead, before they cost anything, when queries expire in queues that
// no plan sees: the kernel's, the network's, the run queue, a socket or a job's own.
//
// The lead measures each query from its start to each host's result, which contains all of those
// queues. An OverloadController turns the delays into a threshold, and the lead sheds the queries
// whose SheddingRank exceeds it. All hosts compute the same rank, so they shed the same queries.
//
// A controller applies to one user and one service. If several hosts of a query are late, the cause
// is the lead or the whole cluster, and the lead's own controller reacts. If a single host is late,
// that host gets a controller, which affects only the queries that need it. See
// journal/shedding.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/admission_limits.h"
#include "core/port/threshold_table.h"

namespace coflow {

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name);

// The shedder counts the copies of a token as running queries.
using RunningToken = std::shared_ptr<const void>;

struct Query {
  uint32_t uid = 0;
  uint32_t service = kStoredService;
  SheddingRank rank;
  Duration timeout{};
  Duration age{};  // When its lead got it.
  // This many queries in a row that a plan demoted, and that missed, count as one expiry.
  uint32_t demotions_per_expiry = 1;

  // CheckQuery sets these two.
  RunningToken token;
  double backlog_penalty = 0;  // Added to the rank; see OverloadController::ComputeBacklogPenalty.
};

// Requires CanShed(spec).
Query DescribeStoredQuery(const CoflowSpec& spec);

// How long a query waited for one host, less any wait that the host's plan chose.
struct HostDelay {
  HostId host = kUnknownHost;
  Duration delay{};
  bool has_expired = false;
};

class LoadShedder {
 public:
  LoadShedder(const NodeServices& services, Transmitter& transmitter)
      : services_(services), table_(services, transmitter) {}

  // Call once for each query that this host leads. Returns the cause if this host sheds it.
  std::optional<DemotionCause> CheckQuery(Query& query);
  // Returns the cause if `query` must not use `host`.
  [[nodiscard]] std::optional<DemotionCause> CheckHost(const Query& query, HostId host) const;
  // The thresholds that a stored coflow of `uid` must pass now, sorted by host. This host's entry
  // includes its threshold as a lead.
  [[nodiscard]] std::vector<HostThreshold> ListStoredThresholds(uint32_t uid) const;
  // If this is false, CheckHost finds nothing.
  [[nodiscard]] bool HasThresholds() const { return !table_.IsEmpty(); }

  // Call when this host starts flows of a query, in any role.
  void RecordFlows(uint32_t uid, uint32_t flow_count) {
    if (HasThresholds()) table_.GetShares().RecordFlows(uid, flow_count);
  }
  // The lead calls one of these two when a query that it has not shed ends. `delays` may list a
  // host several times, and leaves out silent hosts.
  void RecordDelays(const Query& query, std::span<const HostDelay> delays);
  void RecordDemotedMiss(const Query& query, HostId demoting_host);

  void HandleThreshold(HostId peer, const ThresholdFrame& frame) {
    table_.HandleFrame(peer, frame);
  }
  void Poll() { table_.Poll(); }

 private:
  // The queries that this host leads for one user and service.
  struct Service {
    OverloadController controller;
    RunningToken token = std::make_shared<char>();
    double max_rank_bound = 0;  // Of the recent queries, shed ones included.
    // Counts of queries, which decay over about one timeout, and the peak of the second.
    double offered_count = 0;
    double on_time_count = 0;
    double peak_on_time_count = 0;
    Time query_time = Time::min();
    Time sample_time = Time::min();
    // Until then, its own samples suggest that it is part of an overload of many leads.
    Time follow_expiry = Time::min();
    HostDelay last_single_host;   // Of the last query that had only one host.
    uint64_t demotion_count = 0;  // Of demoted misses since a query was last on time.
  };

  [[nodiscard]] ThresholdScope GetLeadScope(const Query& query) const {
    return {query.uid, query.service, HostRole::kLead, services_.options.host};
  }
  Service& GetService(const Query& query);
  // A lead with few samples of its own continues from the newest state of any lead.
  void FollowOtherLeads(const Query& query, Service& service) const;
  void AddLeadSample(const Query& query, Service& service, const HostDelay& delay);
  // Only an expiry with `may_create` gives the host a controller.
  void AddHostSample(const Query& query, const Service& service, const HostDelay& delay,
                     bool may_create);
  void AddSample(OverloadController& controller, const Query& query, const Service& service,
                 const HostDelay& delay);
  [[nodiscard]] double ComputeBacklogPenalty(uint32_t uid, const Service& service) const;
  [[nodiscard]] bool ExceedsThreshold(const ThresholdScope& scope, double rank) const;

  const NodeServices& services_;
  ThresholdTable table_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Service> led_services_;
};

}  // namespace coflow
