// The sender's side of gathers: queues requests for the local services, and sends their replies as
// the leads grant them.
//
// It never retransmits by itself. A call stays in the table until its deadline, so that a repeated
// request gets the same reply without running the handler again.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "core/gather/call.h"
#include "core/gather/expired_calls.h"
#include "core/gather/lead_prober.h"
#include "core/gather/request_router.h"
#include "core/gather/service_table.h"
#include "core/gather/socket_health.h"
#include "core/user_counts.h"

namespace coflow {

class CallServer {
 public:
  CallServer(Ports& ports, RequestRouter& router, MessageSender& sender, OutlierTable& outliers,
             SocketHealth& socket_health);

  Result<> Serve(RequestHandle handle, uint32_t uid, ServeRequest request);
  // Unregisters one service of `client`, or all of them, and fails their unanswered calls.
  void StopServing(ClientId client, std::optional<uint64_t> request_id);
  void Retire(RequestHandle handle);
  // While draining, a new call fails with kUnavailable.
  void SetDraining(bool is_draining) { is_draining_ = is_draining; }
  void HandleDeferral(ClientId client, uint64_t call_id) {
    service_table_.HandleDeferral(client, call_id);
  }
  void HandleAnswer(ClientId client, AnswerRequest answer);

  // `payload` is null, or shares the bytes of the frame's payload. The bound on the deadline gets
  // looser with the frame's age, so a frame that was held keeps its first one as `max_deadline`.
  void HandleRequest(HostId peer, const RequestFrame& frame, PayloadRef payload = nullptr,
                     Time max_deadline = kNever);
  void HandleStatus(HostId peer, const GatherStatusFrame& frame);
  // Null unless `client` has the call, and it is neither answered nor cancelled.
  const Call* FindRunningCall(ClientId client, uint64_t call_id);
  // Proposes to the parent's lead that it demote the parent's gather too.
  void ReportNestedDemotion(NestedDemotion demotion);
  void RecordNestedCost(ClientId client, uint64_t call_id, const NestedCost& cost);
  std::vector<ParentUpdate> TakeParentUpdates() { return std::exchange(parent_updates_, {}); }
  // Frees the calls whose deadline has passed, and gives others to free workers.
  void Poll();

  [[nodiscard]] size_t GetCallCount() const { return calls_.size(); }
  [[nodiscard]] uint64_t GetCachedBytes() const { return cached_bytes_; }
  [[nodiscard]] bool HasUnfinishedCalls();
  [[nodiscard]] std::vector<ServiceReport> ListServices() const {
    return service_table_.ListServices();
  }

 private:
  struct ReplyCheck {
    Time time;
    CallKey key;
    uint64_t call_id;
    uint32_t count;  // Of the checks of this reply, including this one.
  };

  // True until the call's reply or error has been sent once, or the call is cancelled.
  bool IsUnfinished(const Call& call);
  // Nothing reliably tells a sender that its lead has died or has ended the gather, so it asks.
  void CheckUnsentReplies();
  void ScheduleReplyCheck(const Call& call, uint32_t count);
  void ReportQueuedReply(Call& call, bool is_acknowledgement = false);
  // A local time by which the frame had certainly been issued.
  Time BoundIssueTime(HostId peer, const RequestFrame& frame);
  // `is_read_late`: see SocketHealth::RecordRequest.
  void HandleTarget(const RequestFrame& frame, size_t target_index, RequestTimes times,
                    bool is_read_late, PayloadRef& payload);
  // For a new call that has another replica.
  CallVerdict JudgeCall(const RequestFrame& frame, Time deadline, bool is_read_late);
  void SendDecline(HostId lead, CallKey key, CallProgress progress = CallProgress::kDeclined);
  void SetAckTime(Call& call, Time time);
  // Responds to the calls that have reached their ack time.
  void AcknowledgeCalls();
  // Tells the lead that the call waits or runs.
  void ReportUnansweredCall(Call& call, bool is_acknowledgement);
  Result<Call*> StartCall(const RequestFrame& frame, CallKey key, Time deadline,
                          PayloadRef& payload, bool is_trial);
  // Frees calls whose replies have been sent, until the table has room for `call_count` more calls
  // and `size` more bytes. Returns false if it cannot, or if the rest is for other users than
  // `uid`.
  bool EvictFinishedCalls(uint32_t uid, size_t call_count, uint64_t size);
  // Frees replies, sent or not, of the users above their share, until `call_count` more calls and
  // `size` more bytes fit.
  void EvictExcessReplies(size_t call_count, uint64_t size);
  // The memory of the calls and the arriving requests of `uid`.
  [[nodiscard]] uint64_t GetUserBytes(uint32_t uid) const {
    return memory_bytes_.GetCount(uid) + router_.GetDownloadBytes(uid);
  }
  Result<> MakeRoomForCall(uint32_t uid, uint64_t request_size);
  // Applies what a frame says about the gather to a call that exists.
  void UpdateCall(Call& call, Status status, HandlerCost cost, SpareReason spare_reason);
  void SendProposal(const Call& call, std::vector<CoflowId> competitors);
  // Leaves kWaiting or kRunning.
  void FinishCall(Call& call, CallState state);
  void FailCalls(const std::vector<Call*>& calls, std::string_view reason);
  void SetPayload(Call& call, PayloadRef payload);
  void FailCall(Call& call, const Error& error);
  // The lead does not need the call. `rival_time` is that of GatherStatusFrame.
  void HandleCancellation(Call& call, Duration rival_time);
  void CancelCall(Call& call, Duration rival_time = {});
  void EraseCall(Call& call);
  void ExpireCall(Call& call);
  // Sends whatever the call's state and grant permit.
  void Respond(Call& call);
  void RespondToRetry(Call& call);
  void SendReply(Call& call);
  void SendError(HostId lead, CallKey key, ErrorCode code, Bytes message,
                 FailedRun run = FailedRun::kNone, uint8_t nested_failover_count = 0);

  Ports& ports_;
  NodeServices& services_;
  Transmitter& transmitter_;
  RequestRouter& router_;
  SocketHealth& socket_health_;
  ServiceTable service_table_;
  MessageSender& sender_;
  absl::node_hash_map<CallKey, Call> calls_;
  absl::btree_set<std::pair<Time, CallKey>> calls_by_deadline_;
  absl::btree_set<std::pair<Time, uint64_t>> unanswered_calls_;  // Deadlines and call ids.
  absl::btree_set<std::pair<Time, CallKey>> calls_by_ack_time_;
  std::list<Call*> finished_calls_;  // The next candidate for an eviction is first.
  ExpiredCalls expired_calls_;
  std::vector<ParentUpdate> parent_updates_;
  uint64_t last_call_id_;
  uint64_t cached_bytes_ = 0;
  UserCounts call_counts_{"calls"};
  UserCounts unanswered_counts_{"unanswered calls"};
  UserCounts memory_bytes_{"bytes of calls"};
  UserCounts unanswered_bytes_{"bytes of unanswered calls"};  // A part of `memory_bytes_`.
  bool is_draining_ = false;
  Timer expiry_timer_;
  LeadProber lead_prober_{ports_};
  std::deque<ReplyCheck> reply_checks_;  // By time.
  Timer reply_check_timer_{services_.timers, [this] { CheckUnsentReplies(); }};
  size_t expected_fetch_count_ = 0;  // See IsTruncatedStatus.
  Timer fetch_timer_{services_.timers, [this] { expected_fetch_count_ = 0; }};
};

}  // namespace coflow
