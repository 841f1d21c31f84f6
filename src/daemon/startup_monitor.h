#pragma once

#include <thread>

#include "ipc/descriptor.h"

namespace coflow {

// Stands in for the event loop while the daemon starts, which takes long if the log is large or the
// disk is slow. It asks systemd for more time, and ends the process at once on SIGTERM or SIGINT.
// That is safe, because a start tolerates a crash at any point. Create it before any other thread.
class StartupMonitor {
 public:
  StartupMonitor();
  StartupMonitor(const StartupMonitor&) = delete;
  StartupMonitor& operator=(const StartupMonitor&) = delete;
  ~StartupMonitor();

 private:
  void WaitForEndOfStartup() const;

  ipc::Descriptor stop_signals_;
  ipc::Descriptor finished_event_;
  std::jthread thread_;
};

}  // namespace coflow
