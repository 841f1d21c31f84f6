#include "cluster/local_cluster.h"

#include <absl/strings/numbers.h>

#include <csignal>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "base/descriptor_limit.h"
#include "client/admin_client.h"
#include "cluster/cluster_files.h"
#include "cluster/process.h"

namespace coflow {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = std::chrono::seconds(120);
constexpr Duration kStopTimeout = std::chrono::seconds(10);
constexpr size_t kMaxSocketDirectoryLength = 90;  // Leaves room for a name within sun_path.
constexpr int kStateVersion = 1;

fs::path FindDaemon() {
  const fs::path directory = fs::read_symlink("/proc/self/exe").parent_path();
  const fs::path beside_tests = directory.parent_path().parent_path() / "bin/coflowd";
  return fs::exists(directory / "coflowd") || !fs::exists(beside_tests) ? directory / "coflowd"
                                                                        : beside_tests;
}

std::string ReadLastLine(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line.empty() ? last_line : line;
  return last_line;
}

template <typename Operation>
auto CatchFileErrors(Operation operation) -> decltype(operation()) {
  try {
    return operation();
  } catch (const fs::filesystem_error& error) {
    return MakeError(ErrorCode::kInternal, "{}", error.what());
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kInternal, "malformed cluster state: {}", error.what());
  }
}

}  // namespace

struct LocalCluster::Impl {
  struct Host {
    std::string name;
    std::shared_ptr<const Process> process;
  };

  [[nodiscard]] fs::path GetHostDirectory(HostId host) const {
    return options.directory / fmt::format("host{}", host);
  }
  [[nodiscard]] fs::path GetDataDirectory(HostId host) const {
    return options.data_root / fmt::format("host{}", host) / "data";
  }
  [[nodiscard]] fs::path GetSocketPath(HostId host) const {
    return socket_directory / fmt::format("host{}.sock", host);
  }
  [[nodiscard]] fs::path GetStatePath() const { return options.directory / "state.json"; }
  [[nodiscard]] std::shared_ptr<const Process> GetProcess(HostId host) const {
    const std::lock_guard lock(mutex);
    return hosts.at(host).process;
  }

  Result<> CreateDirectories() {
    owns_directory = options.directory.empty() && !options.detach;
    if (options.directory.empty()) {
      auto directory = CreateTemporaryDirectory(fs::temp_directory_path());
      if (!directory) return tl::unexpected(directory.error());
      options.directory = *directory;
    }
    options.directory = fs::absolute(options.directory);
    options.data_root =
        options.data_root.empty() ? options.directory : fs::absolute(options.data_root);
    options.daemon_path =
        options.daemon_path.empty() ? FindDaemon() : fs::absolute(options.daemon_path);
    socket_directory = options.directory;
    if (options.directory.native().size() > kMaxSocketDirectoryLength) {
      auto directory = CreateTemporaryDirectory("/tmp");
      if (!directory) return tl::unexpected(directory.error());
      socket_directory = *directory;
    }
    return CreatePrivateDirectory(options.directory);
  }

  Result<> GenerateClusterFile() {
    auto config = BuildTestConfig(options);
    if (!config) return tl::unexpected(config.error());
    options.hosts.clear();
    for (HostConfig& host : config->hosts) {
      host.data_directory = GetDataDirectory(host.id);
      host.socket_path = GetSocketPath(host.id);
      options.hosts.push_back(host.id);
    }
    return WriteClusterFiles(*config, options.directory).map([&](const fs::path& path) {
      options.cluster_file = path;
    });
  }

  Result<> LoadHosts() {
    options.cluster_file = fs::absolute(options.cluster_file);
    const auto config = LoadClusterConfig(options.cluster_file);
    if (!config) return tl::unexpected(config.error());
    for (const HostConfig& host : config->hosts) all_hosts.push_back(host.id);
    for (const HostId id : options.hosts) {
      const auto host = config->GetEffectiveHost(id);
      if (!host) return tl::unexpected(host.error());
      hosts[id] = {host->name,
                   std::make_shared<Process>(Process::LoadIdFile(GetHostDirectory(id) / "pid"))};
    }
    return {};
  }

  Result<> SaveState() const {
    const nlohmann::json state{{"version", kStateVersion},
                               {"cluster_file", options.cluster_file},
                               {"hosts", options.hosts},
                               {"data_root", options.data_root},
                               {"socket_directory", socket_directory},
                               {"daemon_path", options.daemon_path},
                               {"log_stamps", options.log_stamps}};
    if ((std::ofstream(GetStatePath()) << state << std::flush).good()) return {};
    return ipc::MakeSystemError(errno, "cannot write " + GetStatePath().string());
  }

  Result<> LoadState() {
    std::ifstream file(GetStatePath());
    if (!file) {
      return MakeError(ErrorCode::kNotFound, "{} has no cluster; run `coflow cluster up`",
                       options.directory.string());
    }
    if (auto checked = CreatePrivateDirectory(options.directory); !checked) return checked;
    const auto state = nlohmann::json::parse(file);
    if (state.at("version") != kStateVersion) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: expected version {}",
                       GetStatePath().string(), kStateVersion);
    }
    state.at("cluster_file").get_to(options.cluster_file);
    state.at("hosts").get_to(options.hosts);
    state.at("data_root").get_to(options.data_root);
    state.at("socket_directory").get_to(socket_directory);
    state.at("daemon_path").get_to(options.daemon_path);
    state.at("log_stamps").get_to(options.log_stamps);
    return {};
  }

  Result<> SpawnDaemon(HostId host) {
    const fs::path directory = GetHostDirectory(host);
    fs::create_directories(directory);
    if (auto created = CreatePrivateDirectory(GetDataDirectory(host)); !created) return created;
    std::vector<std::string> arguments{
        options.daemon_path, "--cluster",        options.cluster_file,   "--host",
        hosts.at(host).name, "--data-directory", GetDataDirectory(host), "--socket",
        GetSocketPath(host)};
    if (!options.program_name.empty()) {
      arguments.front() = options.daemon_path.parent_path() / options.program_name;
      std::ranges::copy(options.extra_arguments, std::back_inserter(arguments));
    }
    if (options.log_stamps) {
      const fs::path stamps = directory / "stamps";
      if (fs::exists(stamps)) {
        fs::rename(stamps,
                   directory / fmt::format("stamps.{}", Clock::now().time_since_epoch().count()));
      }
      arguments.insert(arguments.end(), {"--stamp-log", stamps});
    }
    const auto cpu = host_cpus.find(host);
    auto process =
        spawner.Spawn(arguments, directory / "log", options.detach,
                      cpu == host_cpus.end() ? std::nullopt : std::optional(cpu->second));
    if (!process) return tl::unexpected(process.error());
    process->SaveIdFile(directory / "pid");
    const std::lock_guard lock(mutex);
    hosts.at(host).process = std::make_shared<Process>(std::move(*process));
    return {};
  }

  Result<> WaitUntilReady(HostId host) const {
    const Time deadline = Clock::now() + kStartTimeout;
    while (!CallDaemon(GetSocketPath(host), AdminCommand::kGetInfo)) {
      const bool has_exited = GetProcess(host)->WaitForExit(std::chrono::milliseconds(2));
      if (!has_exited && Clock::now() < deadline) continue;
      return MakeError(ErrorCode::kUnavailable, "the daemon of host {} {}; its log ends: {}", host,
                       has_exited ? "exited" : "did not answer within 120 s",
                       ReadLastLine(GetHostDirectory(host) / "log"));
    }
    return {};
  }

  // A new host needs a response from every other, so a fault must not precede its first catch-up.
  Result<> WaitForHistory(HostId host) const {
    for (const Time deadline = Clock::now() + kStartTimeout;;) {
      const auto info = CallDaemon(GetSocketPath(host), AdminCommand::kGetInfo);
      if (!info) return tl::unexpected(info.error());
      const std::string state = info->value("/history/state"_json_pointer, "");
      if (state != "starting" && state != "needs_init") return {};
      if (Clock::now() >= deadline) {
        return MakeError(ErrorCode::kUnavailable, "host {} has not caught up within 120 s: {}",
                         host, info->at("history").at("message").get<std::string>());
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }

  void StopDaemons(std::span<const HostId> stopped_hosts, int signal_number) const {
    for (const HostId host : stopped_hosts) {
      GetProcess(host)->SendSignal(signal_number);
      GetProcess(host)->SendSignal(SIGCONT);
    }
    const Time deadline = Clock::now() + kStopTimeout;
    for (const HostId host : stopped_hosts) {
      const auto process = GetProcess(host);
      if (process->WaitForExit(deadline - Clock::now())) continue;
      process->SendSignal(SIGKILL);
      std::ignore = process->WaitForExit(kStartTimeout);
    }
  }

  [[nodiscard]] Impairments BuildImpairments(const Fault& fault) const {
    const auto get_intensity = [&](FaultKind kind) {
      return fault.kind == kind ? fault.intensity : 0;
    };
    Impairments impairments{.loss = get_intensity(FaultKind::kLoss),
                            .duplication = get_intensity(FaultKind::kDuplication),
                            .reordering = get_intensity(FaultKind::kReordering),
                            .corruption = get_intensity(FaultKind::kCorruption)};
    if (!IsPartition(fault.kind)) return impairments;
    std::vector<HostId> others = all_hosts;
    std::erase_if(others,
                  [&](HostId host) { return std::ranges::binary_search(fault.hosts, host); });
    if (fault.kind != FaultKind::kPartitionInbound) impairments.blocked_destinations = others;
    if (fault.kind != FaultKind::kPartitionOutbound) impairments.blocked_sources = others;
    return impairments;
  }

  // Changes the disk of a daemon that is paused or dead.
  void ChangeDisk(HostId host, FaultKind kind, bool is_begin) const {
    const fs::path data = GetDataDirectory(host);
    const fs::path snapshot = data.parent_path() / "snapshot";
    if (kind == FaultKind::kOldDisk && is_begin) {
      fs::remove_all(snapshot);
      fs::copy(data, snapshot, fs::copy_options::recursive);
    } else if (kind == FaultKind::kOldDisk && fs::exists(snapshot)) {
      fs::remove_all(data);
      fs::rename(snapshot, data);
    } else if (kind == FaultKind::kEmptyDisk) {
      fs::remove_all(data);
    }
  }

  Result<> ApplyFault(HostId host, const Fault& fault, bool is_begin) {
    const auto call = [&](AdminCommand command, const std::string& arguments) {
      return CallDaemon(GetSocketPath(host), command, is_begin ? arguments : "{}")
          .map([](const nlohmann::json&) {});
    };
    switch (fault.kind) {
      case FaultKind::kPowerLoss:
      case FaultKind::kClientRestart:
        return MakeError(ErrorCode::kInvalidArgument, "a local cluster cannot inject {}",
                         GetName(fault.kind));
      case FaultKind::kPause:
        is_begin ? GetProcess(host)->Pause() : GetProcess(host)->SendSignal(SIGCONT);
        return {};
      case FaultKind::kKill:
      case FaultKind::kEmptyDisk:
        if (!is_begin) return StartDaemon(host);
        StopDaemons({&host, 1}, SIGKILL);
        ChangeDisk(host, fault.kind, true);
        return {};
      case FaultKind::kOldDisk:
        is_begin ? GetProcess(host)->Pause() : StopDaemons({&host, 1}, SIGKILL);
        ChangeDisk(host, fault.kind, is_begin);
        GetProcess(host)->SendSignal(SIGCONT);
        return StartDaemon(host);
      case FaultKind::kSlowDisk:
        return call(AdminCommand::kSetDiskFaults,
                    fmt::format(R"({{"sync_delay_us": {:.0f}}})", fault.intensity * 1e6));
      case FaultKind::kFullDisk:
        return call(AdminCommand::kSetDiskFaults, R"({"is_full": true})");
      default:
        return call(AdminCommand::kSetImpairments, EncodeImpairments(BuildImpairments(fault)));
    }
  }

  Result<> ApplyFault(const Fault& fault, bool is_begin) {
    for (const HostId host : fault.hosts) {
      if (hosts.contains(host)) continue;
      return MakeError(ErrorCode::kInvalidArgument, "the cluster has no local host {}", host);
    }
    for (const HostId host : fault.hosts) {
      auto applied = CatchFileErrors([&] { return ApplyFault(host, fault, is_begin); });
      if (!applied) return applied;
    }
    return {};
  }

  Result<> StartDaemon(HostId host) {
    if (GetProcess(host)->IsRunning()) return {};
    return SpawnDaemon(host).and_then([&] { return WaitUntilReady(host); });
  }

  Result<> StartCluster() {
    Result<> result = CreateDirectories();
    if (result && options.cluster_file.empty()) result = GenerateClusterFile();
    if (result) result = LoadHosts();
    if (result) result = SaveState();
    if (result && options.place_hosts) host_cpus = options.place_hosts(options.hosts);
    for (const HostId host : options.hosts) {
      if (result) result = SpawnDaemon(host);
    }
    for (const HostId host : options.hosts) {
      if (result) result = WaitUntilReady(host);
    }
    for (const HostId host : options.hosts) {
      if (result && hosts.size() == all_hosts.size()) result = WaitForHistory(host);
    }
    return result;
  }

  LocalClusterOptions options;
  fs::path socket_directory;
  bool owns_directory = false;
  std::vector<HostId> all_hosts;
  std::map<HostId, int> host_cpus;
  Spawner spawner;
  mutable std::mutex mutex;  // Guards Host::process.
  std::map<HostId, Host> hosts;
};

LocalCluster::LocalCluster(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<std::unique_ptr<LocalCluster>> LocalCluster::Start(const LocalClusterOptions& options) {
  RaiseDescriptorLimit();
  if (const auto earlier =
          options.directory.empty() ? nullptr : Attach(options.directory).value_or(nullptr)) {
    for (const HostId host : earlier->GetHosts()) {
      if (earlier->GetProcessId(host) == 0) continue;
      return MakeError(ErrorCode::kConflict,
                       "a cluster is running in {}; run `coflow cluster down`",
                       options.directory.string());
    }
  }
  std::unique_ptr<LocalCluster> cluster(new LocalCluster(std::make_unique<Impl>()));
  cluster->impl_->options = options;
  const auto started = CatchFileErrors([&] { return cluster->impl_->StartCluster(); });
  if (started) return cluster;
  cluster->impl_->options.detach = false;
  return tl::unexpected(started.error());
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::Attach(const fs::path& directory) {
  RaiseDescriptorLimit();
  auto impl = std::make_unique<Impl>();
  impl->options.detach = true;
  const auto loaded = CatchFileErrors([&] {
    impl->options.directory = fs::absolute(directory);
    return impl->LoadState().and_then([&] { return impl->LoadHosts(); });
  });
  if (!loaded) return tl::unexpected(loaded.error());
  return std::unique_ptr<LocalCluster>(new LocalCluster(std::move(impl)));
}

LocalCluster::~LocalCluster() {
  if (impl_->options.detach) return;
  std::erase_if(impl_->options.hosts, [&](HostId host) { return !impl_->hosts.contains(host); });
  impl_->StopDaemons(GetHosts(), SIGKILL);
  std::error_code ignored;
  if (impl_->socket_directory != GetDirectory()) fs::remove_all(impl_->socket_directory, ignored);
  if (!impl_->owns_directory) return;
  RemoveFiles();
  fs::remove_all(GetDirectory(), ignored);
}

void LocalCluster::RemoveFiles() {
  impl_->StopDaemons(GetHosts(), SIGKILL);
  std::error_code ignored;
  for (const HostId host : GetHosts()) {
    fs::remove_all(GetDataDirectory(host).parent_path(), ignored);
    fs::remove_all(impl_->GetHostDirectory(host), ignored);
    fs::remove(GetSocketPath(host), ignored);
    fs::remove(GetSocketPath(host) += ".lock", ignored);
  }
  for (const fs::path& path :
       {impl_->GetStatePath(), GetDirectory() / "cluster.toml", GetDirectory() / "cluster.key",
        impl_->socket_directory, GetDirectory()}) {
    fs::remove(path, ignored);  // Leaves a directory that has other files.
  }
}

const std::vector<HostId>& LocalCluster::GetHosts() const { return impl_->options.hosts; }
const std::string& LocalCluster::GetHostName(HostId host) const {
  return impl_->hosts.at(host).name;
}
const fs::path& LocalCluster::GetDirectory() const { return impl_->options.directory; }
const fs::path& LocalCluster::GetClusterFile() const { return impl_->options.cluster_file; }
fs::path LocalCluster::GetSocketPath(HostId host) const { return impl_->GetSocketPath(host); }
fs::path LocalCluster::GetDataDirectory(HostId host) const { return impl_->GetDataDirectory(host); }
fs::path LocalCluster::GetLogPath(HostId host) const {
  return impl_->GetHostDirectory(host) / "log";
}

std::vector<StampLog> LocalCluster::ListStampLogs(HostId host) const {
  std::vector<StampLog> logs;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(impl_->GetHostDirectory(host), ignored)) {
    if (path.stem() != "stamps") continue;
    logs.push_back({path});
    int64_t end_ns = 0;
    if (path.has_extension() && absl::SimpleAtoi(path.extension().string().substr(1), &end_ns)) {
      logs.back().end_time = Time(Duration(end_ns));
    }
  }
  std::ranges::sort(logs, {},
                    [](const StampLog& log) { return log.end_time.value_or(Time::max()); });
  return logs;
}

pid_t LocalCluster::GetProcessId(HostId host) const {
  const auto process = impl_->GetProcess(host);
  return process->IsRunning() ? process->GetId() : 0;
}

Result<nlohmann::json> LocalCluster::GetMetrics(HostId host) const {
  return CallDaemon(GetSocketPath(host), AdminCommand::kGetInfo);
}

Result<> LocalCluster::StartHost(HostId host) {
  return CatchFileErrors([&] { return impl_->StartDaemon(host); });
}

void LocalCluster::KillHost(HostId host) { impl_->StopDaemons({&host, 1}, SIGKILL); }
void LocalCluster::StopHost(HostId host) { impl_->StopDaemons({&host, 1}, SIGTERM); }
void LocalCluster::StopAllHosts() { impl_->StopDaemons(GetHosts(), SIGTERM); }
Result<> LocalCluster::BeginFault(const Fault& fault) { return impl_->ApplyFault(fault, true); }
Result<> LocalCluster::HealFault(const Fault& fault) { return impl_->ApplyFault(fault, false); }

Result<nlohmann::json> CallDaemon(const fs::path& socket_path, AdminCommand command,
                                  const std::string& arguments_json) {
  auto admin = AdminClient::Connect(socket_path);
  if (!admin) return tl::unexpected(admin.error());
  return admin->Execute(command, arguments_json).map([](const std::string& text) {
    return nlohmann::json::parse(text, nullptr, false);
  });
}

}  // namespace coflow
