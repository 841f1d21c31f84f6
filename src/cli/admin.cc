#include "cli/admin.h"

#include <thread>

#include "base/error.h"

namespace coflow {

Result<nlohmann::json> ExecuteAdmin(AdminClient& admin, AdminCommand command,
                                    const nlohmann::json& arguments) {
  const Result<std::string> text = admin.Execute(
      command, arguments.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  if (!text) return tl::unexpected(text.error());
  nlohmann::json result = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!result.is_object()) {
    return MakeError(ErrorCode::kInternal, "the daemon's reply is not a JSON object: {:?}",
                     text->substr(0, 100));
  }
  return result;
}

Result<nlohmann::json> GetConfirmedInfo(AdminClient& admin) {
  if (auto started = ExecuteAdmin(admin, AdminCommand::kConfirmPeers); !started) return started;
  const Time deadline = Clock::now() + kConfirmationTimeout;
  while (true) {
    Result<nlohmann::json> info = ExecuteAdmin(admin, AdminCommand::kGetInfo);
    if (!info || Clock::now() >= deadline) return info;
    const nlohmann::json& node = info->at("node");
    if (node.at("unrepaired_flows") == 0 && node.at("lagging_witnesses") == 0) return info;
    std::this_thread::sleep_for(kConfirmationPollInterval);
  }
}

std::vector<HostInfo> ParseHosts(const nlohmann::json& listing) {
  std::vector<HostInfo> hosts;
  for (const auto& host : listing.at("hosts")) hosts.push_back({host.at("id"), host.at("name")});
  return hosts;
}

Result<HostNames> LoadHostNames(AdminClient& admin) {
  return ExecuteAdmin(admin, AdminCommand::kListHosts).map([](const nlohmann::json& listing) {
    return HostNames(ParseHosts(listing));
  });
}

void DaemonCommand::AddOptions(CLI::App& app) { AddSocketOption(app, socket_path_); }

Result<ExitCode> DaemonCommand::Run(const Output& output) {
  Result<AdminClient> admin = AdminClient::Connect(socket_path_);
  if (!admin) return tl::unexpected(admin.error());
  return ExecuteAdmin(*admin, AdminCommand::kGetInfo).and_then([&](const nlohmann::json& info) {
    return RunOnDaemon(*admin, info, output);
  });
}

}  // namespace coflow
