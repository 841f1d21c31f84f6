// The client logic that the promises depend on, without I/O or a clock. libcoflow and the simulator
// both drive it. Single-threaded.
//
// A driver calls the Handle methods and Submit, calls Poll no later than GetNextTimeout, and after
// any of these runs the handlers that are due (RunHandlers or TakeDeliveries).
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/delivery.h"
#include "client/gather_session.h"
#include "client/lead_clocks.h"
#include "client/release_queue.h"

namespace coflow {

struct SessionOptions {
  HostId host = 0;  // The local host.
  // While the daemon is unreachable, a request that waits for an outcome fails this long after the
  // later of its deadline and the disconnection; any other request, this long after the latter.
  Duration reconnect_timeout = std::chrono::seconds(30);
};

bool IsWatch(const ClientRequest& request);

// How late a driver's timers have recently fired.
struct TimerLateness {
  Duration loop{};
  Duration standby{};  // While no standby thread ran either; see standby_notifier.h.
};

// When a watcher without a notice gets at_risk. Without `deadline`, it is the end of the wait for
// the first update, which starts at `now`.
Time ComputeNoticeTime(Time now, Duration timeout, std::optional<Time> deadline,
                       TimerLateness lateness);
// An upper bound on the deadline of `spec`. The rank is on the local node's clock only if
// `is_lead`. That clock is `node_clock_offset` ahead of the client's.
Time ComputeLatestDeadline(Time now, const CoflowSpec& spec, bool is_lead,
                           Duration node_clock_offset);

class ClientSession {
 public:
  // Starts disconnected. `transport` must outlive the session.
  ClientSession(SessionOptions options, SessionTransport& transport);

  // Keeps `request` until its last reply, and returns its id. Ids never repeat. An
  // AnswerRequest or a DeferRequest has no reply and needs no handler.
  uint64_t Submit(Time now, ClientRequest request, ReplyHandler handler);
  // The same for a driver that chooses all ids itself. They must be nonzero and unique, except that
  // a RetireRequest has the id of its service. With `was_sent`, the driver has already written the
  // request, so it cannot be deferred.
  void Submit(Time now, uint64_t request_id, ClientRequest request, ReplyHandler handler,
              bool was_sent = false);
  // Cancels a gather, unregisters a service, or abandons a Read; see ReleaseQueue::AbandonRead.
  // Ignores any other `request_id`.
  void Stop(Time now, uint64_t request_id);

  // Queues a call of `handler`, such as the failure of a request that was never submitted.
  void EnqueueDelivery(ReplyHandler handler, NodeReply reply) {
    deliveries_.push_back({std::move(handler), std::move(reply)});
  }

  // For a driver that learns SessionOptions::host from its node.
  void SetHost(HostId host) { options_.host = host; }
  // Call before each HandleConnect. The rank of another incarnation's spec can be on the clock
  // from before a reboot, so a watcher of that spec gets at_risk at once.
  void SetDaemonBootId(BootId boot_id) { daemon_boot_id_ = boot_id; }
  // Call before HandleConnect; see NeedsShardIdSupport.
  void SetShardIdSupport(bool is_supported) { gathers_.SetShardIdSupport(is_supported); }
  // The uid that the node sees.
  // The transport has sent the gather with a timeout that is shorter by `wait`.
  void RecordGatherWait(uint64_t request_id, Duration wait) {
    gathers_.RecordWait(request_id, wait);
  }
  void SetUid(uint32_t uid) { gathers_.SetUid(uid); }
  // See VersionHistory::GetRewriteExpiry.
  [[nodiscard]] Time GetVersionRewriteExpiry() const { return gathers_.GetVersionRewriteExpiry(); }
  // See LeadIdentity::clock_offset.
  void SetNodeClockOffset(Duration offset) { node_clock_offset_ = offset; }
  // Sends every unfinished request but the deferred ones, in the order of Submit.
  void HandleConnect(Time now);
  // Raises `at_risk` for every watcher that has had no notice, and ends every gather that cannot
  // wait for a planned restart.
  void HandleDisconnect(Time now);
  // Ignores an unknown `request_id`, and an update that repeats or reverses an earlier one.
  void HandleReply(Time now, uint64_t request_id, NodeReply reply);
  // Fails every unfinished request.
  void FailRequests(const Error& error);

  // Runs the timers and returns GetNextTimeout.
  Time Poll(Time now);
  [[nodiscard]] Time GetNextTimeout() const;
  // Widens the guard of later watchers.
  void SetTimerLateness(TimerLateness lateness) { timer_lateness_ = lateness; }

  // Runs the handlers that are due. They may call Submit.
  void RunHandlers();
  // For a driver that runs handlers outside a lock: replaces the contents of `deliveries`.
  void TakeDeliveries(std::vector<Delivery>& deliveries);

  [[nodiscard]] bool HasDeliveries() const { return !deliveries_.empty(); }
  [[nodiscard]] const ReplyHandler* FindServiceHandler(uint64_t request_id) const {
    return gathers_.FindServiceHandler(request_id);
  }
  void ListHotState(CacheLineList& list) const { gathers_.ListHotState(list); }
  [[nodiscard]] bool IsConnected() const { return is_connected_; }
  [[nodiscard]] bool HasServices() const { return gathers_.HasServices(); }
  [[nodiscard]] bool IsNodeRestarting() const { return gathers_.IsNodeRestarting(); }
  [[nodiscard]] size_t GetRequestCount() const {
    return requests_.size() + gathers_.GetRequestCount();
  }
  // Null if the request has finished, or belongs to a gather or a service.
  [[nodiscard]] const ClientRequest* FindRequest(uint64_t request_id) const;

 private:
  struct WatchState {
    Status status = Status::kPending;
    std::optional<Time> deadline;
    bool has_update = false;  // From the node.
    // The watcher has had complete, demoted, missed or at_risk.
    bool is_notified = false;
  };
  struct Entry {
    ClientRequest request;
    ReplyHandler handler;
    Time latest_deadline;  // An upper bound.
    Time timeout = kNever;
    bool was_sent = false;
    bool is_deferred = false;  // It is in release_queue_ or deferred_lists_.
    std::optional<WatchState> watch;
  };
  using RequestMap = absl::flat_hash_map<uint64_t, Entry>;

  void HandleUpdate(Time now, RequestMap::iterator position, StatusUpdate update);
  bool RepeatFailedRead(Time now, RequestMap::iterator position);
  bool DeferStaleList(RequestMap::iterator position, const ReportList& list);
  void RaiseAtRisk(Entry& entry);
  void Finish(RequestMap::iterator position, NodeReply reply);
  void SendDeferredRequests(const CoflowSpec& spec, uint64_t finished_id);
  void SendDeferredRequest(uint64_t request_id);
  void SendPendingRelease(const CoflowSpec& spec);
  void FailReleases(const CoflowSpec& spec, uint64_t read_id, ErrorCode code);
  void StartReconnectTimer(Time now, uint64_t request_id, Entry& entry);
  void StartFirstUpdateTimer(Time now, uint64_t request_id, Entry& entry);
  void StartGuardTimer(uint64_t request_id, Entry& entry);
  void SetTimer(uint64_t request_id, Entry& entry, Time timeout);
  [[nodiscard]] std::vector<uint64_t> ListRequestIds() const;

  SessionOptions options_;
  SessionTransport& transport_;
  bool is_connected_ = false;
  Duration node_clock_offset_{};
  BootId daemon_boot_id_ = 0;
  uint64_t next_request_id_ = 1;
  uint64_t last_serve_id_ = 0;
  TimerLateness timer_lateness_;
  LeadClocks lead_clocks_;
  RequestMap requests_;
  ReleaseQueue release_queue_;
  // The ids of the ListRequests to repeat after a pending Release, by the id of that Release.
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> deferred_lists_;
  // While connected, the at_risk timers; otherwise the reconnect timers.
  absl::btree_set<std::pair<Time, uint64_t>> timers_;
  std::vector<Delivery> deliveries_;
  GatherSession gathers_{options_.reconnect_timeout, transport_, deliveries_};
};

}  // namespace coflow
