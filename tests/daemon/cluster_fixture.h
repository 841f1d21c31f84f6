// Real daemons on the loopback interface, with one client for each.
#pragma once

#include <nlohmann/json.hpp>

#include "client/admin_client.h"
#include "cluster/local_cluster.h"
#include "coflow/client.h"
#include "config/cluster_config.h"
#include "ipc/test_data.h"

namespace coflow {

using namespace std::chrono_literals;

struct TestFlow {
  FlowId id = 0;
  HostId sender = 0;
  HostId receiver = 0;
  size_t size = 0;

  [[nodiscard]] std::vector<std::byte> GetBytes() const { return MakeBytes(size, id); }
};

// Host 0 leads unless a test says otherwise.
struct TestCoflow {
  CoflowSpec spec;
  std::vector<TestFlow> flows;
  std::vector<ExpectedFlow> expected_flows;
  std::vector<std::future<Result<>>> results;
};

class ClusterTest : public testing::Test {
 protected:
  // Links are shaped if `link_mbps` is nonzero.
  void StartCluster(HostId host_count, double link_mbps = 0);
  // Each host's node runs in this process. `cluster_` stays null.
  void StartEmbeddedCluster(HostId host_count, bool has_storage = false, double link_mbps = 1000);
  [[nodiscard]] EmbeddedOptions GetEmbeddedOptions(HostId host, bool has_storage = false) const;
  [[nodiscard]] std::filesystem::path GetSocketPath(HostId host) const;
  Client& GetClient(HostId host) { return *clients_.at(host); }
  Result<nlohmann::json> ExecuteAdmin(HostId host, AdminCommand command,
                                      const std::string& arguments_json = "{}");
  // `pointer` is a JSON pointer into the result of kGetInfo.
  uint64_t GetMetric(HostId host, const std::string& pointer);
  void EditConfig(const std::function<void(ClusterConfig&)>& edit);
  // Starts a stopped daemon and waits until its client has reconnected.
  void StartHost(HostId host);
  static uint16_t FindFreePort(int socket_type);

  TestCoflow CreateCoflow(std::vector<TestFlow> flows, Duration timeout = 100s,
                          bool finish_late = false, HostId lead = 0);
  void OpenCoflow(const TestCoflow& coflow);
  void SendFlow(TestCoflow& coflow, const TestFlow& flow);
  void SendFlows(TestCoflow& coflow);
  // The status is complete, every Send succeeded, and ExpectBytes.
  void ExpectComplete(TestCoflow& coflow);
  void ExpectBytes(const TestCoflow& coflow);
  void ReleaseCoflow(const TestCoflow& coflow);
  // Every step, from Open to Release.
  void RunCoflow(std::vector<TestFlow> flows, Duration timeout = 100s, HostId lead = 0);
  static std::vector<TestFlow> MakeAllToAll(HostId host_count, size_t size);

  void TearDown() override;

  TemporaryDirectory directory_;
  std::unique_ptr<LocalCluster> cluster_;
  std::vector<std::unique_ptr<Client>> clients_;
  CoflowId next_coflow_id_ = 1;
};

}  // namespace coflow
