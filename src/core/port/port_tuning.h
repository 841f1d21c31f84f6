// The tuning constants of the ports' control loops, which docs/control-loops.md lists. Those that a
// cluster file can set are in TransportOptions.
#pragma once

#include "base/units.h"

namespace coflow {

using namespace std::chrono_literals;

struct PortTuning {
  // QueryMonitor and BulkThrottle; journal/bulk-throttle.md.
  // A host takes part in queries for this long after a flow of one.
  Duration query_memory = 1000ms;
  // A queue is excessive above this share of the shortest timeout of the recent queries.
  double queue_timeout_share = 0.1;
  // A stall of an event loop must also exceed this share of their least slack. A gather can meet
  // one on its way out and another on its way back, so the share is below a half.
  double stall_slack_share = 0.3;
  // Bulk coflows always get the rate that ends them after this share of their timeouts.
  double bulk_finish_share = 0.75;
  // A flow has one copy until its repair ends, so repairs get the rate that ends them in this time.
  std::chrono::duration<double> repair_time = 50ms;
  // For this long after an excess delay, the share grows slowly and may be below its initial value.
  Duration bulk_recovery_time = 2000ms;
  double initial_bulk_share = 1.0 / 64;
  double min_bulk_share = 1.0 / 4096;
  double max_bulk_share = 2;  // A share above 1 leaves the pacing to the port.
  Duration fast_bulk_doubling_time = 100ms;
  Duration slow_bulk_doubling_time = 700ms;
  Duration bulk_usage_window = 100ms;  // Of the moving average of the used share.
  // Beside queries, a Ping follows a bulk coflow's bytes at least this often.
  Duration max_bulk_ping_interval = 5ms;

  // FabricEstimator; journal/fabric-estimator.md.
  struct Fabric {
    // Probes are at least this share of the port buffer apart, so a full buffer yields several
    // samples. The spacing doubles while they meet no queue, up to these multiples.
    uint64_t probes_per_buffer = 6;
    uint64_t max_spacing = 64;
    uint64_t max_query_spacing = 8;
    uint64_t max_congested_spacing = 2;
    // Of the probes that are spaced by time.
    Duration probe_interval = 20ms;
    // Jitter does not explain a longer delay.
    Duration probe_timeout = 100ms;
    // A sample says nothing about the fabric after this time.
    Duration memory = 1s;
    // The same for a conclusion from many: a level, a failed trial, or the estimate in a grant.
    Duration long_memory = 10s;
    // A round trip above this multiple of the base has met a queue.
    double unqueued_rtt_multiple = 2.5;

    // PathRate. An estimate takes this many samples whose rates differ by at most this ratio.
    size_t series_length = 6;
    double max_sample_ratio = 1.3;
    // An estimate above this share of the link rate is taken for noise.
    double max_link_share = 0.9;
    // A limited port is paced this share below its estimate to drain a queue, and as much above it
    // to find more. While it does find more, that grows up to this multiple.
    double pacing_step = 0.05;
    double max_gain = 2;
    // An estimate that no queue confirms doubles in this time.
    std::chrono::duration<double> doubling_time = 20s;

    // SharedLink. A fill is a delay as a share of a full buffer's, which is at least this time:
    // shorter delays cannot be measured in user space.
    Duration min_buffer_time = 1ms;
    // The responder's own port normally holds up to this share of a buffer.
    double ignored_fill = 0.08;
    double fill_sample_weight = 0.3;
    // The level rises above this fill, and falls below it, by this much a second for each unit of
    // the difference.
    double target_fill = 0.02;
    double level_gain = 30;
    double max_level = 8;
    double slowdown_per_fill = 10;
    double slowdown_per_lost_share = 50;
    // The link counts as full for this long after a probe has waited there.
    Duration queue_memory = 300ms;
    // Demoted grants pause for this multiple of the time that their probe waited upstream.
    int pause_per_delay = 8;

    // LossLimit. Chance explains the loss of this share of an interval's datagrams, and this count.
    Duration loss_interval = 50ms;
    double ignored_loss_share = 0.04;
    double ignored_loss_count = 10;
    // At a lower rate an interval has too few datagrams to show a loss, so any trial would succeed.
    double min_trial_mbps = 10;
    // A trial must divide the loss by this much. Each failure multiplies the time until the next.
    double min_loss_reduction = 3;
    int trial_backoff_factor = 4;
    // Until the loss has returned once, each increase of the limit is this multiple of the last.
    double unconfirmed_growth = 1.5;
  } fabric;

  // CongestionControl; journal/congestion-control.md.
  struct Congestion {
    uint64_t min_window_bytes = 64 << 10;
    uint64_t min_window_datagrams = 8;
    uint64_t initial_windows_per_minimum = 4;
    uint64_t pings_per_window = 4;
    // The share of the excess queue that one round removes, and the most of a window.
    double decrease_gain = 0.8;
    double max_decrease = 0.5;
    // A lost byte takes this part of a byte from the window. Both ends react, each time.
    uint64_t loss_divisor = 4;
    uint64_t max_increase_divisor = 4;
    // A longer wait in the sockets counts as a queue, so that the window also fits a slow CPU.
    Duration max_ignored_socket_delay = 4ms;
    Duration min_pong_timeout = 2ms;
    Duration max_pong_timeout = 500ms;
    int max_timeout_count = 4;
    Duration congestion_memory = 500ms;
    // A window that the link cannot fill still grows to this much link time, which saves Pings.
    Duration max_unused_window_time = 2ms;
    // A delay that outlasts the minimum window by this time is not this coflow's queue.
    Duration base_rtt_lifetime = 2s;
  } congestion;

  // CpuMeter; journal/measured-capacity.md.
  struct Cpu {
    Duration period = 10ms;
    double saturated_utilization = 0.8;
    // Handling a datagram costs about as much as copying, encrypting and verifying this many bytes.
    uint64_t datagram_cost_bytes = 4000;
    // A period with less traffic was a stall or other work, and says nothing about that cost.
    uint64_t min_period_cost_bytes = 40'000;
    Duration busy_memory = 100ms;
    Duration estimate_lifetime = 300ms;
    // A saturated loop reads its inputs again after it has sent for this long.
    Duration max_send_time = 1ms;
  } cpu;

  // DrainMeter; journal/measured-capacity.md.
  struct Drain {
    // A consumer may leave a smaller backlog waiting for more bytes.
    uint64_t min_full_backlog_bytes = 320 << 10;
    uint64_t min_batch_bytes = 64 << 10;
    int long_batch_multiple = 4;
    uint32_t min_batch_count = 3;
    double max_busy_share = 0.9;
    double batch_decay = 0.85;
    Duration drain_estimate_lifetime = 1s;
    // The backlog may reach the time of this many of the shortest batches, so that their fixed
    // latency takes a small share of the consumer.
    int max_backlog_multiple = 16;
  } drain;

  // The pacer and the window of IngressPort; journal/grant-pacing.md.
  struct Ingress {
    // The pacer's standing queue delays a more urgent coflow, so it is as short as the wake-ups
    // allow, but long enough for grants of several datagrams.
    uint64_t min_queue_datagrams = 12;
    Duration max_queue_time = 4ms;
    // A node that reads its datagrams later than this grants nothing, because an unread one may be
    // a demotion (P3), and more bytes would only wait too. It resumes at the first recent datagram,
    // or after the second time without any.
    Duration max_granting_socket_delay = 50ms;
    Duration socket_drain_time = 1ms;
    // SocketPacer; journal/socket-overflow.md. The event loop is assumed to read at this rate until
    // it has been faster, or saturated. A burst may fill this share of the socket.
    double initial_read_mbps = 12'000;
    double burst_socket_share = 0.6;
    // A silent flow stops streaming after this many retransmission timeouts.
    int stream_timeout_count = 2;
    // Lower queues share the port buffer, so they get less of it for this long after deadline
    // traffic.
    Duration foreground_memory = 100ms;
    // The port has spare time while its work takes less than this share of the time left.
    double max_spare_time_load = 0.25;
  } ingress;

  // PortPlanner; journal/ports-and-transfers.md.
  struct Plan {
    // A plan of this many coflows costs less than the wake-up that postponing it would.
    size_t cheap_plan_size = 8;
    // With these intervals, planning takes at most a few percent of a core.
    Duration min_plan_interval = 100us;
    Duration plan_interval_per_coflow = 4us;
    std::chrono::duration<double> sustained_window = 1s;
    Duration max_sustained_step = 20ms;
    size_t max_planned_bulk_count = 256;  // For each user.
    Duration bulk_rotation_interval = 20ms;
    // A demand is blocked once its peers have been silent for this long; see PortJob::is_blocked.
    Duration peer_silence_timeout = 1s;
    int protected_time_per_query_credit = 10;
    Duration protected_burst = 1ms;
  } plan;

  // UserLoads; journal/fair-shares.md.
  struct Users {
    std::chrono::duration<double> load_window = 1s;
    Duration decay_interval = 20ms;
    Duration absence_timeout = 10s;
  } users;
};

inline constexpr PortTuning kPortTuning;

}  // namespace coflow
