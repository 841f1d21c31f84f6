#include <sys/stat.h>

#include "base/command_line.h"
#include "base/descriptor_limit.h"
#include "coflow/client.h"
#include "daemon/heap.h"
#include "daemon/main_loop.h"
#include "runtime/log.h"

namespace {

constexpr int kUsageExitCode = 2;

int RunDaemon(int argc, char** argv) {
  coflow::RuntimeOptions options;
  std::string log_level = "info";
  uint32_t drain_timeout_ms = coflow::kDefaultDrainTimeout / std::chrono::milliseconds(1);
  CLI::App app("The coflow daemon; each host runs one.", "coflowd");
  app.set_version_flag("--version", "coflowd " COFLOWD_VERSION);
  app.add_option("--cluster", options.cluster_file, "The cluster file")
      ->required()
      ->type_name("FILE");
  app.add_option("--host", options.host, "This host's name or id in the cluster file")
      ->required()
      ->type_name("NAME");
  app.add_option("--data-directory", options.data_directory, "Overrides data_directory")
      ->type_name("DIR");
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
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }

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
