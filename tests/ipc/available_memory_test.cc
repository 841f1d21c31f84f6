#include "base/available_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/available_cpus.h"

namespace coflow {
namespace {

TEST(AvailableMemoryTest, RespectsTheLimitsOfBothCgroupVersions) {
  const std::filesystem::path root =
      std::filesystem::path(testing::TempDir()) / ("cgroup-" + std::to_string(getpid()));
  const auto write_file = [&](const char* name, const char* text) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  write_file("jobs/memory.max", "9000\n");
  write_file("jobs/memory.stat", "anon 600\nfile 7000\nshmem 400\n");
  write_file("jobs/one/memory.max", "max\n");
  write_file("memory/jobs/memory.limit_in_bytes", "5000\n");
  write_file("memory/jobs/memory.stat", "cache 3000\nrss 0\ntotal_rss 2000\n");
  write_file("memory/jobs/one/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("version2", "0::/jobs/one\n");
  write_file("version1", "5:cpu,cpuacct:/\n4:memory:/jobs/one\n0::/\n");
  EXPECT_EQ(EstimateCgroupMemory(root / "version2", root), 8000);
  EXPECT_EQ(EstimateCgroupMemory(root / "version1", root), 3000);
  EXPECT_EQ(CountCgroupCpus(root / "version2", root), SIZE_MAX);
  write_file("jobs/cpu.max", "250000 100000\n");
  write_file("jobs/one/cpu.max", "max 100000\n");
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "10000\n");
  EXPECT_EQ(CountCgroupCpus(root / "version2", root), 2);
  EXPECT_EQ(CountCgroupCpus(root / "version1", root), 5);
  std::filesystem::remove_all(root);
}

TEST(AvailableMemoryTest, ReservedBytesAreUnavailableUntilTheReservationEnds) {
  std::optional<MemoryReservation> reservation(std::in_place, UINT64_MAX);
  EXPECT_EQ(EstimateAvailableMemory(), 0);
  reservation.reset();
  EXPECT_GT(EstimateAvailableMemory(), 0);
}

}  // namespace
}  // namespace coflow
