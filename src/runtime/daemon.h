// One event loop that drives the protocol core with the link, the store and the local clients.
// See journal/threading.md.
#pragma once

#include <sys/epoll.h>

#include <future>
#include <nlohmann/json_fwd.hpp>

#include "config/cluster_config.h"
#include "core/node.h"
#include "doctor/prober.h"
#include "runtime/client_server.h"
#include "runtime/data_directory.h"
#include "runtime/disk_faults.h"
#include "runtime/metrics.h"
#include "runtime/payload_loader.h"
#include "runtime/stamp_log.h"
#include "runtime/task_queue.h"
#include "store/threaded_executor.h"

namespace coflow {

struct DaemonOptions {
  std::filesystem::path cluster_file;
  std::string host;  // A name or an id.
  // Empty: the cluster file's.
  std::string data_directory;
  std::string socket_path;
  // Records each priority that this host stamps, as evidence for a checker. Off because the file
  // grows without bound; turn it on in fault tests. See journal/threading.md.
  std::string stamp_log;
};

class Daemon final : private Environment, private RequestHandler {
 public:
  explicit Daemon(DaemonOptions options) : options_(std::move(options)) {}
  Daemon(const Daemon&) = delete;
  Daemon& operator=(const Daemon&) = delete;
  ~Daemon() override;

  // Recovers the data directory and opens the sockets. Call it before any other thread exists.
  Result<> Start();
  // Serves until SIGTERM or SIGINT, then makes the state durable.
  Result<> Run();

 private:
  struct LoadedCluster {
    ClusterConfig config;
    LinkPeers peers;
  };

  MutableBytes ReserveDatagram() override { return reserved_datagram_ = link_->ReserveDatagram(); }
  void CommitDatagram(const DatagramHeader& header, size_t size) override {
    if (stamp_log_ && header.has_payload) {
      stamp_decoder_.DecodeSent(now_, header.peer, header.queue, reserved_datagram_.first(size));
    }
    link_->CommitDatagram(header, size);
  }
  void AdoptSourceAddress(HostId peer) override { link_->AdoptSourceAddress(peer); }
  void RefreshAddress(HostId peer) override { link_->RefreshAddress(peer); }
  void SendReply(RequestHandle handle, NodeReply reply) override;
  void LogStamp(Time time, const Stamp& stamp);
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    payload_loader_.StartRead(read);
  }
  void LogWarning(std::string_view message) override;

  void HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) override;
  void HandleDisconnect(ClientId client) override { node_->HandleDisconnect(client); }

  // daemon.cc
  Result<> LoadHost();
  Result<> OpenEventSources();
  Result<> OpenStorage();
  Result<> OpenNetwork();
  Result<> OpenClientSocket();
  Result<std::span<const epoll_event>> WaitForEvents(Time timeout);
  Time RunIteration(std::span<const epoll_event> events);
  void ServeClients(std::span<const epoll_event> events);
  void HandleSignals();
  Result<> ShutDown();

  // daemon_admin.cc
  void HandleAdminRequest(RequestHandle handle, uint32_t uid, AdminCommand command,
                          const std::string& arguments_json) override;
  Result<nlohmann::json> ExecuteAdminCommand(AdminCommand command,
                                             const std::string& arguments_json);
  Result<> SetDiskFaults(const nlohmann::json& arguments);
  [[nodiscard]] nlohmann::json GetInfo() const;
  [[nodiscard]] std::vector<Metric> CollectMetrics() const;
  Result<> StartMetrics();
  // `requester` is absent for SIGHUP.
  void RequestReload(std::optional<RequestHandle> requester);
  void StartReload();
  void FinishReload(Result<LoadedCluster> loaded);
  // Returns whether the file has changes that need a restart.
  Result<bool> ApplyCluster(LoadedCluster loaded);

  DaemonOptions options_;
  ClusterConfig config_;
  HostConfig host_;
  BootId boot_id_ = 0;
  Time start_time_;
  Time now_;
  uint64_t descriptor_limit_ = 0;
  uint64_t wakeup_count_ = 0;
  bool is_draining_ = false;
  int stop_signal_count_ = 0;
  std::array<epoll_event, 64> events_{};

  // Members are destroyed in reverse: each after those that use it.
  ipc::Descriptor epoll_;
  ipc::Descriptor signals_;
  TaskQueue tasks_;
  PayloadLoader payload_loader_{tasks_};
  std::shared_ptr<DiskFaults> disk_faults_;  // Null unless the link is shaped.
  std::optional<ThreadedExecutor> executor_;
  std::shared_ptr<FileSystem> file_system_;
  std::unique_ptr<DiskStore> store_;
  StoreHealthLogger store_health_;
  std::unique_ptr<Link> link_;
  Prober prober_;
  std::unique_ptr<StampLogWriter> stamp_log_;
  StampDecoder stamp_decoder_{[this](Time time, const Stamp& stamp) { LogStamp(time, stamp); }};
  MutableBytes reserved_datagram_;
  std::unique_ptr<Policy> policy_;
  std::optional<Node> node_;
  std::optional<ClientServer> clients_;
  std::shared_ptr<void> metrics_server_;

  std::future<void> reload_;  // Valid while a reload runs.
  std::vector<RequestHandle> running_reload_requesters_;
  bool is_reload_requested_ = false;
  std::vector<RequestHandle> next_reload_requesters_;
};

}  // namespace coflow
