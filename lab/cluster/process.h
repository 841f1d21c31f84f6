// Child processes that cannot be orphaned, and that another process can control later.
#pragma once

#include <sys/types.h>

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <optional>
#include <vector>

#include "ipc/descriptor.h"

namespace coflow {

// Refers to a process through a pidfd, so a signal never reaches a reused process id.
class Process {
 public:
  Process() = default;
  explicit Process(pid_t id);
  // Returns a process that is not running unless the one that wrote `path` still is.
  static Process LoadIdFile(const std::filesystem::path& path);
  void SaveIdFile(const std::filesystem::path& path) const;

  [[nodiscard]] pid_t GetId() const { return id_; }
  [[nodiscard]] bool IsRunning() const { return !WaitForExit(Duration::zero()); }
  void SendSignal(int number) const;
  // SIGSTOP; returns once every thread has stopped, or after 5 s.
  void Pause() const;
  // Returns false after `timeout`.
  [[nodiscard]] bool WaitForExit(Duration timeout) const;

 private:
  pid_t id_ = 0;
  ipc::Descriptor descriptor_;
};

class Spawner {
 public:
  // Appends stdout and stderr to `log_path`. Unless `detach`, the kernel kills the child when the
  // Spawner is destroyed or this process dies. With `cpu`, the child runs only there, and its
  // wake-ups preempt no other process (SCHED_BATCH). Thread-safe.
  Result<Process> Spawn(const std::vector<std::string>& arguments,
                        const std::filesystem::path& log_path, bool detach,
                        std::optional<int> cpu = std::nullopt);

 private:
  // The parent-death signal follows the thread that forked, not its process.
  asio::thread_pool thread_{1};
};

}  // namespace coflow
