#include "cli/process_tree.h"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>

namespace coflow {
namespace {

// Returns 0 if the kernel does not count them.
uint64_t CountReadCallsOfThread() {
  std::ifstream file("/proc/thread-self/io");
  uint64_t count = 0;
  for (std::string name; file >> name >> count;) {
    if (name == "syscr:") return count;
  }
  return 0;
}

TEST(ProcessTreeKillerTest, KillsEveryProgramWithoutAScanOnTheCallingThread) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::array<std::string, 2> command{"sleep", "60"};
  const std::array<char*, 3> arguments{command[0].data(), command[1].data(), nullptr};
  std::vector<pid_t> ids(20);
  for (pid_t& id : ids)
    ASSERT_EQ(posix_spawnp(&id, "sleep", nullptr, &attributes, arguments.data(), environ), 0);
  posix_spawnattr_destroy(&attributes);

  ProcessTreeKiller killer;
  std::vector<std::future<void>> results;
  results.reserve(ids.size());
  const uint64_t read_count = CountReadCallsOfThread();
  for (const pid_t id : ids) results.push_back(killer.StartKill(id, 0));
  EXPECT_LT(CountReadCallsOfThread() - read_count, ids.size());
  for (const std::future<void>& result : results) result.wait();
  for (const pid_t id : ids) {
    int status = 0;
    ASSERT_EQ(waitpid(id, &status, 0), id);
    EXPECT_EQ(WTERMSIG(status), SIGKILL);
  }
}

}  // namespace
}  // namespace coflow
