// Spool files on tmpfs take the job's memory.
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "ipc/spool_file.h"

namespace coflow {
namespace {

constexpr const char* kTmpfsDirectory = "/dev/shm";

// Exits with 0 if 256 MiB are allocated without a memory limit, and refused with one of 200 MiB.
[[noreturn]] void AllocateWithMemoryLimit() {
  setenv("TMPDIR", kTmpfsDirectory, /*replace=*/1);
  constexpr uint64_t kSize = 256 << 20;
  if (!ipc::AllocateSpoolRange(kSize)) _exit(2);
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  const uint64_t size = page_count * sysconf(_SC_PAGESIZE) + (uint64_t{200} << 20);
  if (const rlimit limit{size, size}; setrlimit(RLIMIT_AS, &limit) != 0) _exit(3);
  _exit(ipc::AllocateSpoolRange(kSize) ? 1 : 0);
}

TEST(SpoolMemoryDeathTest, TmpfsIsLimitedByTheAvailableMemory) {
  struct statfs status {};
  if (statfs(kTmpfsDirectory, &status) != 0 || status.f_type != TMPFS_MAGIC ||
      status.f_bavail * status.f_frsize < uint64_t{1} << 30) {
    GTEST_SKIP() << kTmpfsDirectory << " is not a tmpfs with 1 GiB of free space";
  }
  EXPECT_EXIT(AllocateWithMemoryLimit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace coflow
