// Daemons on this machine, as child processes. Needs no root.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "harness/faults.h"
#include "ipc/admin.h"

namespace coflow {

struct LocalClusterOptions {
  uint32_t host_count = 4;  // Host i has id i and the name "host<i>".
  // Consecutive hosts share a rack, and consecutive racks a zone. Zero: no such labels.
  uint32_t rack_count = 0;
  uint32_t zone_count = 0;
  double link_mbps = 100;
  bool shape_links = true;
  uint64_t port_buffer_bytes = 128 << 10;
  uint32_t mtu = 1500;
  uint16_t base_port = 0;  // Host i listens on base_port + i. Zero: any free ports.
  // Holds the key, the cluster file and each host's files. Empty: a new temporary directory, which
  // the destructor removes.
  std::filesystem::path directory;
  std::filesystem::path data_root;    // Holds the data directories. Empty: `directory`.
  std::filesystem::path daemon_path;  // Empty: coflowd beside this program, or in ../../bin.
  // If not empty, hosts run the program with this name beside daemon_path instead. It must take
  // coflowd's arguments and `extra_arguments`, and serve the host's socket.
  std::string program_name;
  std::vector<std::string> extra_arguments;
  bool log_stamps = false;
  // If set, returns the CPUs of those local hosts that are to be bound; see Spawner::Spawn.
  std::function<std::map<HostId, int>(const std::vector<HostId>& hosts)> place_hosts;
  // The daemons outlive this object and this process. Otherwise the kernel kills them when this
  // process dies.
  bool detach = false;

  // If set, nothing is generated: runs `hosts` of this cluster file.
  std::filesystem::path cluster_file;
  std::vector<HostId> hosts;
};

struct StampLog {
  std::filesystem::path path;
  std::optional<Time> end_time;  // When the next incarnation was started.
};

// Thread-safe, except for concurrent operations on one host.
class LocalCluster {
 public:
  // Returns once every daemon accepts clients and, if all hosts are local, has caught up or needs
  // `coflow recover`.
  static Result<std::unique_ptr<LocalCluster>> Start(const LocalClusterOptions& options);
  // Controls the detached daemons that Start left in `directory`.
  static Result<std::unique_ptr<LocalCluster>> Attach(const std::filesystem::path& directory);
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  ~LocalCluster();

  [[nodiscard]] const std::vector<HostId>& GetHosts() const;
  [[nodiscard]] const std::string& GetHostName(HostId host) const;
  [[nodiscard]] const std::filesystem::path& GetDirectory() const;
  [[nodiscard]] const std::filesystem::path& GetClusterFile() const;
  [[nodiscard]] std::filesystem::path GetSocketPath(HostId host) const;
  [[nodiscard]] std::filesystem::path GetDataDirectory(HostId host) const;
  [[nodiscard]] std::filesystem::path GetLogPath(HostId host) const;
  // One log for each incarnation, oldest first.
  [[nodiscard]] std::vector<StampLog> ListStampLogs(HostId host) const;
  // Zero if the daemon is not running.
  [[nodiscard]] pid_t GetProcessId(HostId host) const;
  // The result of AdminCommand::kGetInfo.
  [[nodiscard]] Result<nlohmann::json> GetMetrics(HostId host) const;

  // Returns once the daemon accepts clients. Does nothing if it is running.
  Result<> StartHost(HostId host);
  // SIGKILL; returns once the process is gone.
  void KillHost(HostId host);
  // SIGTERM, then SIGKILL after 10 s.
  void StopHost(HostId host);
  void StopAllHosts();
  // Stops the daemons and deletes the files that Start and the daemons created.
  void RemoveFiles();

  // Ignore `start` and `duration`. kPowerLoss and kClientRestart fail with kInvalidArgument.
  // Partitions and datagram impairments need shape_links.
  Result<> BeginFault(const Fault& fault);
  Result<> HealFault(const Fault& fault);

  struct Impl;

 private:
  explicit LocalCluster(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

// Executes an administrative command on the daemon at `socket_path`.
Result<nlohmann::json> CallDaemon(const std::filesystem::path& socket_path, AdminCommand command,
                                  const std::string& arguments_json = "{}");

}  // namespace coflow
