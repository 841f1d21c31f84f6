#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "config/key_file.h"
#include "daemon/cluster_fixture.h"
#include "runtime/stamp_log.h"
#include "wire/key.h"

namespace coflow {
namespace {

using testing::HasSubstr;

class OperationTest : public ClusterTest {
 protected:
  // Runs a daemon that is expected to exit by itself. Returns "exit <status>: <output>".
  std::string RunDaemon(std::vector<std::string> arguments) {
    const auto log_path = directory_.GetPath() / "output";
    arguments.insert(arguments.begin(), COFLOWD_PATH);
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_TRUNC, 0600);
    pid_t pid = 0;
    int status = -1;
    if (posix_spawn(&pid, COFLOWD_PATH, &actions, nullptr, pointers.data(), environ) == 0) {
      waitpid(pid, &status, 0);
    }
    posix_spawn_file_actions_destroy(&actions);
    return fmt::format("exit {}: {}", WIFEXITED(status) ? WEXITSTATUS(status) : -1,
                       ReadText(log_path));
  }
  void EditKeys(const std::function<Result<>(Keyring&)>& edit) {
    const auto path = LoadClusterConfig(cluster_->GetClusterFile()).value().GetKeyFilePath();
    Keyring keyring = LoadKeyFile(path).value();
    ASSERT_TRUE(IsOk(edit(keyring)));
    ASSERT_TRUE(IsOk(ReplaceKeyFile(keyring, path)));
  }
};

testing::Matcher<std::string> IsExit(int status, const std::string& text) {
  return testing::AllOf(testing::StartsWith(fmt::format("exit {}:", status)), HasSubstr(text));
}

TEST_F(OperationTest, BadArgumentsAndConflictsGetClearErrors) {
  StartCluster(2);
  const std::string file = cluster_->GetClusterFile();
  const std::string other_directory = directory_.GetPath() / "other";
  const std::string other_file = directory_.GetPath() / "bad.toml";
  std::ofstream(other_file) << "hosts = [";
  EXPECT_THAT(RunDaemon({"--host", "host0"}), IsExit(2, "--cluster"));
  EXPECT_THAT(RunDaemon({"--cluster", other_file, "--host", "host0"}), IsExit(1, "bad.toml"));
  EXPECT_THAT(RunDaemon({"--cluster", file, "--host", "absent"}), IsExit(1, "absent"));
  EXPECT_THAT(RunDaemon({"--cluster", file, "--host", "host0", "--data-directory",
                         cluster_->GetDataDirectory(0)}),
              IsExit(1, cluster_->GetDataDirectory(0)));
  cluster_->KillHost(1);
  const auto run_with_socket = [&](const std::string& socket_path) {
    return RunDaemon({"--cluster", file, "--host", "host1", "--data-directory", other_directory,
                      "--socket", socket_path});
  };
  EXPECT_THAT(run_with_socket(cluster_->GetSocketPath(0)), IsExit(1, "another coflowd"));
  EXPECT_THAT(run_with_socket(other_file), IsExit(1, "not a socket"));
  EXPECT_EQ(ReadText(other_file), "hosts = [");
  StartHost(1);
  RunCoflow(MakeAllToAll(2, 100));
}

TEST_F(OperationTest, ABadReloadKeepsTheConfiguration) {
  StartCluster(2);
  std::ofstream(cluster_->GetClusterFile(), std::ios::app) << "\n[[[";
  EXPECT_TRUE(
      HasError(ExecuteAdmin(0, AdminCommand::kReload), ErrorCode::kInvalidArgument, ".toml"));
  kill(cluster_->GetProcessId(1), SIGHUP);
  EXPECT_TRUE(WaitUntil([&] {
    return ReadText(cluster_->GetLogPath(1)).find("reload_failed") != std::string::npos;
  }));
  RunCoflow(MakeAllToAll(2, 100));
}

TEST_F(OperationTest, AReloadAddsAHost) {
  StartCluster(3);
  cluster_->StopAllHosts();
  HostConfig added;
  EditConfig([&](ClusterConfig& config) {
    added = config.hosts.back();
    config.hosts.pop_back();
  });
  StartHost(0);
  StartHost(1);
  EXPECT_EQ(GetClient(0).ListHosts().value().size(), 2);
  EditConfig([&](ClusterConfig& config) { config.hosts.push_back(added); });
  StartHost(2);
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kReload)));
  kill(cluster_->GetProcessId(1), SIGHUP);
  ASSERT_TRUE(WaitUntil([&] { return GetClient(1).ListHosts().value().size() == 3; }));
  RunCoflow(MakeAllToAll(3, 5000));
}

TEST_F(OperationTest, KeysRotateWithoutALostDatagram) {
  StartCluster(3);
  uint8_t old_id = 0;
  uint8_t new_id = 0;
  const std::vector<std::function<Result<>(Keyring&)>> steps{
      [&](Keyring& keys) {
        old_id = keys.active_id;
        return AddKey(keys).map([&](uint8_t id) { new_id = id; });
      },
      [&](Keyring& keys) { return ActivateKey(keys, new_id); },
      [&](Keyring& keys) { return RemoveKey(keys, old_id); }};
  for (const auto& step : steps) {
    EditKeys(step);
    for (HostId host = 0; host < 3; ++host) {
      ASSERT_TRUE(IsOk(ExecuteAdmin(host, AdminCommand::kReload)));
      RunCoflow(MakeAllToAll(3, 5000));
    }
  }
  for (HostId host = 0; host < 3; ++host)
    EXPECT_EQ(GetMetric(host, "/link/link_unauthenticated_datagrams"), 0);
  // A new incarnation has only the new key.
  cluster_->StopHost(2);
  StartHost(2);
  RunCoflow(MakeAllToAll(3, 5000));
}

TEST_F(OperationTest, DrainRefusesNewCoflowsAndFinishesRunningOnes) {
  StartCluster(2);
  TestCoflow running = CreateCoflow({{0, 1, 0, 5000}});
  OpenCoflow(running);
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kDrain)));
  const TestCoflow refused = CreateCoflow({{0, 1, 0, 5000}});
  EXPECT_TRUE(
      HasError(GetClient(0).Open(refused.spec, refused.expected_flows), ErrorCode::kUnavailable));
  SendFlows(running);
  ExpectComplete(running);
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kUndrain)));
  RunCoflow({{0, 1, 0, 5000}});
}

TEST_F(OperationTest, FaultsNeedTheTestFabricAndValidArguments) {
  StartCluster(1);
  EXPECT_FALSE(ExecuteAdmin(0, AdminCommand::kSetImpairments, R"({"loss": 1})"));
  EXPECT_TRUE(HasError(ExecuteAdmin(0, AdminCommand::kSetDiskFaults), ErrorCode::kInvalidArgument,
                       "shaping"));
  for (const char* arguments : {"", "[", "[]", "\xff", R"({"token": "x"})"}) {
    EXPECT_TRUE(
        HasError(ExecuteAdmin(0, AdminCommand::kProbe, arguments), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(HasError(ExecuteAdmin(0, AdminCommand{200}), ErrorCode::kInvalidArgument, "200"));
}

TEST_F(OperationTest, AnotherUserIsDenied) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the uid needs root";
  StartCluster(2);
  TestCoflow coflow = CreateCoflow({{0, 1, 0, 100}});
  OpenCoflow(coflow);
  SendFlows(coflow);
  ExpectComplete(coflow);
  const auto socket_path = directory_.GetPath() / "socket";
  std::filesystem::create_hard_link(cluster_->GetSocketPath(0), socket_path);
  std::filesystem::permissions(directory_.GetPath(), std::filesystem::perms{0711});
  std::thread([&] {
    ASSERT_EQ(syscall(SYS_setresuid, 65534, 65534, 65534), 0);  // For this thread only.
    const auto client = Client::Connect(socket_path).value();
    EXPECT_TRUE(HasError(client->Read(coflow.spec), ErrorCode::kPermissionDenied));
    EXPECT_TRUE(HasError(client->Release(coflow.spec), ErrorCode::kPermissionDenied));
    EXPECT_TRUE(HasError(client->Cancel(coflow.spec), ErrorCode::kPermissionDenied));
    EXPECT_TRUE(HasError(client->Send(coflow.spec, 0, FlowSource::Copy({})).get(),
                         ErrorCode::kPermissionDenied));
    EXPECT_TRUE(client->ListCoflows().value().empty());
    EXPECT_EQ(client->CreateSpec({.timeout = 1s}).value().owner_uid, 65534);
    AdminClient admin = AdminClient::Connect(socket_path).value();
    EXPECT_TRUE(IsOk(admin.Execute(AdminCommand::kGetInfo)));
    for (const AdminCommand command :
         {AdminCommand::kDrain, AdminCommand::kInitializeHistory, AdminCommand::kRecoverHistory,
          AdminCommand::kListOrphans, AdminCommand::kReadOrphan, AdminCommand::kPruneOrphans}) {
      EXPECT_TRUE(HasError(admin.Execute(command), ErrorCode::kPermissionDenied));
    }
  }).join();
  ExpectBytes(coflow);
  EXPECT_EQ(std::filesystem::status(cluster_->GetDataDirectory(0)).permissions(),
            std::filesystem::perms::owner_all);
}

TEST_F(OperationTest, ServesPrometheusMetrics) {
  StartCluster(2);
  const uint16_t port = FindFreePort(SOCK_STREAM);
  cluster_->StopHost(0);
  EditConfig([&](ClusterConfig& config) {
    config.hosts[0].metrics_address = fmt::format("127.0.0.1:{}", port);
  });
  StartHost(0);
  RunCoflow({{0, 1, 0, 100}});
  const ipc::Descriptor http(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress address(INADDR_LOOPBACK, port);
  ASSERT_EQ(connect(http.Get(), address.GetSockaddr(), address.GetSize()), 0);
  constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\n\r\n";
  ASSERT_EQ(write(http.Get(), kRequest.data(), kRequest.size()), std::ssize(kRequest));
  std::string response(1 << 20, '\0');
  response.resize(
      std::max<ssize_t>(0, recv(http.Get(), response.data(), response.size(), MSG_WAITALL)));
  EXPECT_THAT(response, HasSubstr("\ncoflow_coflows_completed_total 1\n"));
  EXPECT_THAT(response, HasSubstr("# TYPE coflow_rtt_seconds gauge"));
  EXPECT_THAT(response, HasSubstr("\ncoflow_link_datagrams_sent_total "));
  EXPECT_THAT(response, HasSubstr("\ncoflow_store_log_sync_count_total "));
}

TEST_F(OperationTest, AnIdleDaemonDoesNotWake) {
  StartCluster(2);
  AdminClient admin = AdminClient::Connect(cluster_->GetSocketPath(0)).value();
  const auto get_wakeup_count = [&]() -> uint64_t {
    return nlohmann::json::parse(
        admin.Execute(AdminCommand::kGetInfo).value())["process"]["wakeups"];
  };
  EXPECT_TRUE(WaitUntil([&] {
    const uint64_t before = get_wakeup_count();
    std::this_thread::sleep_for(1500ms);
    return get_wakeup_count() == before + 1;
  }));
}

TEST_F(OperationTest, TheStampLogSurvivesAKill) {
  StartCluster(2);
  std::string expected;
  for (int incarnation = 0; incarnation < 2; ++incarnation) {
    TestCoflow coflow = CreateCoflow({{0, 1, 0, 100}});
    OpenCoflow(coflow);
    SendFlows(coflow);
    ExpectComplete(coflow);
    ReleaseCoflow(coflow);
    expected += fmt::format("[0-9]+,0,{:x},[0-7],0\n.*", ComputeKey(coflow.spec));
    cluster_->KillHost(1);
    StartHost(1);
  }
  std::string text;
  for (const auto& log : cluster_->ListStampLogs(1)) text += ReadText(log.path);
  std::erase(text, '\0');
  EXPECT_THAT(text, testing::ContainsRegex(expected));
}

TEST(StampLogTest, ContinuesAfterAPartialLineAndCrossesWindows) {
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "stamps";
  std::string expected = "1,2,3,0\n";
  std::ofstream(path) << expected << "4,5" << std::string(1000, '\0');
  auto log = StampLogWriter::Open(path).value();
  for (uint64_t index = 0; index < 30'000; ++index) {
    ASSERT_TRUE(IsOk(log->Append(Time(Duration(index)), {StampKind::kCopy, 7, index, 3})));
    expected += fmt::format("{0},2,7,{0},3\n", index);
  }
  log.reset();
  EXPECT_TRUE(ReadText(path) == expected);
}

}  // namespace
}  // namespace coflow
