// A fixture for faults of one owner and its witnesses.
#pragma once

#include "core/scenario.h"

namespace coflow {

// Host 0 leads and receives, and its first witnesses are the next hosts. The last host sends.
class QuorumTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 30'000;

  void SetUp() override { StartCluster(6); }
  void StartCluster(size_t host_count, const std::vector<HostId>& absent_hosts = {}) {
    Start({.host_count = host_count, .node = {.allow_single_copy = allow_single_copy}});
    RemoveHosts(absent_hosts);
    sender = static_cast<HostId>(host_count - 1);
    cluster->RunFor(1s);
  }
  void LoseHost(HostId host) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void RemoveHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) LoseHost(host);
    cluster->SetMembers(hosts, false);
  }
  void StartHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) ASSERT_TRUE(GetHost(host).Start());
  }
  void AddHosts(const std::vector<HostId>& hosts) {
    cluster->SetMembers(hosts, true);
    StartHosts(hosts);
  }
  bool DrainHost(HostId host) {
    GetHost(host).SetDraining(true);
    return cluster->RunUntil([&] { return GetHost(host).GetMetrics().witnessed_hosts == 0; }, 20s);
  }
  using Snapshots = std::map<HostId, MemoryFileSystem::Snapshot>;
  Snapshots TakeSnapshots(const std::vector<HostId>& hosts) {
    Snapshots snapshots;
    for (const HostId host : hosts) snapshots[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    return snapshots;
  }
  // Of every host but host 0.
  Snapshots TakeOtherSnapshots() {
    Snapshots snapshots;
    for (HostId host = 1; host <= sender; ++host)
      snapshots[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    return snapshots;
  }
  // Stops all those hosts, and starts them from backups of their files, with new directory ids.
  void RestoreFiles(const Snapshots& snapshots) {
    for (const auto& [host, snapshot] : snapshots) {
      GetHost(host).Kill();
      GetHost(host).RestoreDisk(snapshot, RestoreKind::kFiles);
    }
    for (const auto& [host, snapshot] : snapshots) StartHosts({host});
  }
  // An undeclared rollback of each block device in turn, which keeps the directory ids.
  void RestoreSnapshots(const Snapshots& snapshots) {
    for (const auto& [host, snapshot] : snapshots) {
      GetHost(host).Kill();
      GetHost(host).GetFileSystem().Restore(snapshot);
      StartHosts({host});
    }
  }
  void RestoreReceiver(const MemoryFileSystem::Snapshot& snapshot) {
    RestoreSnapshots({{0, snapshot}});
  }
  uint64_t CountLaggingWitnesses() {
    for (HostId host = 0; host < cluster->GetOptions().host_count; ++host)
      GetHost(host).ConfirmPeers();
    cluster->RunFor(100ms);
    return cluster->SumMetrics().lagging_witnesses;
  }

  Coflow LaunchCoflow() {
    return Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
  }
  Coflow StoreCoflow() {
    Coflow coflow = LaunchCoflow();
    EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
    return coflow;
  }
  std::optional<ErrorCode> ReleaseCoflow(const Coflow& coflow) {
    return GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec}));
  }
  bool IsReadable(const Coflow& coflow) { return ReadVerified(coflow, 0, kFlowBytes).size() == 1; }
  std::optional<ErrorCode> GetReadError(const Coflow& coflow) {
    return GetError(GetHost(0).Submit(ReadRequest{coflow.spec}));
  }
  void ExpectQuarantine(const Coflow& coflow) {
    EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(ReadVerified(coflow, 0, kFlowBytes, /*allow_unknown_status=*/true).size(), 1U);
  }
  HistoryState GetHistoryState(HostId host = 0) {
    return GetHost(host).GetNode().GetHistoryStatus().state;
  }
  void ExpectUnavailableRead(const Coflow& coflow, const std::string& cause) {
    const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
    ASSERT_EQ(GetError(read), ErrorCode::kUnavailable);
    EXPECT_THAT(read->GetLast<Error>()->message, testing::HasSubstr(cause));
  }

  HostId sender = 0;
  bool allow_single_copy = false;  // For the next StartCluster.
};

}  // namespace coflow
