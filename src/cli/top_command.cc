#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "base/spec.h"
#include "cli/admin.h"
#include "cli/description.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

constexpr const char* kClearScreen = "\x1b[H\x1b[J";
constexpr size_t kHeaderLineCount = 7;

// Per second, between two results of kGetInfo; since the daemon's start without `previous`.
double ComputeRate(const nlohmann::json& info, const nlohmann::json& previous,
                   const char* pointer) {
  const auto get_change = [&](const char* key) {
    const nlohmann::json::json_pointer path(key);
    return info.at(path).get<double>() - (previous.is_null() ? 0 : previous.at(path).get<double>());
  };
  return get_change(pointer) * 1e9 / std::max(get_change("/uptime_ns"), 1.0);
}

std::string DescribeRates(const nlohmann::json& info, const nlohmann::json& previous) {
  const auto get_rate = [&](const char* pointer) { return ComputeRate(info, previous, pointer); };
  return fmt::format(
      "{}{}: in {:.1f} Mbps, out {:.1f} Mbps, link {} Mbps, CPU {:.0f}%{}\n"
      "coflows/s as lead: {:.1f} opened, {:.1f} complete, {:.1f} demoted, {:.1f} missed\n"
      "gathers/s: {:.1f} started, {:.1f} complete, {:.1f} demoted, {:.1f} missed\n",
      info.at("host_name").get<std::string>(),
      info.at("is_draining").get<bool>() ? " (draining)" : "",
      get_rate("/link/link_bytes_received") * 8e-6, get_rate("/link/link_bytes_sent") * 8e-6,
      info.at("link_mbps").get<double>(), get_rate("/process/cpu_ns") * 1e-7,
      previous.is_null() ? " (means since the start)" : "", get_rate("/node/coflows_opened"),
      get_rate("/node/coflows_completed"), get_rate("/node/coflows_demoted"),
      get_rate("/node/coflows_missed"), get_rate("/node/gathers_started"),
      get_rate("/node/gathers_completed"), get_rate("/node/gathers_demoted"),
      get_rate("/node/gathers_missed"));
}

std::vector<std::string> BuildRow(const CoflowReport& report, const HostNames& hosts) {
  const auto describe_bytes = [](uint32_t flow_count, uint64_t done, uint64_t total) {
    return flow_count == 0 ? "-" : FormatSize(done) + " of " + FormatSize(total);
  };
  const auto remaining = GetRemainingTime(report.update);
  return {std::to_string(report.spec.id),
          report.outcome_unknown ? "outcome unknown" : DescribeStatus(report.update),
          hosts.GetName(report.spec.lead),
          std::to_string(report.spec.weight),
          remaining ? FormatDuration(*remaining) : "-",
          report.inbound_flow_count == 0
              ? "-"
              : fmt::format("{}/{}", report.verified_flow_count, report.inbound_flow_count),
          describe_bytes(report.inbound_flow_count, report.received_bytes, report.announced_bytes),
          describe_bytes(report.outbound_flow_count, report.sent_bytes, report.outbound_bytes)};
}

class TopCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    app.add_flag("-a,--all", shows_finished_, "Include finished coflows");
    AddDurationOption(app, "-i,--interval", interval_, "Time between samples");
    app.add_option("-n,--count", sample_count_,
                   "Samples to print; 0 for no limit (default: 0 on a terminal, otherwise 1)");
    DaemonCommand::AddOptions(app);
    app.footer("Lists the caller's coflows (root: everyone's), running ones first, by deadline.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& /*info*/,
                               const Output& output) override {
    if (interval_ < std::chrono::milliseconds(10)) {
      return MakeError(ErrorCode::kInvalidArgument, "--interval must be at least 10ms, got {}",
                       FormatDuration(interval_, ""));
    }
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    const bool is_live = isatty(STDOUT_FILENO) == 1 && !output.IsJson() && sample_count_ != 1;
    const uint32_t sample_count = sample_count_.value_or(is_live ? 0 : 1);
    nlohmann::json previous;
    for (uint32_t index = 0; sample_count == 0 || index < sample_count; ++index) {
      if (index > 0) std::this_thread::sleep_for(interval_);
      const auto info = ExecuteAdmin(admin, AdminCommand::kGetInfo);
      if (!info) return tl::unexpected(info.error());
      auto reports = connection->client->FindCoflows({.is_running_only = !shows_finished_});
      if (!reports) return tl::unexpected(reports.error());
      PrintSample(*info, previous, *reports, connection->hosts, is_live, output);
      previous = *info;
    }
    return ExitCode::kSuccess;
  }

  void PrintSample(const nlohmann::json& info, const nlohmann::json& previous,
                   std::vector<CoflowReport>& reports, const HostNames& hosts, bool is_live,
                   const Output& output) const {
    const size_t running_count = std::ranges::count_if(reports, IsRunning);
    const std::string finished_text =
        shows_finished_ ? fmt::format(", {} finished", reports.size() - running_count) : "";
    std::ranges::sort(reports, {}, [](const CoflowReport& report) {
      return std::tuple(!IsRunning(report), report.update.deadline.value_or(Time::max()),
                        report.spec.id);
    });
    if (!shows_finished_) reports.resize(running_count);
    winsize size{};
    if (is_live && ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > kHeaderLineCount) {
      reports.resize(std::min(reports.size(), size.ws_row - kHeaderLineCount));
    }
    nlohmann::json items = nlohmann::json::array();
    std::vector<std::vector<std::string>> rows{
        {"ID", "STATUS", "LEAD", "WEIGHT", "DEADLINE IN", "FLOWS IN", "RECEIVED", "SENT"}};
    for (const CoflowReport& report : reports) {
      if (output.IsJson()) {
        items.push_back(ToJson(report, hosts));
      } else {
        rows.push_back(BuildRow(report, hosts));
      }
    }
    output.PrintResult({{"host", info.at("host_name")}, {"coflows", std::move(items)}},
                       fmt::format("{}{}stored coflows here: {} running{}\n\n{}",
                                   is_live ? kClearScreen : "", DescribeRates(info, previous),
                                   running_count, finished_text, FormatTable(rows)));
  }

  bool shows_finished_ = false;
  Duration interval_ = std::chrono::seconds(1);
  std::optional<uint32_t> sample_count_;
};

const CommandRegistrar<TopCommand> kTop("top", CommandGroup::kInspection,
                                        "Show this host's rates and coflows, continuously");

}  // namespace
}  // namespace coflow
