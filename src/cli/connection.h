// A command's connection to the local daemon, and the resolution of its arguments.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "cli/command.h"
#include "coflow/client.h"

namespace coflow {

void AddSocketOption(CLI::App& app, std::string& socket_path);
// The positional argument that Connection::ResolveCoflow accepts.
CLI::Option* AddCoflowArgument(CLI::App& app, std::string& coflow);

// Parses a decimal integer; `parameter` names it in the error.
Result<uint64_t> ParseUnsigned(std::string_view parameter, std::string_view text);

class HostNames {
 public:
  explicit HostNames(const std::vector<HostInfo>& hosts);

  // Ignores a host that it has.
  void AddHost(const HostInfo& host);
  [[nodiscard]] bool Contains(HostId host) const { return names_.contains(host); }
  // The name, or the id of a host that has left the cluster file.
  [[nodiscard]] std::string GetName(HostId host) const;
  // Accepts a name, or else an id. An empty string is kUnknownHost.
  [[nodiscard]] Result<HostId> Resolve(std::string_view name) const;

 private:
  std::map<HostId, std::string> names_;
  std::map<std::string, std::vector<HostId>, std::less<>> ids_;  // Joiners can share a name.
};

struct Connection {
  static Result<Connection> Open(const std::string& socket_path);

  // Accepts a spec string, or the id of exactly one coflow that the daemon knows.
  [[nodiscard]] Result<CoflowSpec> ResolveCoflow(std::string_view text) const;
  // Fails with kNotFound if the daemon holds no state for `spec`.
  [[nodiscard]] Result<CoflowReport> FindReport(const CoflowSpec& spec) const;

  std::unique_ptr<Client> client;
  HostNames hosts;
};

}  // namespace coflow
