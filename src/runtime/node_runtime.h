// One host's node with its I/O: it drives the protocol core with the link, the store and the local
// clients. The event loop belongs to a driver, which is coflowd (daemon/main_loop.cc) or a job's
// client (embedded_node.cc). Any one thread may use it at a time. See journal/threading.md.
#pragma once

#include <sys/epoll.h>

#include <future>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "config/cluster_config.h"
#include "core/node.h"
#include "doctor/prober.h"
#include "runtime/client_server.h"
#include "runtime/data_directory.h"
#include "runtime/disk_faults.h"
#include "runtime/lateness_meter.h"
#include "runtime/metrics.h"
#include "runtime/outcome_history.h"
#include "runtime/payload_loader.h"
#include "runtime/runtime_options.h"
#include "runtime/seed_monitor.h"
#include "runtime/stamp_log.h"
#include "runtime/task_queue.h"
#include "runtime/wake_timer.h"
#include "store/threaded_executor.h"

namespace coflow {

class NodeRuntime final : private Environment, private RequestHandler {
 public:
  // An epoll token that is left for the driver's own use.
  static constexpr uint64_t kDriverToken = 0;
  // A driver must have room for this many events.
  static constexpr size_t kEventBufferSize = 64;
  // The link and the clients each get this long in an iteration. The Poll and the writes that
  // follow take about as long again. See journal/event-loop-stalls.md.
  static constexpr Duration kTimeSlice = std::chrono::microseconds(350);

  // The runtime adds its descriptors to `epoll_descriptor`, which must outlive it.
  NodeRuntime(RuntimeOptions options, int epoll_descriptor)
      : options_(std::move(options)), epoll_descriptor_(epoll_descriptor) {}
  NodeRuntime(const NodeRuntime&) = delete;
  NodeRuntime& operator=(const NodeRuntime&) = delete;
  ~NodeRuntime() override;

  // Recovers the data directory and opens the sockets.
  Result<> Start();
  // Handles `events`, which may be empty, and the due timers. The next call is due at the next
  // event.
  void RunIteration(std::span<const epoll_event> events);
  // Reads the cluster file again, in the background. `requester` gets the result.
  void RequestReload(std::optional<RequestHandle> requester = std::nullopt);
  // Starts a graceful stop, which ends by `deadline`. The driver goes on calling RunIteration until
  // IsDrained, and then calls ShutDown.
  void StartStopping(Time deadline);
  [[nodiscard]] bool IsDrained() const { return stop_phase_ == StopPhase::kDrained; }
  // Disconnects the clients and waits until the state is durable. It fails earlier if
  // `abort_descriptor` becomes readable. Only the destructor may follow.
  Result<> ShutDown(int abort_descriptor = -1);

  // These serve the client of an embedded node; see client/local_node.h.
  void ConnectLocalClient(ipc::Descriptor socket);
  void HandleLocalRequest(uint64_t request_id, ClientRequest request) {
    HandleRequest({kLocalClientId, request_id}, local_uid_, std::move(request));
  }
  // Whether the datagrams of the last iteration had waited for too long; see ReadPacer.
  [[nodiscard]] bool IsNetworkBehind() const { return socket_delay_ > ReadPacer::kMaxSocketDelay; }
  void DisconnectLocalClient() { HandleDisconnect(kLocalClientId); }
  // The client's callbacks share the event loop, so their time counts against its capacity.
  void NoteCallbackTime(Duration time) {
    node_->NoteBusyTime(time + link_->TakeExcessBusyTime(time));
  }
  LinkLoad MeasureLinkLoad() { return link_->MeasureLoad(now_); }
  // Moves the descriptors of the link, the timer and the tasks between two epoll sets. Those of the
  // clients stay, and so does any that cannot move, so the driver must serve both sets.
  void MoveEventSources(int from_descriptor, int to_descriptor);
  [[nodiscard]] bool HasLocalReplies() const { return !local_replies_.empty(); }
  // `replies` must be empty.
  void TakeLocalReplies(std::vector<ipc::ReplyMessage>& replies) { replies.swap(local_replies_); }
  [[nodiscard]] std::vector<HostInfo> ListHosts() const;
  // Whether a caller of ListHosts should wait, because a joiner still loads its directory.
  [[nodiscard]] bool IsHostListLoading() const;

  // See base/working_set.h.
  void ListHotState(CacheLineList& list) const;

  static bool HasToken(std::span<const epoll_event> events, uint64_t token);

 private:
  [[nodiscard]] std::optional<std::string> GetStoreProblem() const {
    return store_ ? DescribeStoreProblem(*store_) : std::nullopt;
  }
  static constexpr ClientId kLocalClientId = ClientServer::kFirstToken;

  enum class StopPhase : uint8_t {
    kRunning,
    // New calls go to other replicas. Gathers still start, since a running call may need one.
    // The stop also returns here to wait for a client that does not read its replies.
    kFinishingCalls,
    // A new gather that could prolong the stop is left to the next incarnation.
    kFinishingGathers,
    kDrained,
  };

  struct DeferredGather {
    RequestHandle handle;
    uint32_t uid = 0;
    ClientRequest request;
  };

  struct LoadedCluster {
    ClusterConfig config;
    LinkPeers peers;
    std::shared_ptr<Membership> membership;
    uint64_t labels_digest = 0;
  };

  MutableBytes ReserveDatagram() override { return reserved_datagram_ = link_->ReserveDatagram(); }
  void CommitDatagram(const DatagramHeader& header, size_t size) override {
    if (stamp_log_) {
      stamp_decoder_.DecodeSent(now_, header.peer, header.queue, reserved_datagram_.first(size));
    }
    link_->CommitDatagram(header, size);
  }
  void PrefetchPeer(HostId peer) const override { link_->PrefetchPeer(peer); }
  [[nodiscard]] bool HasQueuedDatagrams(uint8_t queue) const override {
    return link_->HasQueuedDatagrams(queue);
  }
  void AdoptSourceAddress(HostId peer) override { link_->AdoptSourceAddress(peer); }
  void RestoreConfiguredAddress(HostId peer) override { link_->RestoreConfiguredAddress(peer); }
  [[nodiscard]] bool IsFromConfiguredAddress(HostId peer) const override {
    return link_->IsFromConfiguredAddress(peer);
  }
  bool RefreshAddress(HostId peer) override { return link_->RefreshAddress(peer); }
  void SetPeerAddress(HostId peer, std::string_view address) override {
    link_->SetPeerAddress(peer, address);
  }
  void ReportIdConflict(std::string_view address) override;
  void SendReply(RequestHandle handle, NodeReply reply) override;
  void LogStamp(Time time, const Stamp& stamp);
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    payload_loader_.StartRead(read);
  }
  void RecordOutcome(const OutcomeRecord& record) override {
    outcome_statistics_.AddOutcome(now_, record);
    outcome_history_.AddOutcome(now_, record);
  }
  void LogWarning(std::string_view message) override;
  void ReportDiskFailure(const Error& cause) override;
  void SetReadFailure(const std::optional<Error>& cause) override;

  void HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) override;
  void HandleDisconnect(ClientId client) override;
  void SetClientSlow(ClientId client, bool is_slow) override {
    node_->SetClientSlow(client, is_slow);
    tasks_.Wake();  // A Poll must follow.
  }

  // node_runtime.cc
  Result<> LoadHost();
  Result<> OpenEventSources();
  Result<> OpenStorage();
  Result<> OpenStampLog();
  Result<> OpenNetwork();
  Result<> StartNode();
  // Tells the node which renewals it must await, and sets `renewal_check_time_`.
  void CheckRenewals();
  Result<> OpenClientSocket();
  void ServeClients(std::span<const epoll_event> events);
  // Returns when to call it again at the latest.
  Time CheckDisk();
  void LogRecoveryNeed();
  // The same.
  Time AdvanceStopPhase();
  // Runs the store's completions until `is_done`. Returns false after `timeout`, or once
  // `abort_descriptor` is readable.
  bool WaitForStore(const std::function<bool()>& is_done, Duration timeout, int abort_descriptor);
  // Whether a stop leaves the gather to the next incarnation.
  bool ShouldDefer(const GatherRequest& gather);
  // Whether `request` is a Read or a Release that only the next incarnation should answer.
  bool ShouldLeaveUnanswered(ClientId client, const ClientRequest& request);

  // node_runtime_join.cc
  Result<> JoinThroughSeed();
  // Tells the link and the node of `seed`.
  void ReportSeed(const SeedResponse& seed);
  // Returns when to call it again at the latest.
  Time CheckSeeds();
  // Returns true if it will call `send_listing` once IsHostListLoading is false.
  bool TryDeferHostListing(std::function<void()> send_listing);
  void HandleJoinResponse(const ReceivedDatagram& datagram);
  void PrepareJoinResponses();
  void SendJoinResponse(Bytes plaintext);
  void HandleJoinRequest(const ReceivedDatagram& datagram);
  void ScheduleIdChange();
  Result<> TakeAnotherId();
  // Those of the cluster file, or on a joiner those of the directory.
  [[nodiscard]] size_t CountHosts() const;
  [[nodiscard]] nlohmann::json ListDirectory(uint32_t uid, const nlohmann::json& arguments) const;

  // node_runtime_admin.cc
  void HandleAdminRequest(RequestHandle handle, uint32_t uid, AdminCommand command,
                          const std::string& arguments_json) override;
  Result<nlohmann::json> ExecuteAdminCommand(uint32_t uid, AdminCommand command,
                                             const std::string& arguments_json);
  // For the command of another host; see Prober.
  HostReport TakeRemoteAction(HostAction action);
  ServiceSnapshot TakeServiceSnapshot(const ServiceQuery& query);
  // Executes AdminCommand::kListOutliers for the user `uid`.
  LeadReport ListOutliers(uint32_t uid, const nlohmann::json& arguments);
  Result<> SetDiskFaults(const nlohmann::json& arguments);
  [[nodiscard]] nlohmann::json GetInfo(uint32_t uid) const;
  [[nodiscard]] std::vector<Metric> CollectMetrics() const;
  Result<> StartMetrics();
  void StartReload();
  void FinishReload(Result<LoadedCluster> loaded);
  // Returns whether the file has changes that need a restart.
  Result<bool> ApplyCluster(LoadedCluster loaded);

  RuntimeOptions options_;
  int epoll_descriptor_;
  ClusterConfig config_;
  HostConfig host_;
  uint64_t labels_digest_ = 0;  // Of `config_`.
  BootId boot_id_ = 0;
  Time start_time_;
  Time now_;
  Duration socket_delay_{};  // Of the last datagram of this iteration.
  Time node_timeout_ = kNever;
  uint64_t wakeup_count_ = 0;
  IterationMeter iterations_;
  bool has_only_messages_ = false;  // See Node::PollAfterMessages.
  bool is_draining_ = false;
  StopPhase stop_phase_ = StopPhase::kRunning;
  Time stop_midpoint_ = kNever;
  std::set<ClientId> clients_with_deferred_reads_;
  Time stop_deadline_ = kNever;
  Time call_deadline_ = kNever;   // Of kFinishingCalls.
  Time reply_deadline_ = kNever;  // Set once only unwritten replies have delayed the stop.
  std::vector<DeferredGather> deferred_gathers_;
  uint32_t local_uid_ = 0;
  std::vector<ipc::ReplyMessage> local_replies_;
  OutcomeStatistics outcome_statistics_;
  OutcomeHistory outcome_history_;
  LatenessMeter lateness_;
  std::optional<SeedResponse> first_seed_;    // Of the next node that starts.
  std::vector<std::string> joiner_settings_;  // For decreasing MTUs.
  std::vector<std::function<void()>> deferred_host_listings_;
  Time next_join_refusal_time_;

  // Members are destroyed in reverse: each after those that use it.
  WakeTimer timer_;
  TaskQueue tasks_;
  PayloadLoader payload_loader_{tasks_};
  std::shared_ptr<DiskFaults> disk_faults_;  // Null unless the link is shaped.
  std::optional<ThreadedExecutor> executor_;
  std::shared_ptr<FileSystem> file_system_;
  std::unique_ptr<DiskStore> store_;  // Null without a data directory.
  bool detects_restores_ = false;     // Whether its file system tells a copy from the original.
  StoreHealthLogger store_health_;
  bool has_logged_recovery_need_ = false;
  Time disk_check_time_;
  Time seed_check_time_ = kNever;
  Time renewal_check_time_ = kNever;
  std::unique_ptr<Link> link_;
  Prober prober_;
  std::unique_ptr<StampLogWriter> stamp_log_;
  StampDecoder stamp_decoder_{[this](Time time, const Stamp& stamp) { LogStamp(time, stamp); }};
  MutableBytes reserved_datagram_;
  std::unique_ptr<Policy> policy_;
  std::optional<Node> node_;
  std::optional<ClientServer> clients_;
  std::shared_ptr<void> metrics_server_;
  std::unique_ptr<SeedMonitor> seed_monitor_;  // Only on a joiner.

  std::future<void> reload_;  // Valid while a reload runs.
  std::vector<RequestHandle> running_reload_requesters_;
  bool is_reload_requested_ = false;
  std::vector<RequestHandle> next_reload_requesters_;
};

}  // namespace coflow
