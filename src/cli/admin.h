// Administrative requests to the local daemon, with parsed results.
#pragma once

#include "cli/connection.h"
#include "client/admin_client.h"

namespace coflow {

Result<nlohmann::json> ExecuteAdmin(AdminClient& admin, AdminCommand command,
                                    const nlohmann::json& arguments = nlohmann::json::object());

// The result of AdminCommand::kGetInfo, in which the repair gauges count every loss before the
// call.
Result<nlohmann::json> GetConfirmedInfo(AdminClient& admin);

// From the result of AdminCommand::kListHosts.
std::vector<HostInfo> ParseHosts(const nlohmann::json& listing);
Result<HostNames> LoadHostNames(AdminClient& admin);

// A command that acts on the daemon itself.
class DaemonCommand : public Command {
 public:
  void AddOptions(CLI::App& app) override;
  Result<ExitCode> Run(const Output& output) final;

 protected:
  // `info` is the result of AdminCommand::kGetInfo.
  virtual Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                                       const Output& output) = 0;

  std::string socket_path_;
};

}  // namespace coflow
