#include "daemon/startup_monitor.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/log.h"
#include "runtime/process.h"

namespace coflow {
namespace {

// The default action of these signals ends the process, so they are blocked before any static
// initializer runs. SIGHUP stays pending for the event loop.
[[gnu::constructor(101)]] void BlockDaemonSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

StartupMonitor::StartupMonitor() : finished_event_(eventfd(0, EFD_CLOEXEC)) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
  stop_signals_ = ipc::Descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  // Without a free descriptor, the start is about to fail anyway.
  if (finished_event_.IsOpen()) thread_ = std::jthread([this] { WaitForEndOfStartup(); });
}

StartupMonitor::~StartupMonitor() { ipc::SignalEvent(finished_event_.Get()); }

void StartupMonitor::WaitForEndOfStartup() const {
  constexpr int kNotificationIntervalMs = 1000;
  std::array events{pollfd{.fd = finished_event_.Get(), .events = POLLIN},
                    pollfd{.fd = stop_signals_.Get(), .events = POLLIN}};
  while (poll(events.data(), events.size(), kNotificationIntervalMs) <= 0) {
    NotifyServiceManager("EXTEND_TIMEOUT_USEC=30000000");
  }
  if (events[0].revents != 0) return;
  LogEvent(spdlog::level::info, "stopped", "a signal interrupted the start");
  FlushLog();
  _exit(EXIT_SUCCESS);
}

}  // namespace coflow
