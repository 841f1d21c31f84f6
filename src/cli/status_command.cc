#include <fmt/format.h>

#include "cli/admin.h"
#include "cli/description.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

std::string DescribeDaemon(const nlohmann::json& info) {
  const nlohmann::json& node = info.at("node");
  const auto get_count = [&](const char* name) { return node.at(name).get<uint64_t>(); };
  std::string state = info.at("is_draining").get<bool>() ? "draining" : "serving";
  if (!info.at("write_error").is_null()) {
    state += "; cannot write: " + info.at("write_error").get<std::string>();
  }
  const std::string problem =
      info.value("fencing_error", info.value("/history/message"_json_pointer, ""));
  if (!problem.empty()) state += "; " + problem;
  return FormatTable(
      {{"host", fmt::format("{} (id {}), {}", info.at("host_name").get<std::string>(),
                            info.at("host_id").get<int>(), state)},
       {"daemon", fmt::format("coflowd {}, pid {}, up {}", info.at("version").get<std::string>(),
                              info.at("pid").get<int>(),
                              FormatDuration(Duration(info.at("uptime_ns").get<int64_t>())))},
       {"cluster", fmt::format("{}, {} not answering", DescribeCount(info.at("host_count"), "host"),
                               get_count("unreachable_peers"))},
       {"link", fmt::format("{} Mbps{}, mtu {}", info.at("link_mbps").get<double>(),
                            info.at("is_shaped").get<bool>() ? " (shaped)" : "",
                            info.at("mtu").get<int>())},
       {"ingress", DescribeCapacity(info, PortSide::kIngress)},
       {"egress", DescribeCapacity(info, PortSide::kEgress)},
       {"storage", fmt::format("{} unreleased in {}", FormatSize(get_count("stored_bytes")),
                               info.at("data_directory").get<std::string>())},
       {"gathers", fmt::format("{} started, {} complete, {} missed, {} demoted",
                               get_count("gathers_started"), get_count("gathers_completed"),
                               get_count("gathers_missed"), get_count("gathers_demoted"))},
       {"as lead", fmt::format("{} opened, {} complete, {} missed, {} demoted",
                               get_count("coflows_opened"), get_count("coflows_completed"),
                               get_count("coflows_missed"), get_count("coflows_demoted"))}});
}

std::string DescribeServices(const nlohmann::json& services) {
  if (services.empty()) return "";
  std::vector<std::vector<std::string>> rows{{"SERVICE", "UID", "PROCESSES", "WORKERS", "RUNNING",
                                              "QUEUED", "QUEUE TIME", "HANDLER TIME"}};
  for (const nlohmann::json& service : services) {
    std::vector<std::string>& row = rows.emplace_back();
    row.push_back(fmt::format("{:?}", service.at("name").get<std::string>()));
    if (const std::string version = service.value("version", ""); !version.empty())
      row.back() += fmt::format(" {:?}", version);
    for (const char* name :
         {"owner_uid", "processes", "workers", "running_calls", "queued_calls"}) {
      row.push_back(service.at(name).dump());
    }
    for (const char* name : {"mean_queue_time_ns", "mean_handler_time_ns"}) {
      row.push_back(FormatDuration(Duration(service.at(name).get<int64_t>())));
    }
  }
  return "\n" + FormatTable(rows);
}

class StatusCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    CLI::Option* coflow = AddCoflowArgument(app, coflow_);
    app.add_flag("-w,--wait", waits_, "Wait for the final status")->needs(coflow);
    DaemonCommand::AddOptions(app);
    app.footer(
        "Without COFLOW, describes the daemon and its services.\n"
        "The exit status is 3 for a missed coflow.");
    coflow_option_ = coflow;
  }

  Result<ExitCode> RunOnDaemon(AdminClient& /*admin*/, const nlohmann::json& info,
                               const Output& output) override {
    if (coflow_option_->count() == 0) {
      output.PrintResult(info, DescribeDaemon(info) + DescribeServices(info.at("services")));
      return ExitCode::kSuccess;
    }
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    const Result<CoflowSpec> spec = connection->ResolveCoflow(coflow_);
    if (!spec) return tl::unexpected(spec.error());
    Client& client = *connection->client;
    return (waits_ ? client.Wait(*spec) : client.GetStatus(*spec))
        .map([&](const StatusUpdate& update) {
          return PrintStatus(output, *spec, update, connection->hosts);
        });
  }

  std::string coflow_;
  CLI::Option* coflow_option_ = nullptr;
  bool waits_ = false;
};

const CommandRegistrar<StatusCommand> kStatus("status", CommandGroup::kInspection,
                                              "Print the status of a coflow, or of the daemon");

}  // namespace
}  // namespace coflow
