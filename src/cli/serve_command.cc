#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/error.h"
#include "cli/connection.h"
#include "cli/file_io.h"
#include "cli/process_tree.h"
#include "cli/quantity.h"
#include "client/client_impl.h"
#include "client/service_update_reader.h"
#include "ipc/descriptor.h"

namespace coflow {
namespace {

constexpr Duration kSignalPollInterval = std::chrono::milliseconds(20);

// One run of the service's program, in a session of its own. Kill is thread-safe.
class HandlerProcess {
 public:
  Result<> Start(std::vector<std::string> arguments, std::vector<std::string> variables, int input,
                 int output) {
    kill_event_ = ipc::Descriptor(eventfd(0, EFD_CLOEXEC));
    if (!kill_event_.IsOpen()) return ipc::MakeSystemError(errno, "cannot create an eventfd");
    struct stat output_status {};
    if (fstat(output, &output_status) == 0) output_inode_ = output_status.st_ino;
    const auto list_pointers = [](std::vector<std::string>& strings) {
      std::vector<char*> pointers(strings.size() + 1);
      std::ranges::transform(strings, pointers.begin(),
                             [](std::string& text) { return text.data(); });
      return pointers;
    };
    posix_spawn_file_actions_t actions;
    posix_spawnattr_t attributes;
    posix_spawn_file_actions_init(&actions);
    posix_spawnattr_init(&attributes);
    const absl::Cleanup destroyer = [&] {
      posix_spawn_file_actions_destroy(&actions);
      posix_spawnattr_destroy(&attributes);
    };
    posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
    sigset_t no_signals;
    sigemptyset(&no_signals);
    posix_spawnattr_setsigmask(&attributes, &no_signals);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);
    const int error =
        posix_spawnp(&process_id_, arguments.front().c_str(), &actions, &attributes,
                     list_pointers(arguments).data(), list_pointers(variables).data());
    if (error != 0) return ipc::MakeSystemError(error, "cannot run " + arguments.front());
    return {};
  }

  void Kill(ProcessTreeKiller& killer) {
    const std::lock_guard lock(mutex_);
    if (!is_reaped_ && !killed_.valid()) killed_ = killer.StartKill(process_id_, output_inode_);
    ipc::SignalEvent(kill_event_.Get());
  }

  // Readable after Kill. A descendant of another user can still hold the program's stdout then.
  [[nodiscard]] int GetKillEvent() const { return kill_event_.Get(); }

  Result<> WaitForExit() {
    // The process is reaped only after any kill, because its id can be reused from then on.
    siginfo_t info{};
    TEMP_FAILURE_RETRY(waitid(P_PID, process_id_, &info, WEXITED | WNOWAIT));
    std::unique_lock lock(mutex_);
    is_reaped_ = true;
    lock.unlock();
    if (killed_.valid()) killed_.wait();
    waitpid(process_id_, nullptr, 0);
    if (info.si_code == CLD_EXITED && info.si_status == 0) return {};
    return MakeError(ErrorCode::kInternal, "the program ended with {} {}",
                     info.si_code == CLD_EXITED ? "exit status" : "signal", info.si_status);
  }

 private:
  pid_t process_id_ = 0;
  ino_t output_inode_ = 0;
  ipc::Descriptor kill_event_;
  std::mutex mutex_;
  bool is_reaped_ = false;
  std::future<void> killed_;
};

std::vector<std::string> BuildEnvironment(const Request& request) {
  std::vector<std::string> variables{
      fmt::format("COFLOW_REQUEST_SHARD_INDEX={}", request.GetShardIndex()),
      fmt::format("COFLOW_REQUEST_SHARD_ID={}", request.GetShardId()),
      fmt::format("COFLOW_REQUEST_VERSION={}", request.GetVersion()),
      fmt::format("COFLOW_REQUEST_CALLER_UID={}", request.GetCallerUid())};
  absl::flat_hash_set<std::string> names;
  for (const auto& [key, value] : request.GetMetadata()) {
    std::string name = absl::AsciiStrToUpper(key);
    std::ranges::replace_if(name, std::not_fn(absl::ascii_isalnum), '_');
    if (value.find('\0') != std::string::npos || !names.insert(name).second) continue;
    variables.push_back(fmt::format("COFLOW_REQUEST_METADATA_{}={}", name, value));
  }
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("COFLOW_REQUEST_"))
      variables.emplace_back(*variable);
  }
  return variables;
}

// Runs `command` with the request on its stdin, and returns its stdout.
Result<Buffer> RunProgram(const std::vector<std::string>& command, const Request& request,
                          ProcessTreeKiller& killer) {
  // A file, unlike a pipe, takes the whole request even if the program does not read it.
  const ipc::Descriptor input(memfd_create("request", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (!input.IsOpen() || !WriteAll(input.Get(), request.GetPayload()) ||
      lseek(input.Get(), 0, SEEK_SET) != 0 || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return ipc::MakeSystemError(errno, "cannot create the program's stdin and stdout");
  }
  const ipc::Descriptor reader(pipe_ends[0]);
  const auto process = std::make_shared<HandlerProcess>();
  const Result<> started =
      process->Start(command, BuildEnvironment(request), input.Get(), pipe_ends[1]);
  close(pipe_ends[1]);
  if (!started) return tl::unexpected(started.error());
  request.AddCancelCallback([process, &killer] { process->Kill(killer); });

  Result<std::string> reply =
      ReadStream(reader.Get(), "the program's output", kMaxReplyBytes, process->GetKillEvent());
  if (!reply) process->Kill(killer);
  const Result<> exited = process->WaitForExit();
  if (!reply) return tl::unexpected(reply.error());
  return exited.map([&] { return Buffer(std::move(*reply)); });
}

// Returns the result of the request that `start` submits, or nothing once a signal is pending. The
// daemon may be paused, and an update also waits for the requests of the shards that it removes.
std::optional<Result<>> WaitForResultOrSignal(int signal_descriptor,
                                              absl::FunctionRef<void(Callback<>)> start) {
  std::future<Result<>> result = StartFuture<void>(start);
  while (result.wait_for(kSignalPollInterval) == std::future_status::timeout) {
    pollfd signal_event{signal_descriptor, POLLIN};
    if (poll(&signal_event, 1, 0) > 0) return std::nullopt;
  }
  return result.get();
}

class ServeCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("SERVICE", service_, "The name that callers pass to `coflow gather`")
        ->required();
    CLI::Option* program = AddArgumentList(
        app, "PROGRAM", command_, "After --: a program to run for each request, and its arguments");
    reply_option_ =
        app.add_option("-f,--reply-file", reply_path_, "Reply with this file's bytes; - is stdin")
            ->type_name("PATH")
            ->excludes(program);
    CLI::Option* shard_ids =
        app.add_option("--shard-ids", shard_id_text_, "The shards to serve, such as 0-3,7")
            ->type_name("IDS");
    app.add_option("--version", options_.version, "Their version; * serves every version");
    app.add_option("--weight", options_.weight, "Gathers choose a version by this weight")
        ->type_name("N")
        ->capture_default_str()
        ->needs(shard_ids);
    app.add_option("--updates", updates_path_,
                   "Apply each line of this file or named pipe, such as\n"
                   "\"shard_ids=4-7 version=v2 weight=5\"; - is stdin")
        ->type_name("PATH");
    app.add_option("--threads", options_.thread_count, "How many requests are handled at once")
        ->type_name("N")
        ->capture_default_str();
    AddDurationOption(app, "--drain-timeout", drain_timeout_,
                      "How long a stop waits for the running requests");
    app.add_option("--allow-uid", options_.allowed_uids,
                   "Let this user call the service. Repeatable")
        ->type_name("UID")
        ->allow_extra_args(false);
    app.add_flag("--allow-all-users", options_.allow_all_users, "Let every user call the service");
    AddSocketOption(app, socket_path_);
    app.footer(
        "Runs until it is interrupted, and then answers the running requests; a second signal\n"
        "cancels them. PROGRAM reads the request from stdin and writes the reply to stdout; a\n"
        "nonzero exit status is the shard's error. Without PROGRAM or --reply-file, the reply is\n"
        "the request itself.");
  }

  Result<ExitCode> Run(const Output& output) override {
    const Result<> prepared =
        ParseShardIds("--shard-ids", shard_id_text_).and_then([this](auto ids) {
          options_.shard_ids = std::move(ids);
          return updates_path_.empty() ? Result<>() : updates_.Open(updates_path_);
        });
    if (!prepared) return tl::unexpected(prepared.error());
    std::optional<Buffer> fixed_reply;
    if (reply_option_->count() > 0) {
      Result<std::string> bytes = ReadInputFile(reply_path_, kMaxReplyBytes);
      if (!bytes) return tl::unexpected(bytes.error());
      fixed_reply = std::move(*bytes);
    }
    std::unique_ptr<ProcessTreeKiller> killer;
    const auto handle_request = [this, &fixed_reply, &killer](const Request& request) {
      const Result<Buffer> reply = command_.empty() ? fixed_reply.value_or(request.GetPayload())
                                                    : RunProgram(command_, request, *killer);
      reply ? request.Reply(*reply) : request.Fail(reply.error());
    };

    // An ignored SIGCHLD is inherited, and makes the kernel discard the programs' exit statuses.
    std::signal(SIGCHLD, SIG_DFL);
    // Until the service is registered, a signal may end the process. The client's threads take
    // none.
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    sigset_t stop_signals;
    sigemptyset(&stop_signals);
    for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
    pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
    const ipc::Descriptor signals(signalfd(-1, &stop_signals, SFD_CLOEXEC));
    if (!signals.IsOpen()) return ipc::MakeSystemError(errno, "cannot create a signalfd");
    if (!command_.empty()) killer = std::make_unique<ProcessTreeKiller>();
    Client& client = *connection->client;
    const std::optional<Result<>> served =
        WaitForResultOrSignal(signals.Get(), [&](Callback<> callback) {
          client.ServeAsync(service_, handle_request, options_, std::move(callback));
        });
    if (served) {
      if (!*served) return tl::unexpected(served->error());
      const std::string host = connection->hosts.GetName(client.GetHostId());
      output.PrintResult({{"service", service_}, {"host", host}},
                         fmt::format("serving {:?} on {}", service_, host));
      ApplyUpdatesUntilSignal(client, signals.Get(), output);
    }
    StopService(client, stop_signals);
    return ExitCode::kSuccess;
  }

 private:
  // An update that fails changes nothing, and the service keeps running.
  void ApplyUpdatesUntilSignal(Client& client, int signal_descriptor, const Output& output) {
    while (true) {
      std::array events{pollfd{signal_descriptor, POLLIN},
                        pollfd{updates_.GetDescriptor(), POLLIN}};
      poll(events.data(), events.size(), -1);
      if (events[0].revents != 0) return;
      if (events[1].revents == 0) continue;
      for (const Result<ServiceUpdate>& update : updates_.ReadUpdates()) {
        const std::optional<Result<>> updated =
            WaitForResultOrSignal(signal_descriptor, [&](Callback<> callback) {
              update ? client.UpdateServiceAsync(service_, *update, std::move(callback))
                     : callback(tl::unexpected(update.error()));
            });
        if (!updated) return;
        *updated ? output.PrintResult({{"service", service_}, {"updated", true}},
                                      fmt::format("updated {:?}", service_))
                 : output.PrintError(updated->error());
      }
    }
  }

  // One of `stop_signals` must be pending. A second one cancels the running requests.
  void StopService(Client& client, const sigset_t& stop_signals) const {
    int signal_number = 0;
    sigwait(&stop_signals, &signal_number);
    const auto stopped =
        std::async(std::launch::async, [&] { client.StopServing(service_, drain_timeout_); });
    const timespec no_wait{};
    while (stopped.wait_for(kSignalPollInterval) == std::future_status::timeout) {
      if (sigtimedwait(&stop_signals, nullptr, &no_wait) > 0)
        client.StopServing(service_, Duration());
    }
  }

  std::string service_;
  std::string shard_id_text_;
  std::string updates_path_;
  ServiceUpdateReader updates_;
  std::vector<std::string> command_;
  std::string reply_path_;
  CLI::Option* reply_option_ = nullptr;
  ServeOptions options_;
  Duration drain_timeout_ = kDefaultDrainTimeout;
  std::string socket_path_;
};

const CommandRegistrar<ServeCommand> kServe("serve", CommandGroup::kTransfer,
                                            "Answer the requests of gathers for some shards");

}  // namespace
}  // namespace coflow
