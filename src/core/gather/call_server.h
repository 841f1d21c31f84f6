// The sender's side of gathers: takes a call from its request to its answer, its cancellation or
// its deadline.
//
// A call stays in the table until its deadline, so that a repeated request gets the same reply
// without running the handler again.
#pragma once

#include "core/gather/call_quota.h"
#include "core/gather/service_table.h"
#include "core/gather/socket_health.h"

namespace coflow {

class CallServer {
 public:
  CallServer(Ports& ports, RequestRouter& router, MessageSender& sender, OutlierTable& outliers,
             SocketHealth& socket_health, Directory& directory);

  Result<> Serve(RequestHandle handle, uint32_t uid, ServeRequest request);
  Result<> UpdateService(RequestHandle handle, ServiceUpdateRequest request);
  // Unregisters one service of `client`, or all of them, and fails their unanswered calls.
  void StopServing(ClientId client, std::optional<uint64_t> request_id);
  void Retire(RequestHandle handle);
  // While draining, a new call fails with kUnavailable, and the host publishes no shard.
  void SetDraining(bool is_draining) {
    is_draining_ = is_draining;
    service_table_.SetPublishing(!is_draining);
  }
  // For a stop, which is usually a restart. The shards stay published, because another replica may
  // stop next, before every lead has learned that this one has returned.
  void RefuseNewCalls() { is_draining_ = true; }
  void HandleDeferral(ClientId client, uint64_t call_id);
  void HandleAnswer(ClientId client, AnswerRequest answer);

  // `payload` is null, or shares the bytes of the frame's payload. The bound on the deadline gets
  // looser with the frame's age, so a frame that was held keeps its first one as `max_deadline`.
  void HandleRequest(HostId peer, const RequestFrame& frame, PayloadRef payload = nullptr,
                     Time max_deadline = kNever);
  void HandleStatus(HostId peer, const GatherStatusFrame& frame);
  // Call before MessageSender gets a GrantFrame.
  void PrepareForGrant(HostId peer, const GrantFrame& frame);
  // Null unless `client` has the call, and it is neither answered nor cancelled.
  Call* FindRunningCall(ClientId client, uint64_t call_id);
  // The same for a gather that `client` nests in the call, which any client of `uid` may have.
  Call* FindParentCall(ClientId client, uint32_t uid, uint64_t call_id) {
    Call* call = FindRunningCall(client, call_id);
    return call != nullptr ? call : service_table_.FindRunningCall(uid, call_id);
  }
  // Proposes to the parent's lead that it demote the parent's gather too.
  void ReportNestedDemotion(NestedDemotion demotion);
  void RecordNestedCost(const NestedEnd& end);
  std::vector<ParentUpdate> TakeParentUpdates() { return std::exchange(parent_updates_, {}); }
  // Frees the calls whose deadline has passed, and gives others to free workers.
  void Poll();

  void ListHotState(CacheLineList& list) const {
    service_table_.ListHotState(list);
    calls_.ListHotState(list);
  }
  [[nodiscard]] size_t GetCallCount() const { return calls_.GetUsage().call_count; }
  [[nodiscard]] uint64_t GetCachedBytes() const { return calls_.GetPayloadBytes(); }
  [[nodiscard]] bool HasUnfinishedCalls();
  [[nodiscard]] std::vector<ServiceReport> ListServices() const {
    return service_table_.ListServices();
  }

 private:
  // A local time by which the frame had certainly been issued.
  Time BoundIssueTime(HostId peer, const RequestFrame& frame);
  // `is_read_late`: see SocketHealth::RecordRequest.
  void HandleTarget(const RequestFrame& frame, size_t target_index, RequestTimes times,
                    bool is_read_late, PayloadRef& payload);
  Result<CallRoute> RouteNewCall(const RequestBody& body, const CallTarget& target);
  // For a new call that has another replica.
  CallVerdict JudgeCall(const RequestFrame& frame, Service& service, Time deadline,
                        bool is_read_late);
  void SetAckTime(Call& call, Time time);
  // The call has reached its ack time.
  void HandleAckTimeout(Call& call);
  Result<Call*> StartCall(const RequestFrame& frame, CallKey key, const CallRoute& route,
                          Time deadline, PayloadRef& payload, bool is_trial);
  // Applies what a frame says about the gather to a call that exists.
  void UpdateCall(Call& call, Status status, HandlerCost cost, SpareReason spare_reason);
  void FailCalls(const std::vector<Call*>& calls, std::string_view reason);
  void FailCall(Call& call, const Error& error);
  // Returns a call whose handler has just answered to a queue.
  void RunAgain(Call& call, TreeVersion tree);
  void HandleFailedAnswer(Call& call, const Error& error, bool is_declined);
  // The lead does not need the call. `rival_time` is that of GatherStatusFrame.
  void HandleCancellation(Call& call, Duration rival_time);
  // Frees the call's worker, queue entry, transfer and payload.
  void StopCall(Call& call, Duration rival_time = {});
  // The same, and keeps the call until its deadline.
  void CancelCall(Call& call, Duration rival_time);
  void EraseCall(Call& call);
  void ExpireCall(Call& call);
  void SendWorkerEvents(WorkerEvents&& events);

  Ports& ports_;
  NodeServices& services_;
  Transmitter& transmitter_;
  RequestRouter& router_;
  SocketHealth& socket_health_;
  ServiceTable service_table_;
  MessageSender& sender_;
  CallTable calls_{services_};
  CallResponder responder_{ports_, calls_, sender_};
  CallQuota quota_{services_, calls_, responder_, router_};
  std::vector<CallKey> due_acks_;  // Within Poll.
  std::vector<ParentUpdate> parent_updates_;
  uint64_t last_call_id_;
  HostId last_lead_ = kUnknownHost;  // Of the last request.
  bool is_draining_ = false;
  Timer expiry_timer_;
  size_t expected_fetch_count_ = 0;  // See IsTruncatedStatus.
  Timer fetch_timer_{services_.timers, [this] { expected_fetch_count_ = 0; }};
};

}  // namespace coflow
