#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "cli/command.h"
#include "cli/interrupt.h"
#include "cluster/cluster_files.h"
#include "cluster/cluster_flags.h"

namespace coflow {
namespace {

void AddDirectoryOption(CLI::App& app, std::string& directory) {
  directory = fmt::format("/tmp/coflow-cluster-{}", geteuid());
  app.add_option("--directory", directory, "Directory of the cluster's files")
      ->envname("COFLOW_CLUSTER_DIRECTORY")
      ->capture_default_str();
}

void AddSizeOptions(CLI::App& app, LocalClusterOptions& options) {
  app.add_option("--hosts", options.host_count, "Number of hosts")->capture_default_str();
  app.add_option("--racks", options.rack_count,
                 "Label consecutive hosts with this many racks; default: no labels");
  app.add_option("--zones", options.zone_count,
                 "Label consecutive racks with this many zones; default: no labels");
  app.add_option("--link-mbps", options.link_mbps, "Link rate of each host")->capture_default_str();
  AddLinkFlags(app, options);
}

std::string DescribeLinks(const LocalClusterOptions& options) {
  if (!options.shape_links) {
    return fmt::format("The links are not shaped, but each node paces at {} Mbps; see --link-mbps",
                       options.link_mbps);
  }
  return fmt::format("Each host's link is shaped to {} Mbps; see --link-mbps and --no-shaping",
                     options.link_mbps);
}

class UpCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    AddDirectoryOption(app, directory_);
    AddSizeOptions(app, options_);
  }

  Result<ExitCode> Run(const Output& output) override {
    options_.directory = directory_;
    options_.detach = true;
    const auto started = LocalCluster::Start(options_);
    if (!started) return tl::unexpected(started.error());
    const LocalCluster& cluster = **started;
    nlohmann::json hosts = nlohmann::json::array();
    for (const HostId host : cluster.GetHosts()) {
      hosts.push_back({{"id", host},
                       {"name", cluster.GetHostName(host)},
                       {"socket", cluster.GetSocketPath(host)},
                       {"pid", cluster.GetProcessId(host)}});
    }
    output.PrintResult(
        {{"directory", cluster.GetDirectory()},
         {"cluster_file", cluster.GetClusterFile()},
         {"is_shaped", options_.shape_links},
         {"link_mbps", options_.link_mbps},
         {"hosts", hosts}},
        fmt::format("Started {} daemons from {}\n{}\nTo use host0: export COFLOW_SOCKET={}",
                    hosts.size(), cluster.GetClusterFile().string(), DescribeLinks(options_),
                    cluster.GetSocketPath(0).string()));
    return ExitCode::kSuccess;
  }

 private:
  std::string directory_;
  LocalClusterOptions options_;
};

class DownCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    AddDirectoryOption(app, directory_);
    app.add_flag("--remove", removes_files_, "Also delete the key, the logs and the stored flows");
  }

  Result<ExitCode> Run(const Output& output) override {
    const auto attached = LocalCluster::Attach(directory_);
    if (!attached) return tl::unexpected(attached.error());
    LocalCluster& cluster = **attached;
    const auto running_count = std::ranges::count_if(
        cluster.GetHosts(), [&](HostId host) { return cluster.GetProcessId(host) != 0; });
    removes_files_ ? cluster.RemoveFiles() : cluster.StopAllHosts();
    output.PrintResult({{"stopped", running_count}},
                       fmt::format("Stopped {} daemons", running_count));
    return ExitCode::kSuccess;
  }

 private:
  std::string directory_;
  bool removes_files_ = false;
};

class FaultCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    AddDirectoryOption(app, directory_);
    app.add_option("kind", kind_,
                   "kill, pause, empty-disk, old-disk, partition, partition-outbound,\n"
                   "partition-inbound, loss, duplication, reordering, corruption, slow-disk or "
                   "full-disk")
        ->required();
    app.add_option("hosts", hosts_, "Host ids, such as 0,4-7")->required();
    app.add_option("--intensity", intensity_,
                   "Share of the datagrams, or for slow-disk the seconds added to a sync")
        ->capture_default_str()
        ->check(CLI::Range(0.0, 60.0));
    auto* duration =
        AddDurationOption(app, "--duration", duration_, "Heal after this time; default: never");
    app.add_flag("--heal", heals_only_, "Heal a fault that began earlier")->excludes(duration);
  }

  Result<ExitCode> Run(const Output& output) override {
    const auto kind = ParseFaultKind(kind_);
    if (!kind) return tl::unexpected(kind.error());
    const auto hosts = ParseHostList(hosts_);
    if (!hosts) return tl::unexpected(hosts.error());
    const auto cluster = LocalCluster::Attach(directory_);
    if (!cluster) return tl::unexpected(cluster.error());
    const Fault fault{.kind = *kind, .hosts = *hosts, .intensity = intensity_};
    const bool heals = heals_only_ || duration_ > Duration::zero();
    const std::atomic<bool>& is_interrupted = CatchInterrupts();
    Result<> result = heals_only_ ? Result<>() : (*cluster)->BeginFault(fault);
    for (const Time end = Clock::now() + duration_;
         result && !is_interrupted && Clock::now() < end;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    if (result && heals) result = (*cluster)->HealFault(fault);
    if (!result) return tl::unexpected(result.error());
    output.PrintResult({{"fault", kind_}, {"hosts", *hosts}, {"healed", heals}},
                       fmt::format("{} {} on hosts {}", heals ? "Healed" : "Began", kind_, hosts_));
    return ExitCode::kSuccess;
  }

 private:
  std::string directory_;
  std::string kind_;
  std::string hosts_;
  double intensity_ = 0.1;
  Duration duration_{};
  bool heals_only_ = false;
};

class GenerateCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    options_.base_port = 7700;
    app.add_option("--directory", directory_, "Where to write the files")->required();
    app.add_option("--machines", machines_, "Names or IPv4 addresses, separated by commas")
        ->required()
        ->delimiter(',');
    AddSizeOptions(app, options_);
  }

  Result<ExitCode> Run(const Output& output) override {
    const auto config = BuildTestConfig(options_, machines_);
    if (!config) return tl::unexpected(config.error());
    if (std::filesystem::exists(directory_ + "/cluster.toml")) {
      return MakeError(ErrorCode::kConflict, "{}/cluster.toml exists", directory_);
    }
    const auto path = CreatePrivateDirectory(directory_).and_then([&] {
      return WriteClusterFiles(*config, directory_);
    });
    if (!path) return tl::unexpected(path.error());
    output.PrintResult({{"cluster_file", *path}}, "Wrote " + path->string() + " and its key");
    return ExitCode::kSuccess;
  }

 private:
  std::string directory_;
  std::vector<std::string> machines_;
  LocalClusterOptions options_;
};

const CommandRegistrar<void> kCluster("cluster", CommandGroup::kTesting,
                                      "Run a test cluster on this machine");
const CommandRegistrar<UpCommand> kUp("cluster up", CommandGroup::kTesting,
                                      "Start daemons in the background");
const CommandRegistrar<DownCommand> kDown("cluster down", CommandGroup::kTesting,
                                          "Stop the daemons");
const CommandRegistrar<FaultCommand> kFault("cluster fault", CommandGroup::kTesting,
                                            "Inject or heal a fault");
const CommandRegistrar<GenerateCommand> kGenerate(
    "cluster generate", CommandGroup::kTesting,
    "Write a key and a cluster file for `bench` on several machines");

}  // namespace
}  // namespace coflow
