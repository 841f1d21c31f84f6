#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "cli/admin.h"
#include "cli/description.h"
#include "cli/progress.h"
#include "cli/quantity.h"
#include "core/counters.h"

namespace coflow {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

// What would be lost if the host were removed. It covers every user's coflows.
struct HeldWork {
  uint64_t running_lead_coflows = 0;
  uint64_t unrecorded_outcomes = 0;
  uint64_t inbound_coflows = 0;
  uint64_t outbound_coflows = 0;
  uint64_t sending_coflows = 0;
  uint64_t required_copies = 0;
  uint64_t stored_bytes = 0;
  uint64_t witnessed_hosts = 0;
  uint64_t catching_up = 0;  // Until then, the host does not know what it holds.
  uint64_t running_gathers = 0;
  uint64_t orphaned_flows = 0;  // Included in the coflows and the copies.
  uint64_t unanswered_calls = 0;
  bool awaits_gathers = true;

  [[nodiscard]] uint64_t CountNonGatherItems() const {
    return CountDrainWork(*this) + unanswered_calls;
  }
  [[nodiscard]] uint64_t CountItems() const {
    return CountNonGatherItems() + (awaits_gathers ? running_gathers : 0);
  }
  [[nodiscard]] std::string Describe() const {
    if (catching_up != 0) return "has not caught up with its witnesses";
    return fmt::format(
        "leads {} and {}, announces {}, receives {} ({}), sends {}, holds second copies of {}, is "
        "a "
        "witness of {}, runs {}{}",
        DescribeCount(running_lead_coflows, "coflow"), DescribeCount(running_gathers, "gather"),
        DescribeCount(unrecorded_outcomes, "outcome"), inbound_coflows, FormatSize(stored_bytes),
        sending_coflows, DescribeCount(required_copies, "flow"),
        DescribeCount(witnessed_hosts, "host"), DescribeCount(unanswered_calls, "call"),
        orphaned_flows == 0 ? ""
                            : fmt::format(", keeps {} (see `coflow orphans`)",
                                          DescribeCount(orphaned_flows, "orphan")));
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeldWork, running_lead_coflows, unrecorded_outcomes,
                                                inbound_coflows, outbound_coflows, sending_coflows,
                                                required_copies, stored_bytes, witnessed_hosts,
                                                catching_up, running_gathers, orphaned_flows)

class DrainCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    AddDurationOption(app, "-t,--timeout", timeout_, "How long to wait; 0 to only start draining");
    DaemonCommand::AddOptions(app);
    app.footer(
        "The host refuses new calls, and to lead or receive new stored coflows, until `coflow\n"
        "undrain` or a restart. It still leads gathers and sends flows. The command waits until\n"
        "running calls, gathers, coflows and Sends have ended, every flow that the host received\n"
        "is released, and other hosts have taken over its second copies and its witness role.\n"
        "The host can then be removed. The exit status is 11 if work remains at the timeout,\n"
        "and 8 at once if another host would be left without a witness.\n"
        "Needs root or the daemon's user.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    if (const auto started = ExecuteAdmin(admin, AdminCommand::kDrain); !started) {
      return tl::unexpected(started.error());
    }
    const Time deadline = Clock::now() + timeout_;
    ProgressDisplay progress(output);
    uint64_t max_count = 0;
    HeldWork work;
    int64_t cutoff_uptime_ns = INT64_MAX;
    while (true) {
      // The hosts that have taken over may have failed since, so the last sample confirms them.
      const bool is_confirmed = work.CountItems() == 0;
      const auto sample =
          is_confirmed ? GetConfirmedInfo(admin) : ExecuteAdmin(admin, AdminCommand::kGetInfo);
      if (!sample) return tl::unexpected(sample.error());
      if (sample->contains("fencing_error"))
        return tl::unexpected(Error{ErrorCode::kUnavailable, sample->at("fencing_error")});
      if (sample->contains("drain_error")) {
        return MakeError(ErrorCode::kConflict, "{}. The host keeps draining until `coflow undrain`",
                         sample->at("drain_error").get<std::string>());
      }
      work = sample->at("node").get<HeldWork>();
      for (const nlohmann::json& service : sample->at("services")) {
        work.unanswered_calls += service.at("running_calls").get<uint64_t>() +
                                 service.at("queued_calls").get<uint64_t>();
      }
      // Jobs may start gathers without a pause, so only those count that started before the other
      // work had ended. The daemon's stop finishes the later ones.
      if (work.CountNonGatherItems() == 0)
        cutoff_uptime_ns = std::min(cutoff_uptime_ns, sample->at("uptime_ns").get<int64_t>());
      work.awaits_gathers =
          sample->value("earliest_gather_start_ns", INT64_MAX) <= cutoff_uptime_ns;
      if (work.CountItems() == 0 ? is_confirmed : Clock::now() >= deadline) break;
      max_count = std::max(max_count, work.CountItems());
      progress.Update(1 - static_cast<double>(work.CountItems()) / static_cast<double>(max_count),
                      work.Describe());
      std::this_thread::sleep_for(kPollInterval);
    }
    progress.Clear();
    const bool is_drained = work.CountItems() == 0;
    const std::string host = info.at("host_name");
    const std::string_view remedy =
        work.unrecorded_outcomes == 0
            ? ""
            : "; an outcome waits for a present or moved receiver, so start that host or list it "
              "in removed_host_ids";
    nlohmann::json json = work;
    json.update(
        {{"host", host}, {"is_drained", is_drained}, {"unanswered_calls", work.unanswered_calls}});
    output.PrintResult(json, is_drained
                                 ? host + ": drained"
                                 : fmt::format("{}: still draining: {}; see `coflow top --all`{}",
                                               host, work.Describe(), remedy));
    return is_drained ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

  Duration timeout_ = std::chrono::minutes(10);
};

class UndrainCommand final : public DaemonCommand {
  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    return ExecuteAdmin(admin, AdminCommand::kUndrain).map([&](const nlohmann::json& /*result*/) {
      const std::string host = info.at("host_name");
      output.PrintResult({{"host", host}, {"is_draining", false}}, host + ": serving");
      return ExitCode::kSuccess;
    });
  }
};

const CommandRegistrar<DrainCommand> kDrain(
    "drain", CommandGroup::kAdministration,
    "Refuse new calls and coflows, and wait until the host holds none");
const CommandRegistrar<UndrainCommand> kUndrain("undrain", CommandGroup::kAdministration,
                                                "Accept new coflows again");

}  // namespace
}  // namespace coflow
