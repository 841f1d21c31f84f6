// One simulated machine: a clock, a disk, a daemon (the real Node) and a job (the real
// ClientSession). Call the fault methods from outside reply handlers.
#pragma once

#include "client/admission_gate.h"
#include "client/session.h"
#include "core/node.h"
#include "harness/faults.h"
#include "harness/random.h"
#include "sim/cluster_options.h"
#include "sim/peer_addresses.h"
#include "store/memory_file_system.h"

namespace coflow {

inline constexpr uint32_t kSimulatedUid = 1000;

// The replies to one request, as the job saw them.
struct ReplyLog {
  std::vector<NodeReply> replies;
  std::vector<Time> times;  // In simulated time.
  bool is_finished = false;

  // The last reply, or null if there is none of this type.
  template <typename T>
  [[nodiscard]] const T* GetLast() const {
    return replies.empty() ? nullptr : std::get_if<T>(&replies.back());
  }
};

// A copy whose receiver has let its holder erase it, because that drains or the copy is surplus.
struct HandedOverCopy {
  CopyId id;
  bool is_surplus = false;
  Time query_time;  // In simulated time.
};

// Is told after a fault has changed a disk, which was `old_disk` before.
class DiskObserver {
 public:
  virtual void HandleDiskReplacement(HostId host, MemoryFileSystem::Snapshot old_disk,
                                     bool is_undeclared_rollback) = 0;
  virtual void HandlePowerLoss(HostId host, MemoryFileSystem::Snapshot old_disk) = 0;
  // `holder` has just erased these copies.
  virtual void HandleHandovers(HostId holder, std::span<const HandedOverCopy> handovers) = 0;
  // `holder` has confirmed the copy, which undoes its handover.
  virtual void HandleConfirmation(HostId holder, const CopyId& id) = 0;
  // The daemon has replayed its log, which can restore a copy that it had handed over.
  virtual void HandleStart(HostId host) = 0;
  // A job on `receiver` has requested the release of some or all flows.
  virtual void HandleRelease(HostId receiver, CoflowKey key) = 0;

 protected:
  ~DiskObserver() = default;
};

class SimulatedHost final : private Environment, private SessionTransport, private FabricEndpoint {
 public:
  SimulatedHost(HostId id, const SimulatedClusterOptions& options, EventQueue& queue,
                Fabric& fabric);

  // The job. Submit requires a running client.
  [[nodiscard]] Result<CoflowSpec> CreateSpec(const CoflowOptions& options) const;
  [[nodiscard]] Result<CoflowSpec> CreateSpec(const CoflowOptions& options, uint32_t uid,
                                              Time local_time) const;
  // Returns the id with which Stop cancels a gather or ends a service.
  uint64_t Submit(ClientRequest request, ReplyHandler handler);
  void Stop(uint64_t request_id);
  // Starts the graceful stop of a service.
  void Retire(uint64_t request_id) {
    session_->Submit(GetLocalTime(), request_id, RetireRequest{}, nullptr);
  }
  std::shared_ptr<const ReplyLog> Submit(ClientRequest request);
  // The uid of the job's later requests and specs.
  void SetUid(uint32_t uid) { uid_ = uid; }
  // Chooses the uid of each request instead.
  using UidSelector = std::function<uint32_t(const ClientRequest&)>;
  void SetUidSelector(UidSelector select_uid) { select_uid_ = std::move(select_uid); }
  // Unfinished requests are forgotten without a reply.
  void StopClient();
  void StartClient();

  // Tells the job what a daemon does at the end of a graceful stop, so that it repeats its gathers.
  void AnnounceRestart() { SendReply({client_id_, kRestartNoticeId}, Done{}); }
  // SIGKILL: unsynced writes stay in the page cache, and the job keeps running.
  void Kill();
  // Kills the daemon and the job, loses unsynced writes, and resets the clock.
  void LosePower();
  // Starts the daemon, and after LosePower the job too. Fails if the store cannot be recovered.
  Result<> Start();
  // The client connects this long after the next start of the node, as a paused process would.
  void DelayNextConnection(Duration delay) { connection_delay_ = delay; }
  void Pause() { is_paused_ = true; }
  void Resume();
  // The daemon pays this multiple of the CPU costs in SimulatedClusterOptions from now on.
  void SetCpuFactor(double factor) { cpu_factor_ = factor; }
  // Exchanges the daemon and its disk with those of a second machine that has this host's id, and
  // at first an empty disk and no daemon. The other machine is paused, and loses its datagrams.
  void SwapMachine();
  // As `coflow drain` and `coflow undrain`. No effect unless the daemon runs.
  void SetDraining(bool is_draining);
  // As `coflow orphans prune --all`.
  void PruneOrphans();
  // As `coflow metrics` does first.
  void ConfirmPeers();
  // The next `read_count` payload reads start, but return only at ResumePayloadReads.
  void StallPayloadReads(size_t read_count) { remaining_stall_count_ = read_count; }
  void ResumePayloadReads();
  // Polls the node soon; call it after changing the node or the disk directly.
  void Wake();

  [[nodiscard]] bool IsRunning() const { return node_ != nullptr; }
  [[nodiscard]] const Membership& GetMembership() const { return *membership_; }
  [[nodiscard]] bool IsPaused() const { return is_paused_; }
  [[nodiscard]] bool IsClientRunning() const { return session_ != nullptr; }
  [[nodiscard]] bool IsJoiner() const { return id_ >= options_.host_count - options_.joiner_count; }
  // A joiner's differs from its index in the cluster, and can change.
  [[nodiscard]] HostId GetNodeId() const { return node_id_; }
  [[nodiscard]] uint64_t GetIdConflictCount() const { return id_conflict_count_; }
  [[nodiscard]] BootId GetBootId() const { return boot_id_; }
  // The sequence number for this host's next datagram to `destination`.
  uint32_t TakeSequence(HostId destination) { return next_sequences_[destination]++; }
  // Requires IsRunning.
  Node& GetNode() { return *node_; }
  // Counters are summed over incarnations; gauges are the current one's.
  [[nodiscard]] NodeMetrics GetMetrics() const;
  // The modelled CPU time that the daemon has used; see SimulatedClusterOptions.
  [[nodiscard]] Duration GetCpuTime() const { return cpu_time_; }
  // Applies from the next Start.
  void SetStoreKind(StoreKind kind) { store_kind_ = kind; }
  // Restore and Wipe require a stopped daemon.
  MemoryFileSystem& GetFileSystem() { return *file_system_; }
  // These two require a stopped daemon.
  void RestoreDisk(const MemoryFileSystem::Snapshot& snapshot, RestoreKind kind);
  void WipeDisk();
  void SetDiskObserver(DiskObserver* observer) { disk_observer_ = observer; }
  // As of the last Start; 0 without a store.
  [[nodiscard]] DirectoryId GetDirectoryId() const { return directory_id_; }
  // Null unless the daemon runs with StoreKind::kDisk.
  [[nodiscard]] const DiskStore* GetDiskStore() const;
  DiskModel& GetDisk() { return disk_; }

  // The host's monotonic clock.
  [[nodiscard]] Time GetLocalTime() const { return ConvertToLocalTime(queue_.GetTime()); }
  [[nodiscard]] Time ConvertToLocalTime(Time simulated_time) const;
  // The first simulated time at which the clock reads at least `local_time`.
  [[nodiscard]] Time ConvertToSimulatedTime(Time local_time) const;

 private:
  friend class SimulatedCluster;
  struct PendingRequest {
    RequestHandle handle;
    uint32_t uid = 0;
    std::optional<ClientRequest> request;  // Absent: the client disconnected.
  };

  MutableBytes ReserveDatagram() override;
  void CommitDatagram(const DatagramHeader& header, size_t size) override;
  void AdoptSourceAddress(HostId peer) override {
    if (addresses_) addresses_->AdoptSourceAddress(peer);
  }
  bool RefreshAddress(HostId peer) override {
    return addresses_ && addresses_->RefreshAddress(peer);
  }
  void RestoreConfiguredAddress(HostId peer) override {
    if (addresses_) addresses_->RestoreConfiguredAddress(peer);
  }
  void SetPeerAddress(HostId peer, std::string_view address) override {
    if (addresses_) addresses_->SetPeerAddress(peer, address);
  }
  void ReportIdConflict(std::string_view address) override;
  void SendReply(RequestHandle handle, NodeReply reply) override;
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override;
  void LogWarning(std::string_view message) override;
  void RecordOutcome(const OutcomeRecord& record) override {
    if (options_.on_outcome) options_.on_outcome(id_, record);
  }
  void SendRequest(uint64_t request_id, const ClientRequest& request) override;
  void SetRegistrationLocks(const RegistrationLocks& locks) override;
  // As NodeRuntime::CheckRenewals.
  void CheckRenewals();
  void Receive(SimulatedDatagram* datagram) override;

  // Replaces the host's cluster file, and reloads it if the daemon runs.
  void SetMembership(std::shared_ptr<const Membership> membership);
  Result<> StartNode();
  // Half of the joiners take one of a few ids, as if several seeds had offered it at once.
  void Join();
  uint64_t DrawRandom();
  static Time ComputeFirstClockTime(uint64_t seed, HostId host);
  void ResetClock();
  void ConnectClient();
  void ReportConfirmations(const SimulatedDatagram& datagram);
  // Those that `datagram` acknowledges, of copies that the node has.
  std::vector<HandedOverCopy> ListHandovers(const SimulatedDatagram& datagram);
  void DeliverDatagram(Time now, const SimulatedDatagram& datagram);
  void SkipStolenPeriod();
  void DelayWakeUp();
  // Returns whether the datagram cost any time.
  bool ChargeCpuTime(const SimulatedDatagram& datagram);
  void ScheduleIteration() { wake_alarm_.SetIfEarlier(next_poll_time_); }
  void RunDaemon();
  void RunClient();

  HostId id_;
  HostId node_id_ = id_;
  uint64_t id_conflict_count_ = 0;
  std::optional<PeerAddresses> addresses_;  // Only in a cluster with joiners.
  const SimulatedClusterOptions& options_;
  std::shared_ptr<const Membership> membership_ = options_.node.membership;
  StoreKind store_kind_ = options_.store_kind;
  EventQueue& queue_;
  Fabric& fabric_;
  Policy* policy_ = nullptr;
  uint32_t uid_ = kSimulatedUid;
  UidSelector select_uid_;
  std::map<uint32_t, AdmissionGate> admission_gates_;  // By uid.
  uint64_t random_counter_ = 0;

  uint64_t clock_id_ = 0;
  Duration clock_offset_{};
  double clock_skew_ = 0;

  size_t remaining_stall_count_ = 0;
  std::vector<std::shared_ptr<PayloadRead>> stalled_reads_;

  bool has_drained_ = false;  // Now or earlier, even in part.
  bool is_paused_ = false;
  bool is_powered_off_ = true;
  bool has_new_replies_ = false;
  bool has_only_messages_ = false;  // See Node::PollAfterMessages.
  BootId boot_id_ = 0;
  DirectoryId directory_id_ = 0;
  absl::flat_hash_map<HostId, uint32_t> next_sequences_;  // By destination, as in the envelope.
  Time next_poll_time_;
  Time cpu_free_time_;  // When the work that the daemon has started is done.
  Duration cpu_time_{};
  double cpu_factor_ = 1;
  Alarm wake_alarm_;
  Alarm node_alarm_;
  SimulatedDatagram* reserved_datagram_ = nullptr;
  StampDecoder stamp_decoder_{
      [this](Time time, const Stamp& stamp) { options_.on_stamp(time, id_, stamp); }};
  std::vector<SimulatedDatagram*> socket_buffer_;
  uint64_t socket_buffer_bytes_ = 0;
  std::vector<PendingRequest> pending_requests_;
  std::shared_ptr<MemoryFileSystem> file_system_ = std::make_shared<MemoryFileSystem>();
  DiskObserver* disk_observer_ = nullptr;
  DiskModel disk_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Node> node_;
  struct Machine {
    BootId boot_id = 1;
    DirectoryId directory_id = 0;
    absl::flat_hash_map<HostId, uint32_t> next_sequences;
    std::shared_ptr<MemoryFileSystem> file_system = std::make_shared<MemoryFileSystem>();
    std::unique_ptr<Store> store;
    std::unique_ptr<Node> node;
  };
  std::unique_ptr<Machine> other_machine_;  // See SwapMachine.

  ClientId client_id_ = 0;
  Alarm client_alarm_;
  Duration connection_delay_{};
  RegistrationLocks registration_locks_;
  bool awaits_renewals_ = false;
  std::unique_ptr<ClientSession> session_;
  NodeMetrics earlier_counters_;
};

}  // namespace coflow
