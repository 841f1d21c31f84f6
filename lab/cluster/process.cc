#include "cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <fstream>
#include <future>
#include <sstream>
#include <thread>

namespace coflow {
namespace {

// Numbered as in proc(5).
constexpr int kStateField = 3;
constexpr int kStartTimeField = 22;

// Returns an empty string if the process is gone.
std::string ReadStatField(const std::filesystem::path& directory, int field_number) {
  std::string line;
  std::ifstream file(directory / "stat");
  if (!std::getline(file, line)) return {};
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int number = kStateField; number <= field_number; ++number) fields >> field;
  return field;
}

// Differs between processes that have the same id, also across reboots.
std::string ReadIdentity(pid_t id) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id + "/" + ReadStatField(fmt::format("/proc/{}", id), kStartTimeField);
}

// vfork does not copy page tables, which would stall a benchmark that restarts a daemon.
pid_t ForkAndExecute(char* const* arguments, int input, int log, bool detach,
                     std::optional<int> cpu) {
  cpu_set_t cpus{};
  if (cpu) CPU_SET(*cpu, &cpus);
  const sched_param no_priority{};
  const pid_t parent = getpid();
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const pid_t child = vfork();
  if (child != 0) return child;
  if (!detach && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) _exit(1);
  // A new session would get a scheduler autogroup with the weight of all the threads of the parent.
  detach ? setsid() : setpgid(0, 0);
  if (cpu) {
    sched_setaffinity(0, sizeof cpus, &cpus);
    sched_setscheduler(0, SCHED_BATCH, &no_priority);
  }
  dup2(input, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execv(arguments[0], arguments);
  _exit(127);
}

}  // namespace

Process::Process(pid_t id)
    : id_(id), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, id, 0))) {}

Process Process::LoadIdFile(const std::filesystem::path& path) {
  pid_t id = 0;
  std::string identity;
  std::ifstream(path) >> id >> identity;
  Process process(id);
  return identity == ReadIdentity(id) ? std::move(process) : Process();
}

void Process::SaveIdFile(const std::filesystem::path& path) const {
  std::ofstream(path) << id_ << '\n' << ReadIdentity(id_) << '\n';
}

void Process::SendSignal(int number) const {
  if (descriptor_.IsOpen()) syscall(SYS_pidfd_send_signal, descriptor_.Get(), number, nullptr, 0);
}

void Process::Pause() const {
  SendSignal(SIGSTOP);
  const Time deadline = Clock::now() + std::chrono::seconds(5);
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", id_), error), end;
       task != end; task.increment(error)) {
    std::string state;
    while (!(state = ReadStatField(task->path(), kStateField)).empty() && state != "T" &&
           state != "Z" && Clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }
}

bool Process::WaitForExit(Duration timeout) const {
  if (!descriptor_.IsOpen()) return true;
  const Time deadline = Clock::now() + timeout;
  pollfd request{.fd = descriptor_.Get(), .events = POLLIN};
  int ready_count = 0;
  do {
    const timespec remaining = ipc::MakeTimespec(std::max(deadline - Clock::now(), Duration{}));
    ready_count = ppoll(&request, 1, &remaining, nullptr);
  } while (ready_count < 0 && errno == EINTR);
  if (ready_count <= 0) return false;
  siginfo_t ignored;  // Reaps the process if it is a child.
  waitid(P_PIDFD, descriptor_.Get(), &ignored, WEXITED | WNOHANG);
  return true;
}

Result<Process> Spawner::Spawn(const std::vector<std::string>& arguments,
                               const std::filesystem::path& log_path, bool detach,
                               std::optional<int> cpu) {
  if (access(arguments.front().c_str(), X_OK) != 0) {
    return ipc::MakeSystemError(errno, "cannot execute " + arguments.front());
  }
  const ipc::Descriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const ipc::Descriptor log(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log.IsOpen()) return ipc::MakeSystemError(errno, "cannot open " + log_path.string());
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  }
  std::packaged_task<Result<Process>()> task([&]() -> Result<Process> {
    const pid_t child = ForkAndExecute(pointers.data(), input.Get(), log.Get(), detach, cpu);
    if (child < 0) return ipc::MakeSystemError(errno, "cannot start " + arguments.front());
    return Process(child);
  });
  return asio::post(thread_, std::move(task)).get();
}

}  // namespace coflow
