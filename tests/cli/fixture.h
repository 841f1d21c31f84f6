// Runs the `coflow` binary as a user would.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cluster/local_cluster.h"

namespace coflow {

using Arguments = std::vector<std::string>;

std::string ReadText(const std::filesystem::path& path);
void WriteText(const std::filesystem::path& path, std::string_view text);
std::string MakeRandomText(size_t size, uint32_t seed);
// Returns false after 60 s.
bool WaitUntil(const std::function<bool()>& condition);

struct ProcessResult {
  ExitCode code = ExitCode::kFailure;
  std::string output;
  std::string errors;

  // The last line of stdout.
  [[nodiscard]] nlohmann::json ParseJson() const;
};

void PrintTo(const ProcessResult& result, std::ostream* stream);

MATCHER_P(ExitsWith, code, "") { return arg.code == code; }
MATCHER(Succeeds, "") { return arg.code == ExitCode::kSuccess; }
MATCHER_P2(FailsWith, code, text, "") {
  return arg.code == code && arg.errors.find(text) != std::string::npos;
}

// Killed by its destructor.
class CliProcess {
 public:
  CliProcess(const std::filesystem::path& directory, Arguments arguments,
             const std::string& input_path = "/dev/null");
  CliProcess(const CliProcess&) = delete;
  CliProcess& operator=(const CliProcess&) = delete;
  ~CliProcess();

  std::string WaitForFirstLine();
  [[nodiscard]] std::string ReadErrors() const { return ReadText(errors_path_); }
  ProcessResult Wait();

 private:
  pid_t pid_ = 0;
  std::filesystem::path output_path_;
  std::filesystem::path errors_path_;
};

// Commands run in `directory_`.
class CliTest : public testing::Test {
 protected:
  CliTest();
  ~CliTest() override;

  ProcessResult RunCli(Arguments arguments) {
    return CliProcess(directory_, std::move(arguments)).Wait();
  }

  std::filesystem::path directory_;
};

// Three daemons, host0 to host2, on shaped links.
class CliClusterTest : public CliTest {
 protected:
  void SetUp() override;

  CliProcess StartOn(HostId host, Arguments arguments, const std::string& input_path = "/dev/null");
  ProcessResult RunOn(HostId host, Arguments arguments) {
    return StartOn(host, std::move(arguments)).Wait();
  }
  // Runs `open` and returns the spec.
  std::string OpenOn(HostId host, Arguments arguments);
  CliProcess StartSend(HostId host, const std::string& spec, FlowId flow_id, std::string_view text,
                       Arguments arguments = {});
  // Sends one flow from host1 to host0 and expects it to arrive.
  void ExpectTransfer();

  std::unique_ptr<LocalCluster> cluster_;
  int file_count_ = 0;
};

}  // namespace coflow
