#include "cli/open_options.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <random>

#include "base/error.h"
#include "cli/description.h"

namespace coflow {
namespace {

Result<> AppendFlows(const std::string& item, const HostNames& hosts,
                     std::vector<ExpectedFlow>& flows) {
  std::vector<std::string> fields = absl::StrSplit(item, ':');
  if (fields.size() > 3) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--flow must be IDS[:RECEIVER[:SENDER]], got {:?}", item);
  }
  fields.resize(3);
  const auto ids = ParseFlowIds("--flow", {fields[0]});
  if (!ids) return tl::unexpected(ids.error());
  const Result<HostId> receiver = hosts.Resolve(fields[1]);
  if (!receiver) return tl::unexpected(receiver.error());
  const Result<HostId> sender = hosts.Resolve(fields[2]);
  if (!sender) return tl::unexpected(sender.error());
  if (flows.size() + ids->size() > kMaxFlowCount) {
    return MakeError(ErrorCode::kInvalidArgument, "--flow {} exceeds the limit of {} flows", item,
                     kMaxFlowCount);
  }
  for (const FlowId id : *ids) flows.push_back({id, *receiver, *sender});
  return {};
}

}  // namespace

Result<CoflowId> SelectCoflowId(std::string_view text) {
  if (!text.empty()) return ParseUnsigned("--id", text);
  // Short enough to type, and exact in JSON readers that use doubles.
  std::random_device device;
  return std::uniform_int_distribution<CoflowId>(100'000'000, 999'999'999)(device);
}

CLI::Option* AddWeightOption(CLI::App& app, uint32_t& weight) {
  return app.add_option("--weight", weight, "Value relative to other coflows, under overload")
      ->check(CLI::Range(uint32_t{1}, kMaxWeight).description(""))
      ->capture_default_str();
}

Result<std::vector<FlowId>> ParseFlowIds(std::string_view parameter,
                                         const std::vector<std::string>& items) {
  std::vector<FlowId> ids;
  for (const std::string_view item : items) {
    const size_t dash_index = item.find('-');
    const auto first = ParseUnsigned(parameter, item.substr(0, dash_index));
    const auto last = ParseUnsigned(parameter, item.substr(dash_index + 1));
    if (!first || !last || *last < *first || *last - *first >= kMaxFlowCount - ids.size()) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "{} must be a flow id or a range FIRST-LAST, of at most {} flows in all, got {:?}",
          parameter, kMaxFlowCount, item);
    }
    for (uint64_t offset = 0; offset <= *last - *first; ++offset) ids.push_back(*first + offset);
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

std::vector<CLI::Option*> OpenOptions::AddOptions(CLI::App& app) {
  CLI::Option* flow_count =
      app.add_option("-n,--flows", flow_count_, "Expect flows 0 to N-1, all at this host")
          ->check(CLI::Range(uint32_t{0}, kMaxFlowCount).description(""))
          ->type_name("N")
          ->capture_default_str();
  return {
      flow_count,
      app.add_option("--flow", flows_,
                     "Expect a flow id or range, optionally with its hosts: 7, 0-9:host2, "
                     "3:host2:host5. Repeatable")
          ->type_name("IDS[:RECEIVER[:SENDER]]")
          ->allow_extra_args(false)
          ->excludes(flow_count),
      AddDurationOption(app, "-t,--timeout", timeout_, "Time from now to the deadline, up to 24h"),
      app.add_option("--id", id_, "The coflow's id (default: random)")->type_name("UINT"),
      AddWeightOption(app, weight_),
      app.add_flag("--recomputable", recomputable_,
                   "Keep one unsynced copy of each flow; a restart of a node loses the coflow"),
      app.add_flag("--finish-late", finish_late_,
                   "Keep transferring after the deadline; the status stays missed"),
      AddDurationOption(app, "--retention", retention_,
                        "Release the flows this long after the coflow has ended")};
}

Result<CoflowOptions> OpenOptions::Resolve(const HostNames& hosts) const {
  const Result<CoflowId> id = SelectCoflowId(id_);
  if (!id) return tl::unexpected(id.error());
  CoflowOptions options{.id = *id,
                        .timeout = timeout_,
                        .weight = weight_,
                        .finish_late = finish_late_,
                        .retention = std::chrono::ceil<std::chrono::seconds>(retention_),
                        .recomputable = recomputable_};
  if (flows_.empty()) {
    for (FlowId flow_id = 0; flow_id < flow_count_; ++flow_id) options.flows.push_back({flow_id});
  }
  for (const std::string& item : flows_) {
    if (auto appended = AppendFlows(item, hosts, options.flows); !appended) {
      return tl::unexpected(appended.error());
    }
  }
  return options;
}

Result<CoflowSpec> OpenCoflow(const Connection& connection, const CoflowOptions& options,
                              const Output& output) {
  Result<CoflowSpec> spec = connection.client->CreateSpec(options);
  if (!spec) return spec;
  if (auto opened = connection.client->Open(*spec, options.flows); !opened) {
    return tl::unexpected(opened.error());
  }
  output.PrintResult(ToJson(*spec, connection.hosts), EncodeSpec(*spec));
  return spec;
}

}  // namespace coflow
