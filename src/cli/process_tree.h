#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

namespace coflow {

// Kills programs with their descendants. Finding those takes a scan of /proc, so it runs on a
// thread of its own, and once for all the programs that wait. Thread-safe.
class ProcessTreeKiller {
 public:
  // Kills the session of `leader_id`, every session that its descendants have started, and every
  // process whose stdout is the pipe `output_inode`. Reap the leader only once the result is ready.
  std::future<void> StartKill(pid_t leader_id, ino_t output_inode);

 private:
  struct Program {
    pid_t leader_id = 0;
    ino_t output_inode = 0;
    std::promise<void> killed;
  };

  static void KillPrograms(std::vector<Program> programs);
  void RunThread(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any program_added_;
  std::vector<Program> programs_;
  std::jthread thread_{[this](const std::stop_token& stop) { RunThread(stop); }};
};

}  // namespace coflow
