#include <fmt/format.h>

#include "daemon/cluster_fixture.h"

namespace coflow {
namespace {

using FileRangeTest = ClusterTest;

size_t CountDescriptorsOfFile(pid_t process_id, const std::filesystem::path& path) {
  size_t count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process_id))) {
    std::error_code error;
    count += std::filesystem::read_symlink(entry, error).string().starts_with(path.string());
  }
  return count;
}

TEST_F(FileRangeTest, RangesOfAnUnlinkedFileArriveAndShareOneDescriptor) {
  StartCluster(2);
  std::vector<TestFlow> flows;
  std::vector<std::byte> contents;
  for (FlowId id = 0; id < 40; ++id) {
    flows.push_back({id, 1, 0, std::array<size_t, 5>{0, 100, 65'536, 65'537, 1'100'000}[id % 5]});
    std::ranges::copy(flows.back().GetBytes(), std::back_inserter(contents));
  }
  const auto path = directory_.GetPath() / "partitions";
  WriteFile(path, contents);
  TestCoflow coflow = CreateCoflow(flows);
  std::vector<FlowSource> sources;
  for (uint64_t offset = 0; const TestFlow& flow : flows) {
    sources.push_back(FlowSource::OpenFileRange(path, offset, flow.size).value());
    offset += flow.size;
    std::ofstream(path, std::ios::app) << "a later partition";
  }
  std::filesystem::remove(path);
  for (const TestFlow& flow : flows) {
    coflow.results.push_back(GetClient(1).Send(coflow.spec, flow.id, sources[flow.id]));
  }
  for (const pid_t process_id : {getpid(), cluster_->GetProcessId(1)}) {
    EXPECT_TRUE(WaitUntil([&] { return CountDescriptorsOfFile(process_id, path) == 1; }));
  }
  OpenCoflow(coflow);
  ExpectComplete(coflow);
  // The flows are not released, but the daemon has its own copies.
  EXPECT_TRUE(
      WaitUntil([&] { return CountDescriptorsOfFile(cluster_->GetProcessId(1), path) == 0; }));
}

TEST_F(FileRangeTest, ARangeBeyondTheFileIsRefused) {
  const auto path = directory_.GetPath() / "file";
  WriteFile(path, MakeBytes(100, 1));
  EXPECT_TRUE(IsOk(FlowSource::OpenFileRange(path, 100, 0)));
  for (const auto& [offset, size] :
       {std::pair<uint64_t, uint64_t>{101, 0}, {1, 100}, {2, UINT64_MAX}}) {
    EXPECT_TRUE(HasError(FlowSource::OpenFileRange(path, offset, size), ErrorCode::kInvalidArgument,
                         "exceed the file's 100 bytes"));
  }
}

}  // namespace
}  // namespace coflow
