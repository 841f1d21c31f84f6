#include "cli/connection.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "base/error.h"

namespace coflow {

void AddSocketOption(CLI::App& app, std::string& socket_path) {
  app.add_option("-s,--socket", socket_path,
                 "The daemon's socket (default: $COFLOW_SOCKET, or /run/coflow/coflowd.sock)")
      ->type_name("PATH");
}

CLI::Option* AddCoflowArgument(CLI::App& app, std::string& coflow) {
  return app.add_option("COFLOW", coflow, "A spec, or the id of a coflow that this host knows");
}

Result<uint64_t> ParseUnsigned(std::string_view parameter, std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} must be a decimal integer from 0 to 2^64 - 1, got {:?}", parameter, text);
  }
  return value;
}

HostNames::HostNames(const std::vector<HostInfo>& hosts) {
  for (const HostInfo& host : hosts) AddHost(host);
}

void HostNames::AddHost(const HostInfo& host) {
  if (names_.emplace(host.id, host.name).second)
    ids_[absl::AsciiStrToLower(host.name)].push_back(host.id);
}

std::string HostNames::GetName(HostId host) const {
  const auto found = names_.find(host);
  return found != names_.end() ? found->second : std::to_string(host);
}

Result<HostId> HostNames::Resolve(std::string_view name) const {
  if (name.empty()) return kUnknownHost;
  if (const auto found = ids_.find(absl::AsciiStrToLower(std::string(name))); found != ids_.end()) {
    if (found->second.size() == 1) return found->second.front();
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} hosts have the name {:?}; give an id from `coflow hosts`",
                     found->second.size(), name);
  }
  const Result<uint64_t> id = ParseUnsigned("host", name);
  if (id && *id < kUnknownHost && names_.contains(static_cast<HostId>(*id))) {
    return static_cast<HostId>(*id);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "host must be a name or id in the cluster file, got {:?}", name);
}

Result<Connection> Connection::Open(const std::string& socket_path) {
  auto client = Client::Connect(socket_path);
  if (!client) return tl::unexpected(client.error());
  const auto hosts = (*client)->ListHosts();
  if (!hosts) return tl::unexpected(hosts.error());
  return Connection{std::move(*client), HostNames(*hosts)};
}

Result<CoflowSpec> Connection::ResolveCoflow(std::string_view text) const {
  const Result<uint64_t> id = ParseUnsigned("COFLOW", text);
  if (!id) return DecodeSpec(text);
  const auto reports = client->ListCoflows(*id);
  if (!reports) return tl::unexpected(reports.error());
  if (reports->empty()) {
    return MakeError(
        ErrorCode::kNotFound,
        "host {0} knows no stored coflow with id {1} that this user owns; pass the spec, or run "
        "the command on the coflow's lead. For a gather, run `coflow explain {1}` on its lead",
        hosts.GetName(client->GetHostId()), *id);
  }
  if (reports->size() > 1) {
    return MakeError(ErrorCode::kConflict,
                     "{} coflows have id {}; pass a spec, such as {} (`coflow top --all --json` "
                     "lists them)",
                     reports->size(), *id, EncodeSpec(reports->front().spec));
  }
  return reports->front().spec;
}

Result<CoflowReport> Connection::FindReport(const CoflowSpec& spec) const {
  auto reports = client->ListCoflows(spec.id);
  if (!reports) return tl::unexpected(reports.error());
  for (CoflowReport& report : *reports) {
    if (report.spec == spec) return std::move(report);
  }
  return MakeError(ErrorCode::kNotFound,
                   "host {} has no record of coflow {} for this user; its lead, {}, keeps one for "
                   "retry_period after the deadline",
                   hosts.GetName(client->GetHostId()), spec.id, hosts.GetName(spec.lead));
}

}  // namespace coflow
