// The part of ClientSession that runs gathers and keeps services registered.
//
// The handler of a GatherRequest gets GatherProgress up to a terminal status, or an Error if the
// node refuses the gather. The handler of a ServeRequest gets Done or an Error once, and any number
// of ServiceCall and CallCancelled.
//
// A gather ends when the connection does, unless the node has announced a restart. Gathers without
// a result, and new ones, then wait for the next connection.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/working_set.h"
#include "client/delivery.h"
#include "client/gather_view.h"
#include "client/version_history.h"

namespace coflow {

// A daemon of 0.6.0 cannot decode such a request, and would close the connection.
bool NeedsShardIdSupport(const ClientRequest& request);

class GatherSession {
 public:
  // The references must outlive the session, which appends to `deliveries`.
  GatherSession(Duration reconnect_timeout, SessionTransport& transport,
                std::vector<Delivery>& deliveries)
      : reconnect_timeout_(reconnect_timeout), transport_(transport), deliveries_(deliveries) {}

  // Unless the gather is demoted or has ended by `notice_time`, its caller is warned then.
  void StartGather(Time now, uint64_t request_id, ClientRequest request, Time notice_time,
                   ReplyHandler handler);
  void StartService(Time now, uint64_t request_id, ClientRequest request, ReplyHandler handler);
  void Retire(uint64_t request_id);
  // The node has accepted `request`, so renewals of its registration must include it.
  void RecordUpdate(const ServiceUpdateRequest& request);
  // Fails if the daemon of the current connection cannot take `request`.
  [[nodiscard]] Result<> CheckSupport(const ClientRequest& request) const;
  // The remaining methods are those of ClientSession.
  void Stop(Time now, uint64_t request_id);
  void RecordWait(uint64_t request_id, Duration wait);
  void SetShardIdSupport(bool is_supported) { supports_shard_ids_ = is_supported; }
  void SetUid(uint32_t uid) { uid_ = uid; }
  void HandleConnect(BootId daemon_boot_id);
  void HandleDisconnect(Time now);
  void HandleReply(Time now, uint64_t request_id, NodeReply reply);
  void FailRequests(const Error& error);
  void Poll(Time now);

  [[nodiscard]] Time GetNextTimeout() const {
    return timers_.empty() ? kNever : timers_.begin()->first;
  }
  // Null unless `request_id` is that of a service.
  [[nodiscard]] const ReplyHandler* FindServiceHandler(uint64_t request_id) const {
    const auto found = services_.find(request_id);
    return found == services_.end() ? nullptr : &found->second.handler;
  }
  [[nodiscard]] Time GetVersionRewriteExpiry() const { return version_history_.GetRewriteExpiry(); }
  [[nodiscard]] bool HasServices() const { return !services_.empty(); }
  void ListHotState(CacheLineList& list) const {
    if (services_.empty()) return;
    list.AddHandles(services_, services_.begin()->second.handler);
    if (const auto* shared = services_.begin()->second.handler.target<SharedReplyHandler>())
      list.AddHandles(shared->handler, *shared->handler);
  }
  [[nodiscard]] bool IsNodeRestarting() const { return is_node_restarting_; }
  [[nodiscard]] size_t GetRequestCount() const { return gathers_.size() + services_.size(); }

 private:
  struct Gather {
    GatherView view;
    ClientRequest request;
    ReplyHandler handler;
    Time timeout = kNever;  // First the notice time, then the deadline.
    VersionHistory::Phase phase;
    uint32_t wait_us = 0;  // Before the start that the node knows.
  };
  struct Service {
    ClientRequest request;
    ReplyHandler handler;
    bool was_registered = false;
    BootId confirmed_boot_id = 0;  // Of the last incarnation that has confirmed it.
    bool has_had_call = false;
    bool is_retired = false;  // It is not renewed.
    // Before the first registration, when it fails; later, when a refused renewal is repeated.
    Time timeout = kNever;
    std::optional<AccessList> newer_access_list;  // From the current or the last connection.
  };
  // The maps are ordered, so that a simulation is repeatable.
  using GatherMap = absl::btree_map<uint64_t, std::unique_ptr<Gather>>;
  using ServiceMap = absl::btree_map<uint64_t, Service>;

  void HandleProgress(Time now, GatherMap::iterator position, GatherProgress progress);
  // Replaces the replies of `progress` with errors if they contradict an earlier phase.
  void CheckVersions(Time now, Gather& gather, GatherProgress& progress);
  void HandleServiceReply(Time now, ServiceMap::iterator position, NodeReply reply);
  // These two may finish the request.
  void SendGather(GatherMap::iterator position);
  void SendService(ServiceMap::iterator position);
  void HandleGatherTimeout(Time now, GatherMap::iterator position);
  void HandleServiceTimeout(ServiceMap::iterator position);
  void EndGather(Time now, GatherMap::iterator position, MissReason reason);
  void FinishGather(GatherMap::iterator position, NodeReply reply);
  void FinishService(ServiceMap::iterator position, NodeReply reply);
  void UpdateRegistrationLocks();
  void SetTimer(uint64_t request_id, Time& timeout, Time new_timeout);

  Duration reconnect_timeout_;
  SessionTransport& transport_;
  std::vector<Delivery>& deliveries_;
  BootId daemon_boot_id_ = 0;  // Of the last connection.
  bool is_connected_ = false;
  bool supports_shard_ids_ = true;
  bool is_node_restarting_ = false;  // From its announcement to the next connection.
  uint32_t uid_ = 0;
  VersionHistory version_history_;
  GatherMap gathers_;
  ServiceMap services_;
  RegistrationLocks registration_locks_;
  absl::btree_set<std::pair<Time, uint64_t>> timers_;
};

}  // namespace coflow
