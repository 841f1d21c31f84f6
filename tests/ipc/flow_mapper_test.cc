#include "ipc/flow_mapper.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace coflow::ipc {
namespace {

int CountUnlinkedFileMappings() {
  std::ifstream mappings("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(mappings, line);) count += line.ends_with("(deleted)");
  return count;
}

TEST(FlowMapperTest, FlowsBeyondTheLimitShareOneMapping) {
  constexpr int kMappingLimit = 10;
  const auto make_bytes = [](size_t index) {
    return std::vector(5000 + index, static_cast<std::byte>(index));
  };
  const int initial_count = CountUnlinkedFileMappings();
  std::vector<PayloadRef> flows;
  for (FlowMapper mapper; flows.size() < 200;) {
    const std::vector<std::byte> bytes = make_bytes(flows.size());
    const Descriptor file(memfd_create("flow", MFD_CLOEXEC));
    ASSERT_EQ(write(file.Get(), bytes.data(), bytes.size()), std::ssize(bytes));
    const Result<PayloadRef> flow = mapper.MapFlow(file.Get(), bytes.size(), kMappingLimit);
    ASSERT_TRUE(flow) << flow.error().message;
    flows.push_back(*flow);
  }
  EXPECT_LE(CountUnlinkedFileMappings(), initial_count + kMappingLimit + 1);
  for (size_t index = 0; index < flows.size(); ++index)
    EXPECT_TRUE(std::ranges::equal(flows[index]->GetResidentBytes(), make_bytes(index))) << index;
}

}  // namespace
}  // namespace coflow::ipc
