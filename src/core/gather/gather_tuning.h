// The tuning constants of the gathers' estimators and control loops, which docs/control-loops.md
// lists. The few parameters that the simulator varies are in GatherParameters.
#pragma once

#include "base/units.h"

namespace coflow {

using namespace std::chrono_literals;

struct GatherTuning {
  // RequestScheduler; journal/gather-requests.md and journal/reply-window.md.
  struct Requests {
    // On a contended port, the sample's requests grant this share of the timeout in port time.
    double sample_timeout_share = 0.001;
    // The port is contended if other coflows need it for this share of the gather's timeout...
    double contended_timeout_share = 0.005;
    // ...and busy if all coflows together need it for this share.
    double busy_timeout_share = 0.25;
    // A request grants this multiple of the mean reply size, and at least `min_grant_bytes`.
    double grant_factor = 4;
    uint32_t min_grant_bytes = 256;
    // Unannounced replies are planned this many standard errors below the sample's mean.
    double sample_margin = 0.5;
    // Replies count as spread over the standard deviation of the handlers' time, plus this many
    // mean deviations of the network's delay.
    double network_spread_factor = 3;
    // Requests wait for the sample on a contended port, and for room in the reply window, for at
    // most this share of the timeout each, and at most a retransmission timeout. They are held for
    // at least that long.
    double max_wait_share = 0.016;
    // On a longer path, they wait for the sample for at most this share.
    double max_sample_wait_share = 0.25;
    // Replies of unknown size are requested at once only if the window holds this multiple of their
    // usual size. On a long path, their grants may exceed it by this multiple of the network's
    // spread, of which at most that many port buffers count.
    double min_unknown_size_margin = 1.5;
    double overcommit_factor = 4;
    Duration min_overcommit_rtt = 1ms;
    // Each granted reply is followed by spare port time: its own, times this factor, times its
    // share of the port buffer. The factor falls to the minimum as the port becomes busy.
    double headroom_factor = 6;
    double min_headroom_factor = 1.2;
    // It also reaches the minimum when other coflows wait for this much port time.
    std::chrono::duration<double> max_headroom_backlog = 2ms;
    // Replies that will stream are requested together if they fit in this share of the memory
    // quota.
    double max_streamed_quota_share = 0.125;
    // A reply whose handler takes longer has missed the port time that was reserved for it.
    Duration min_slow_handler_time = 1ms;
    // A request that spans several datagrams sends this many bytes without a grant.
    uint64_t unscheduled_request_bytes = 16 << 10;
  } requests;

  // RequestBatcher; journal/request-batches.md.
  struct Batches {
    // Batches save little beside longer handlers, whose replies also leave one by one.
    Duration max_handler_time = 200us;
    // A gather is held for at most this share of its slack, and for at most this time. The same
    // limits apply to the port time of its batch.
    double max_slack_share = 0.2;
    Duration max_delay = 20ms;
    // A batch uses no relays if that takes at most this many sends for each member.
    size_t max_direct_sends = 100;
    // Only the link's time counts for a smaller batch.
    size_t min_cpu_limited_size = 8;
    // A member's results wait this long for others, except in the last quarter of its timeout.
    Duration report_delay = 1ms;
    // A gather counts as answered once this share of its shards has responded.
    double answered_share = 0.97;
  } batches;

  // ServiceHistory and ReplySample; journal/gather-requests.md.
  struct History {
    // The fast replies of a gather arrive first, so an average of replies must span a whole gather.
    int latency_window = 256;
    int gather_window = 8;
    int call_window = 32;  // Of the other averages over calls.
    // The reply size is known in advance if its logarithm has a smaller mean deviation.
    double max_stable_log_deviation = 0.25;
    // A reply of more than this multiple of the mean size says nothing about the other replies.
    double outlier_factor = 8;
    // A service has outliers if more than this share of its recent gathers had one.
    double min_outlier_share = 0.02;
  } history;

  // ResponseTimer, LossRecovery, StragglerMonitor and their budgets; journal/recovery-budgets.md.
  struct Recovery {
    // A shard is retried, or hedged, this many mean deviations after the usual response time, plus
    // this timeout.
    int retry_deviation_count = 6;
    int hedge_deviation_count = 4;
    Duration min_response_timeout = 500us;
    // In a wide gather it is hedged at the latest at this multiple of the median delay, and at the
    // 90th percentile.
    double median_hedge_factor = 3;
    // Retries also renew grants, so they are more frequent than those expire.
    Duration max_retry_interval = 50ms;
    // Each check visits every unfinished shard, so checks are at least this far apart.
    Duration min_check_interval = 250us;
    // The tokens that a first request, and a proven loss, add to the budgets.
    double retries_per_request = 0.002;
    double retries_per_loss = 4;
    double failovers_per_request = 0.1;
    // If late shards exceed this share of those that have responded, the cause is not those hosts.
    double max_late_share = 0.25;
    // If the service's calls wait for a larger share of their timeouts, the other replicas are
    // overloaded too. A move would then only delay a demotion, and a hedge find no spare worker.
    double max_queue_share = 0.2;
    // Of the averages of that wait, and of each gather's slowest response.
    int recent_gather_count = 4;
    // The HedgeBudget fills at its full rate while this share of the recent hedges win, and at this
    // share of that rate if none does.
    double full_budget_win_share = 0.25;
    double min_budget_share = 0.05;
  } recovery;

  // OutlierTable and its sources; journal/outlier-table.md.
  struct Health {
    // Unless it is confirmed, an entry lasts four times as long as its trouble has, within these.
    Duration min_outlier_lifetime = 60ms;
    Duration max_outlier_lifetime = 600ms;
    // That of a host that loses hedges goes on growing, by the time that its trouble lasts.
    Duration max_host_lifetime = 4s;
    Duration min_outlier_delay = 4ms;
    // A host reports itself when more than this share of about this many calls were late.
    double max_late_share = 0.15;
    int lateness_window = 16;
    // The same for the calls that other replicas have answered while it was silent.
    double max_silent_share = 0.05;
    int silence_window = 128;
    // While fewer hosts are late, a late one paces its own gathers for the sake of its calls.
    double rare_outlier_share = 0.1;
  } health;

  // Gather; journal/demotion-and-admission.md.
  struct Decision {
    // A gather is admitted only if it has time left for this many slow responses in a row.
    int admission_response_count = 3;
    // The time that a status takes to reach the caller.
    Duration caller_delay = 300us;
  } decision;

  // CostEstimate; journal/worker-scheduling.md.
  struct Cost {
    // A gather with fewer shards has no sample, and each of its calls reports an overrun.
    uint32_t min_sampled_shard_count = 16;
    // The sample of a demoted gather is wasted, so it is a small part of the calls.
    uint32_t shards_per_sample_call = 32;
    uint32_t max_sample_size = 4;
    // A sample call is reported at this multiple of the service's mean time, and is then expected
    // to take this multiple of its time so far.
    double overrun_factor = 2;
    // An estimate is sent again only if it has changed by this factor.
    double min_cost_change = 2.5;
  } cost;

  // HandlerTimeModel; journal/worker-scheduling.md.
  struct Model {
    // The bounds of a prediction, in standard deviations of the residuals.
    double low_deviation_count = 2;
    double high_deviation_count = 1.2;
  } model;

  // WorkerPool; journal/worker-scheduling.md.
  struct Pool {
    // Calls are delivered ahead until they cover `max_lookahead_time`, because the plan cannot
    // reorder them, but between these two multiples of the delay of an answer.
    int min_lookahead_delay_count = 3;
    int max_lookahead_delay_count = 16;
    Duration max_lookahead_time = 2ms;
    double max_lookahead_count = 256;
    // Handlers are not preempted, so calls without the normal priority leave other workers free.
    double spare_worker_share = 0.75;
    // A call that has outrun its prediction is expected to need this share of its age again.
    double overrun_share = 0.1;
  } pool;

  // WorkerQueue; journal/worker-scheduling.md.
  struct Plan {
    // A plan covers the calls with the earliest deadlines, up to this count.
    size_t max_planned_call_count = 1024;
    // With this interval for each call, planning takes at most a few percent of a core.
    Duration plan_interval_per_call = 2us;
    // Whatever its uncertainty, a call may wait for this share of the time that it has to spare.
    double min_wait_share = 0.85;
    // A plan leaves the leads' reply delay, but at most this share of the time that a call has to
    // spare. Without that, a full queue makes every gather's slowest reply late.
    double max_reply_delay_share = 0.3;
  } plan;
};

inline constexpr GatherTuning kGatherTuning;

}  // namespace coflow
