// A fixture for tests of the rebuilding of lost and damaged copies.
#pragma once

#include "core/scenario.h"

namespace coflow {

class RebuildFixture : public ScenarioTest {
 protected:
  static constexpr HostId kReceiverHost = 0;
  static constexpr HostId kHolderHost = 1;
  static constexpr HostId kLeadHost = 2;
  static constexpr uint64_t kBlobBytes = 2'000'000;

  void CreateFlows(size_t flow_count, uint64_t size) {
    std::vector<ExpectedFlow> flows(flow_count, {0, kReceiverHost, kHolderHost});
    for (size_t index = 0; index < flow_count; ++index) flows[index].id = index;
    flow_size = size;
    stored = Create(kLeadHost, {.timeout = 200s, .flows = flows});
    Open(stored);
  }
  void StoreFlows(size_t flow_count, uint64_t size) {
    CreateFlows(flow_count, size);
    for (const ExpectedFlow& flow : stored.flows) Send(stored, flow, size);
    ExpectOnTime(stored);
  }
  void LoseDisk(HostId host) {
    if (GetHost(host).IsRunning()) GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void ExpectFlowsAfterDiskLoss(HostId host) {
    LoseDisk(host);
    if (!GetHost(kReceiverHost).IsRunning()) {
      ASSERT_TRUE(GetHost(kReceiverHost).Start());
    }
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), stored.flows.size());
  }
  // As `coflow metrics` reports it.
  uint64_t CountUnrepairedFlows(HostId host) {
    GetHost(host).ConfirmPeers();
    cluster->RunFor(10ms);
    return GetHost(host).GetMetrics().unrepaired_flows;
  }
  void WaitForRepair(HostId host, Duration timeout) {
    const Time deadline = cluster->GetTime() + timeout;
    while (CountUnrepairedFlows(host) > 0) ASSERT_LT(cluster->GetTime(), deadline);
  }
  // Inverts the first byte of each copy of the flow on the disk. A second call undoes that.
  void InvertFlowByte(HostId host, FlowId flow_id) {
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    const Bytes prefix = MakeContent(flow_id, 64).GetChunk();
    int inverted_count = 0;
    const std::vector<FileInfo> files = disk.ListFiles().value();
    for (const FileInfo& file : files) {
      std::vector<std::byte> bytes(file.size);
      ASSERT_TRUE(disk.Open(file.name, OpenMode::kRead).value()->Read(0, bytes));
      const auto found = std::search(bytes.begin(), bytes.end(), prefix.begin(), prefix.end());
      if (found != bytes.end())
        inverted_count += disk.CorruptByte(file.name, found - bytes.begin());
    }
    ASSERT_GT(inverted_count, 0);
  }
  std::string FindBlobName(HostId host) {
    const std::vector<FileInfo> files = GetHost(host).GetFileSystem().ListFiles().value();
    const auto blob = std::ranges::find_if(
        files, [](const FileInfo& file) { return file.name.starts_with("blob-"); });
    return blob == files.end() ? "" : blob->name;
  }

  Coflow stored;
  uint64_t flow_size = 0;
};

}  // namespace coflow
