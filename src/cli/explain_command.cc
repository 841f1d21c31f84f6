#include "base/error.h"
#include "cli/admin.h"
#include "cli/description.h"
#include "cli/explanation.h"
#include "cli/host_records.h"

namespace coflow {
namespace {

// Combines the daemon's two sources: its reports of the stored coflows that it still holds, and its
// history of the gathers and stored coflows that it has ended as their lead.
class CoflowFinder {
 public:
  CoflowFinder(AdminClient& admin, const Connection& connection, bool is_catching_up)
      : admin_(admin), connection_(connection), is_catching_up_(is_catching_up) {}

  Result<std::vector<nlohmann::json>> ListOutcomes(const nlohmann::json& filter) {
    return ExecuteAdmin(admin_, AdminCommand::kListOutcomes, filter)
        .map([this](const nlohmann::json& result) {
          auto outcomes = result.at("outcomes").get<std::vector<nlohmann::json>>();
          for (nlohmann::json& outcome : outcomes) ResolveHosts(outcome);
          return outcomes;
        });
  }

  // `text` is a spec or an id. Gathers may share an id; the latest miss among them is chosen.
  Result<nlohmann::json> FindCoflow(const std::string& text, const std::string& service) {
    // A search for a stored coflow waits until the host has caught up, which gathers do not need.
    if (const auto id = ParseUnsigned("COFLOW", text);
        id && (is_catching_up_ || !service.empty())) {
      const auto outcomes = ListOutcomes({{"id", *id}, {"service", service}});
      if (outcomes && !outcomes->empty() && !outcomes->front().at("service").is_null())
        return outcomes->front();
    }
    const Result<CoflowSpec> spec = connection_.ResolveCoflow(text);
    const Result<CoflowReport> report =
        spec.and_then([this](const CoflowSpec& value) { return connection_.FindReport(value); });
    const Result<CoflowId> id = spec ? spec->id : ParseUnsigned("COFLOW", text);
    if (!id || (!report && report.error().code != ErrorCode::kNotFound))
      return tl::unexpected(report.error());
    const bool is_stored = spec && service.empty();
    auto outcomes =
        ListOutcomes({{"id", *id}, {"rank", is_stored ? spec->rank : 0}, {"service", service}});
    if (!outcomes) return tl::unexpected(outcomes.error());
    if (is_stored) {
      // A daemon of 0.5.0 ignores "rank", so every key that both sources have must agree as well.
      nlohmann::json coflow =
          report ? ToJson(*report, connection_.hosts) : ToJson(*spec, connection_.hosts);
      coflow["service"] = nullptr;
      const auto outcome = std::ranges::find_if(*outcomes, [&](const nlohmann::json& other) {
        return std::ranges::all_of(
            std::array{"service", "lead", "owner_uid", "timeout_ms", "flow_count", "status"},
            [&](const char* key) { return !coflow.contains(key) || coflow[key] == other[key]; });
      });
      if (outcome != outcomes->end()) coflow.update(*outcome);
      if (report || outcome != outcomes->end()) return coflow;
    } else if (!outcomes->empty()) {
      return outcomes->front();
    }
    if (!report) return tl::unexpected(report.error());
    return MakeError(ErrorCode::kNotFound, "no gather of service {:?} has id {}", service, *id);
  }

 private:
  void ResolveHosts(nlohmann::json& outcome) const {
    const std::string lead = connection_.hosts.GetName(connection_.client->GetHostId());
    const auto resolve = [this](nlohmann::json& host, const nlohmann::json& unknown) {
      host = host == kUnknownHost ? unknown : nlohmann::json(connection_.hosts.GetName(host));
    };
    outcome.update({{"lead", lead}, {"is_lead", true}});
    if (!outcome["demotion_cause"].is_null()) resolve(outcome["demotion_cause"]["host"], lead);
    for (const char* key : {"typical_reply", "last_reply"}) {
      if (!outcome[key].is_null()) resolve(outcome[key]["sender"], nullptr);
    }
    for (nlohmann::json& flow : outcome["slow_flows"]) {
      resolve(flow["sender"], nullptr);
      resolve(flow["receiver"], lead);
      for (nlohmann::json& replica : flow["other_replicas"]) resolve(replica["host"], nullptr);
    }
  }

  AdminClient& admin_;
  const Connection& connection_;
  const bool is_catching_up_;
};

class ExplainCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    AddCoflowArgument(app, coflow_);
    app.add_option("--service", service_, "Consider only the gathers of this service");
    DaemonCommand::AddOptions(app);
    app.footer(
        "Run it on the lead: the host that started the gather or opened the stored coflow. "
        "Without\n"
        "COFLOW, it lists the caller's latest misses there (root: everyone's).");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    for (const auto& [id, record] : GetKnownHostRecords(admin))
      connection->hosts.AddHost({id, record.at("name")});
    CoflowFinder finder(admin, *connection, info.at("node").value("catching_up", 0) != 0);
    if (coflow_.empty()) {
      return finder.ListOutcomes({{"service", service_}}).map([&](const auto& outcomes) {
        output.PrintResult({{"misses", nlohmann::json(outcomes)}},
                           outcomes.empty() ? "no recent miss" : SummarizeOutcomes(outcomes));
        return ExitCode::kSuccess;
      });
    }
    return finder.FindCoflow(coflow_, service_).map([&](const nlohmann::json& coflow) {
      std::vector<nlohmann::json> competitors;
      nlohmann::json cause = coflow["demotion_cause"];
      for (const nlohmann::json& id : cause["competitors"]) {
        if (auto competitor = finder.FindCoflow(id.dump(), "")) competitors.push_back(*competitor);
      }
      std::string text = ExplainCoflow(coflow, competitors);
      if (info.at("node").at("ingress_bottleneck").get<Bottleneck>() != Bottleneck::kLink) {
        text += fmt::format("\nThis host can now receive {}.\n",
                            DescribeCapacity(info, PortSide::kIngress));
      }
      output.PrintResult(coflow, text);
      return ExitCode::kSuccess;
    });
  }

  std::string coflow_;
  std::string service_;
};

const CommandRegistrar<ExplainCommand> kExplain(
    "explain", CommandGroup::kInspection,
    "Show why a gather or a stored coflow was slow, demoted or missed");

}  // namespace
}  // namespace coflow
