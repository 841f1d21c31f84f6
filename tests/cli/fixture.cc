#include "cli/fixture.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

namespace coflow {

std::string ReadText(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

void WriteText(const std::filesystem::path& path, std::string_view text) {
  std::ofstream(path) << text;
}

std::string MakeRandomText(size_t size, uint32_t seed) {
  std::mt19937 random(seed);
  std::string text(size, '\0');
  for (char& character : text) character = static_cast<char>(random());
  return text;
}

bool WaitUntil(const std::function<bool()>& condition) {
  const Time deadline = Clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

nlohmann::json ProcessResult::ParseJson() const {
  return nlohmann::json::parse(output.substr(output.rfind('\n', output.size() - 2) + 1));
}

void PrintTo(const ProcessResult& result, std::ostream* stream) {
  *stream << "exit status " << static_cast<int>(result.code) << "\nstdout: " << result.output
          << "stderr: " << result.errors;
}

CliProcess::CliProcess(const std::filesystem::path& directory, Arguments arguments,
                       const std::string& input_path) {
  static int process_count = 0;
  output_path_ = directory / fmt::format("process-{}.out", ++process_count);
  errors_path_ = directory / fmt::format("process-{}.err", process_count);
  arguments.insert(arguments.begin(), COFLOW_PATH);
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  // A command without --socket must not reach a daemon that is installed on this machine.
  setenv("COFLOW_SOCKET", (directory / "absent.sock").c_str(), 1);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, input_path.c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_path_.c_str(),
                                   O_WRONLY | O_CREAT, 0600);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, errors_path_.c_str(),
                                   O_WRONLY | O_CREAT, 0600);
  EXPECT_EQ(posix_spawn(&pid_, COFLOW_PATH, &actions, nullptr, pointers.data(), environ), 0);
  posix_spawn_file_actions_destroy(&actions);
}

CliProcess::~CliProcess() {
  if (pid_ <= 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

std::string CliProcess::WaitForFirstLine() {
  std::string text;
  EXPECT_TRUE(WaitUntil([&] {
    text = ReadText(output_path_);
    return text.find('\n') != std::string::npos;
  })) << ReadText(errors_path_);
  return text.substr(0, text.find('\n'));
}

ProcessResult CliProcess::Wait() {
  int status = -1;
  if (pid_ > 0 && WaitUntil([&] { return waitpid(pid_, &status, WNOHANG) == pid_; })) pid_ = 0;
  EXPECT_TRUE(WIFEXITED(status)) << "wait status " << status;
  return {static_cast<ExitCode>(WEXITSTATUS(status)), ReadText(output_path_),
          ReadText(errors_path_)};
}

CliTest::CliTest() {
  std::string pattern = std::filesystem::temp_directory_path() / "coflow-cli.XXXXXX";
  directory_ = mkdtemp(pattern.data());
}

CliTest::~CliTest() { std::filesystem::remove_all(directory_); }

void CliClusterTest::SetUp() {
  auto cluster = LocalCluster::Start({.host_count = 3, .daemon_path = COFLOWD_PATH});
  ASSERT_TRUE(cluster) << cluster.error().message;
  cluster_ = std::move(*cluster);
}

CliProcess CliClusterTest::StartOn(HostId host, Arguments arguments,
                                   const std::string& input_path) {
  arguments.push_back("--socket=" + cluster_->GetSocketPath(host).string());
  return {directory_, std::move(arguments), input_path};
}

std::string CliClusterTest::OpenOn(HostId host, Arguments arguments) {
  arguments.insert(arguments.begin(), "open");
  const ProcessResult result = RunOn(host, std::move(arguments));
  EXPECT_THAT(result, Succeeds());
  return result.output.substr(0, result.output.find('\n'));
}

CliProcess CliClusterTest::StartSend(HostId host, const std::string& spec, FlowId flow_id,
                                     std::string_view text, Arguments arguments) {
  const std::string name = fmt::format("source-{}", ++file_count_);
  WriteText(directory_ / name, text);
  arguments.insert(arguments.begin(), {"send", spec, std::to_string(flow_id), name});
  return StartOn(host, std::move(arguments));
}

void CliClusterTest::ExpectTransfer() {
  const std::string text = MakeRandomText(5000, ++file_count_);
  const std::string spec = OpenOn(0, {});
  EXPECT_THAT(StartSend(1, spec, 0, text).Wait(), Succeeds());
  EXPECT_THAT(RunOn(0, {"recv", spec, "-o", "transfer", "--overwrite"}), Succeeds());
  EXPECT_TRUE(ReadText(directory_ / "transfer/flow-0") == text);
}

}  // namespace coflow
