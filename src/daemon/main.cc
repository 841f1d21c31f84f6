#include <sys/stat.h>

#include "base/command_line.h"
#include "base/descriptor_limit.h"
#include "coflow/client.h"
#include "daemon/heap.h"
#include "daemon/main_loop.h"
#include "runtime/log.h"

namespace {

constexpr int kUsageExitCode = 2;

// Returns --join.
CLI::Option* AddJoinOptions(CLI::App& app, coflow::JoinOptions& join) {
  constexpr const char* kGroup = "Joining without a cluster file, to run only gathers";
  CLI::Option* join_option =
      app.add_option("--join", join.seeds,
                     "A running node, or several with commas; if only this one's own address "
                     "responds, it starts a new cluster")
          ->type_name("HOST:PORT")
          ->group(kGroup);
  const auto add_option = [&](const char* name, auto& value, const char* type, const char* help) {
    app.add_option(name, value, help)->type_name(type)->group(kGroup)->needs(join_option);
  };
  add_option("--key-file", join.key_file, "FILE", "Default: /etc/coflow/cluster.key");
  add_option("--rack", join.rack, "LABEL", "This host's rack");
  add_option("--zone", join.zone, "LABEL", "This host's zone");
  add_option("--bind-address", join.bind_address, "IP[:PORT]",
             "Default: all addresses, and the seed's port. Port 0 is any free one");
  add_option("--address", join.address, "HOST:PORT",
             "Where the other hosts reach this one. Default: the address that the seed sees");
  add_option("--link-mbps", join.link_mbps, "RATE", "Default: the cluster's");
  add_option("--metrics-address", join.metrics_address, "HOST:PORT", "Serves Prometheus metrics");
  return join_option;
}

int RunDaemon(int argc, char** argv) {
  coflow::RuntimeOptions options;
  std::string log_level = "info";
  uint32_t drain_timeout_ms = coflow::kDefaultDrainTimeout / std::chrono::milliseconds(1);
  CLI::App app("The coflow daemon; each host runs one.", "coflowd");
  app.set_version_flag("--version", "coflowd " COFLOWD_VERSION);
  CLI::Option* cluster_option =
      app.add_option("--cluster", options.cluster_file, "The cluster file")->type_name("FILE");
  CLI::Option* host_option =
      app.add_option("--host", options.host,
                     "This host's name or id in the cluster file; with --join, the name to publish")
          ->type_name("NAME");
  cluster_option->needs(host_option);
  CLI::Option* directory_option =
      app.add_option("--data-directory", options.data_directory, "Overrides data_directory")
          ->type_name("DIR");
  coflow::JoinOptions join;
  CLI::Option* join_option = AddJoinOptions(app, join)->excludes(cluster_option, directory_option);
  app.add_option("--socket", options.socket_path, "Overrides socket_path")->type_name("PATH");
  app.add_option("--stamp-log", options.stamp_log,
                 "For fault tests: log the switch queue in which each coflow's payload is sent")
      ->type_name("FILE");
  app.add_option("--drain-timeout-ms", drain_timeout_ms,
                 "How long a stop waits for running calls and gathers")
      ->capture_default_str();
  app.add_option("--log-level", log_level, "The least severe level that is logged")
      ->check(CLI::IsMember({"info", "warning", "error"}))
      ->capture_default_str();
  app.footer(
      "SIGHUP reloads hosts, addresses and keys. SIGTERM and SIGINT finish the running calls and\n"
      "gathers, sync the log and exit; a second signal skips the current step.\n"
      "The exit status is 0 after a clean stop, 1 after an error and 2 for bad arguments.");
  try {
    coflow::ParseCommandLine(app, argc, argv);
    if (cluster_option->empty() && join_option->empty())
      throw CLI::RequiredError("--cluster or --join");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }

  join.name = options.host;
  if (!join_option->empty()) options.join = std::move(join);
  umask(022);  // Other users must reach the socket; private files have explicit modes.
  coflow::ConfigureLog(spdlog::level::from_str(log_level));
  // The daemon unlocks its data directory and closes its sockets before the last line is logged.
  const auto result =
      coflow::RunMainLoop(std::move(options), std::chrono::milliseconds(drain_timeout_ms));
  if (result) {
    coflow::LogEvent(spdlog::level::info, "stopped", "the log is durable");
    return EXIT_SUCCESS;
  }
  coflow::LogEvent(spdlog::level::err, "failed", result.error().message);
  return EXIT_FAILURE;
}

}  // namespace

int main(int argc, char** argv) {
  coflow::ReserveDescriptorTable(coflow::RaiseDescriptorLimit());
  std::atexit(coflow::FlushLog);
  try {
    coflow::ConfigureHeap();
    return RunDaemon(argc, argv);
  } catch (const std::exception& error) {  // No memory, or no thread.
    coflow::LogEvent(spdlog::level::err, "failed", error.what());
    return EXIT_FAILURE;
  }
}
