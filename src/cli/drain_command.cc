#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "cli/admin.h"
#include "cli/description.h"
#include "cli/progress.h"
#include "cli/quantity.h"
#include "cli/rack_hosts.h"
#include "core/counters.h"

namespace coflow {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// For each request to the hosts of a rack.
constexpr Duration kRemoteTimeout = std::chrono::seconds(2);

// What would be lost if one host were removed.
struct DrainingHost {
  std::string name;
  std::optional<HostReport> report;  // Absent while the host is silent.
  bool is_joiner = false;
  bool has_started = false;
  int64_t cutoff_uptime_ns = INT64_MAX;

  Result<> ApplyReport(const HostReport& new_report) {
    if (!new_report.fencing_error.empty())
      return tl::unexpected(Error{ErrorCode::kUnavailable, new_report.fencing_error});
    if (!new_report.drain_error.empty()) {
      return MakeError(ErrorCode::kConflict, "{}. The host keeps draining until `coflow undrain`",
                       new_report.drain_error);
    }
    if (!new_report.is_draining) {
      return MakeError(ErrorCode::kConflict,
                       "host {} has stopped draining, after `coflow undrain` or a restart", name);
    }
    has_started = true;
    report = new_report;
    // Jobs may start gathers without a pause, so only those count that started before the other
    // work had ended. The daemon's stop finishes the later ones.
    if (CountDrainWork(new_report) + new_report.unanswered_calls == 0)
      cutoff_uptime_ns = std::min(cutoff_uptime_ns, new_report.uptime_ns);
    return {};
  }
  [[nodiscard]] uint64_t CountItems() const {
    if (!report) return 1;
    return CountDrainWork(*report) + report->unanswered_calls +
           (report->earliest_gather_start_ns <= cutoff_uptime_ns ? report->running_gathers : 0);
  }
  [[nodiscard]] std::string DescribeWork() const {
    if (!report) return "does not respond";
    const HostReport& work = *report;
    if (work.catching_up != 0) return "has not caught up with its witnesses";
    return fmt::format(
        "leads {} and {}, announces {}, receives {} ({}), sends {}, holds second copies of {}, is "
        "a witness of {}, runs {}{}",
        DescribeCount(work.running_lead_coflows, "coflow"),
        DescribeCount(work.running_gathers, "gather"),
        DescribeCount(work.unrecorded_outcomes, "outcome"), work.inbound_coflows,
        FormatSize(work.stored_bytes), work.sending_coflows,
        DescribeCount(work.required_copies, "flow"), DescribeCount(work.witnessed_hosts, "host"),
        DescribeCount(work.unanswered_calls, "call"),
        work.orphaned_flows == 0 ? ""
                                 : fmt::format(", keeps {} (see `coflow orphans`)",
                                               DescribeCount(work.orphaned_flows, "orphan")));
  }
  [[nodiscard]] std::string DescribeResult() const {
    if (CountItems() == 0) return name + ": drained\n";
    if (!report) return name + ": does not respond\n";
    return fmt::format("{}: still draining: {}; see `coflow top --all`{}\n", name, DescribeWork(),
                       report->unrecorded_outcomes == 0
                           ? ""
                           : "; an outcome waits for a present or moved receiver, so start that "
                             "host or list it in removed_host_ids");
  }
  [[nodiscard]] nlohmann::json ToJson() const {
    nlohmann::json json = report ? nlohmann::json(*report) : nlohmann::json::object();
    for (const char* key : {"uptime_ns", "earliest_gather_start_ns", "labels_digest",
                            "fencing_error", "drain_error"}) {
      json.erase(key);
    }
    json.update({{"host", name}, {"is_drained", CountItems() == 0}});
    return json;
  }
};

// Acts on the local host, or on every host of a rack.
class RackCommand : public DaemonCommand {
 protected:
  void AddOptions(CLI::App& app) override {
    app.add_option("--rack", rack_, "Act on every host with this rack label, not on this host")
        ->type_name("RACK");
    DaemonCommand::AddOptions(app);
  }

  Result<RackHosts> SelectHosts(AdminClient& admin, const nlohmann::json& info) const {
    if (rack_) return ListRackHosts(admin, info, *rack_);
    RackHosts hosts;
    hosts.names[info.at("host_id")] = info.at("host_name");
    return hosts;
  }

  // Fails if the rack has no hosts, or can have others than `hosts`.
  Result<> CheckSelection(HostReporter& reporter, const RackHosts& hosts) const {
    if (!rack_) return {};
    return CheckRackLabels(reporter, hosts).and_then([&]() -> Result<> {
      if (!hosts.names.empty()) return {};
      return MakeError(ErrorCode::kNotFound, "the daemon knows no host with rack {:?}", *rack_);
    });
  }

  std::optional<std::string> rack_;
};

class DrainCommand final : public RackCommand {
  void AddOptions(CLI::App& app) override {
    AddDurationOption(app, "-t,--timeout", timeout_, "How long to wait; 0 to only start draining");
    RackCommand::AddOptions(app);
    app.footer(
        "The host refuses new calls, and to lead or receive new stored coflows, until `coflow\n"
        "undrain` or a restart. It still leads gathers and sends flows. The command waits until\n"
        "running calls, gathers, coflows and Sends have ended, every flow that the host received\n"
        "is released, and other hosts have taken over its second copies and its witness role.\n"
        "The host can then be removed. The exit status is 11 if work remains at the timeout,\n"
        "and 8 at once if another host would be left without a witness, or lacks the quorum to\n"
        "replace this one. --rack includes the joiners, and gives 8 while the hosts' labels "
        "differ.\n"
        "Needs root or the daemon's user.");
  }

  Result<> ApplyReports(const std::vector<HostId>& ids, const Result<HostReports>& reports) {
    if (!reports) return tl::unexpected(reports.error());
    for (const HostId id : ids) hosts_.at(id).report.reset();
    for (const auto& [id, report] : *reports) {
      if (auto applied = hosts_.at(id).ApplyReport(report); !applied) return applied;
    }
    return {};
  }

  // Hosts can join the rack during the drain, and a joiner that stops leaves the cluster.
  Result<> UpdateHosts(AdminClient& admin, HostReporter& reporter, bool checks_labels) {
    const Result<RackHosts> selection =
        ExecuteAdmin(admin, AdminCommand::kGetInfo).and_then([&](const nlohmann::json& info) {
          return SelectHosts(admin, info);
        });
    if (!selection) return tl::unexpected(selection.error());
    std::erase_if(hosts_, [&](const auto& entry) {
      return entry.second.is_joiner && !selection->names.contains(entry.first);
    });
    AddHosts(*selection);
    return checks_labels ? CheckRackLabels(reporter, *selection) : Result<>();
  }

  void AddHosts(const RackHosts& selection) {
    for (const auto& [id, name] : selection.names) {
      hosts_[id].name = name;
      hosts_[id].is_joiner = selection.joiner_ids.contains(id);
    }
  }

  // Also starts the drain of each host that has not responded so far.
  Result<> SampleHosts(HostReporter& reporter, bool is_confirmed) {
    std::vector<HostId> started_ids;
    std::vector<HostId> new_ids;
    for (const auto& [id, host] : hosts_) (host.has_started ? started_ids : new_ids).push_back(id);
    return ApplyReports(new_ids, reporter.CollectReports(new_ids, HostAction::kDrain))
        .and_then([&] {
          return ApplyReports(started_ids,
                              is_confirmed
                                  ? reporter.CollectConfirmedReports(started_ids)
                                  : reporter.CollectReports(started_ids, HostAction::kReport));
        });
  }

  [[nodiscard]] uint64_t CountItems() const {
    uint64_t count = 0;
    for (const auto& [id, host] : hosts_) count += host.CountItems();
    return count;
  }

  [[nodiscard]] std::string DescribeProgress() const {
    const auto busiest = std::ranges::max_element(
        hosts_, {}, [](const auto& entry) { return entry.second.CountItems(); });
    return (rack_ ? busiest->second.name + " " : "") + busiest->second.DescribeWork();
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    HostReporter reporter(admin, info.at("host_id"), kRemoteTimeout);
    const Result<RackHosts> selection = SelectHosts(admin, info);
    if (auto checked = selection.and_then(
            [&](const RackHosts& hosts) { return CheckSelection(reporter, hosts); });
        !checked)
      return tl::unexpected(checked.error());
    AddHosts(*selection);
    if (auto started = SampleHosts(reporter, /*is_confirmed=*/false); !started)
      return tl::unexpected(started.error());
    const Time deadline = Clock::now() + timeout_;
    ProgressDisplay progress(output);
    uint64_t max_count = 1;
    while (true) {
      // The hosts that have taken over may have failed since, so the last sample confirms them.
      const bool is_confirmed = CountItems() == 0;
      const bool has_silent_joiner = std::ranges::any_of(
          hosts_, [](const auto& entry) { return entry.second.is_joiner && !entry.second.report; });
      if (rack_ && (is_confirmed || has_silent_joiner)) {
        if (auto updated = UpdateHosts(admin, reporter, /*checks_labels=*/is_confirmed); !updated)
          return tl::unexpected(updated.error());
      }
      if (auto sampled = SampleHosts(reporter, is_confirmed); !sampled)
        return tl::unexpected(sampled.error());
      if (CountItems() == 0 ? is_confirmed : Clock::now() >= deadline) break;
      max_count = std::max(max_count, CountItems());
      progress.Update(1 - static_cast<double>(CountItems()) / static_cast<double>(max_count),
                      DescribeProgress());
      std::this_thread::sleep_for(kPollInterval);
    }
    progress.Clear();
    const bool is_drained = CountItems() == 0;
    nlohmann::json results = nlohmann::json::array();
    std::string text;
    for (const auto& [id, host] : hosts_) {
      results.push_back(host.ToJson());
      text += host.DescribeResult();
    }
    output.PrintResult(
        rack_ ? nlohmann::json{{"rack", *rack_}, {"is_drained", is_drained}, {"hosts", results}}
              : results.front(),
        text);
    return is_drained ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

  Duration timeout_ = std::chrono::minutes(10);
  std::map<HostId, DrainingHost> hosts_;
};

class UndrainCommand final : public RackCommand {
  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    const Result<RackHosts> selection = SelectHosts(admin, info);
    if (!selection) return tl::unexpected(selection.error());
    std::vector<HostId> ids;
    for (const auto& [id, name] : selection->names) ids.push_back(id);
    HostReporter reporter(admin, info.at("host_id"), kRemoteTimeout);
    const auto reports = reporter.CollectReports(ids, HostAction::kUndrain);
    if (!reports) return tl::unexpected(reports.error());
    if (auto checked = CheckSelection(reporter, *selection); !checked)
      return tl::unexpected(checked.error());
    nlohmann::json results = nlohmann::json::array();
    std::string text;
    std::vector<std::string> silent_hosts;
    for (const auto& [id, name] : selection->names) {
      if (!reports->contains(id)) silent_hosts.push_back(name);
      results.push_back({{"host", name}, {"is_draining", false}});
      text += name + ": serving\n";
    }
    if (!silent_hosts.empty()) {
      return MakeError(
          ErrorCode::kUnavailable,
          "no response from {}, which may still drain; the other hosts of the rack serve",
          AbbreviateNames(silent_hosts));
    }
    output.PrintResult(
        rack_ ? nlohmann::json{{"rack", *rack_}, {"hosts", results}} : results.front(), text);
    return ExitCode::kSuccess;
  }
};

const CommandRegistrar<DrainCommand> kDrain(
    "drain", CommandGroup::kAdministration,
    "Refuse new calls and coflows, and wait until the host holds none");
const CommandRegistrar<UndrainCommand> kUndrain("undrain", CommandGroup::kAdministration,
                                                "Accept new coflows again");

}  // namespace
}  // namespace coflow
