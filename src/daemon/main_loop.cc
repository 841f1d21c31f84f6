#include "daemon/main_loop.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

#include "daemon/startup_monitor.h"
#include "ipc/interruptible_close.h"
#include "runtime/node_runtime.h"
#include "runtime/process.h"

namespace coflow {
namespace {

// Blocks SIGHUP, SIGINT and SIGTERM, and returns their signalfd.
Result<ipc::Descriptor> OpenSignalDescriptor() {
  // Writes report these conditions as EPIPE and EFBIG instead.
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
  ipc::EnableCloseInterruption();
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ipc::Descriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.IsOpen()) return ipc::MakeSystemError(errno, "signalfd");
  return descriptor;
}

// Returns true at a signal to stop. A further signal then stays pending.
bool HandleSignals(int signal_descriptor, NodeRuntime& runtime) {
  signalfd_siginfo signal{};
  while (read(signal_descriptor, &signal, sizeof signal) == sizeof signal) {
    if (signal.ssi_signo != SIGHUP) return true;
    runtime.RequestReload();
  }
  return false;
}

// From now on, only SIGINT and SIGTERM make `signal_descriptor` readable.
void IgnoreReloadSignal(int signal_descriptor) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
  signalfd(signal_descriptor, &signals, 0);
}

}  // namespace

Result<> RunMainLoop(RuntimeOptions options, Duration drain_timeout) {
  std::optional<StartupMonitor> startup_monitor(std::in_place);
  const auto signals = OpenSignalDescriptor();
  if (!signals) return tl::unexpected(signals.error());
  const ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event signal_event{.events = EPOLLIN, .data = {.u64 = NodeRuntime::kDriverToken}};
  if (!epoll.IsOpen() ||
      epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, signals->Get(), &signal_event) != 0) {
    return ipc::MakeSystemError(errno, "cannot create the event loop");
  }
  NodeRuntime runtime(std::move(options), epoll.Get());
  if (auto started = runtime.Start(); !started) return started;
  startup_monitor.reset();
  NotifyServiceManager("READY=1");

  std::array<epoll_event, NodeRuntime::kEventBufferSize> event_buffer{};
  bool is_stopping = false;
  WorkingSet working_set;
  for (std::span<const epoll_event> events;;) {
    runtime.RunIteration(events);
    if (runtime.IsDrained()) break;
    if (NodeRuntime::HasToken(events, NodeRuntime::kDriverToken) &&
        HandleSignals(signals->Get(), runtime)) {
      if (std::exchange(is_stopping, true)) break;
      NotifyServiceManager("STOPPING=1");
      runtime.StartStopping(Clock::now() + drain_timeout);
    }
    working_set.UpdateIfDue([&](CacheLineList& list) { runtime.ListHotState(list); });
    const int event_count = epoll_wait(epoll.Get(), event_buffer.data(), event_buffer.size(), -1);
    working_set.Prefetch();
    if (event_count < 0 && errno != EINTR) return ipc::MakeSystemError(errno, "epoll_wait");
    events = std::span(event_buffer).first(std::max(event_count, 0));
  }
  IgnoreReloadSignal(signals->Get());
  return runtime.ShutDown(signals->Get());
}

}  // namespace coflow
