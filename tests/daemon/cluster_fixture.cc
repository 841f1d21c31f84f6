#include "daemon/cluster_fixture.h"

#include <sys/socket.h>

#include <set>

#include "cluster/cluster_files.h"
#include "ipc/descriptor.h"

namespace coflow {
namespace {

std::set<HostId> ListReceivers(const TestCoflow& coflow) {
  std::set<HostId> receivers;
  for (const TestFlow& flow : coflow.flows) receivers.insert(flow.receiver);
  return receivers;
}

}  // namespace

void ClusterTest::StartCluster(HostId host_count, double link_mbps) {
  auto cluster = LocalCluster::Start({.host_count = host_count,
                                      .link_mbps = link_mbps > 0 ? link_mbps : 1000,
                                      .shape_links = link_mbps > 0,
                                      .directory = directory_.GetPath() / "cluster",
                                      .daemon_path = COFLOWD_PATH,
                                      .log_stamps = true});
  if (!cluster) throw std::runtime_error(cluster.error().message);
  cluster_ = std::move(*cluster);
  for (HostId host = 0; host < host_count; ++host) {
    clients_.push_back(Client::Connect(cluster_->GetSocketPath(host)).value());
  }
}

void ClusterTest::StartEmbeddedCluster(HostId host_count, bool has_storage, double link_mbps) {
  const auto config = BuildTestConfig({.host_count = host_count,
                                       .link_mbps = link_mbps,
                                       .shape_links = false,
                                       .directory = directory_.GetPath()});
  WriteClusterFiles(config.value(), directory_.GetPath()).value();
  for (HostId host = 0; host < host_count; ++host) {
    auto client = Client::StartEmbedded(GetEmbeddedOptions(host, has_storage));
    if (!client) throw std::runtime_error(client.error().message);
    clients_.push_back(std::move(*client));
  }
}

EmbeddedOptions ClusterTest::GetEmbeddedOptions(HostId host, bool has_storage) const {
  const std::string name = fmt::format("host{}", host);
  return {.cluster_file = directory_.GetPath() / "cluster.toml",
          .host = name,
          .data_directory = has_storage ? directory_.GetPath() / name : "",
          .socket_path = directory_.GetPath() / (name + ".sock")};
}

std::filesystem::path ClusterTest::GetSocketPath(HostId host) const {
  return cluster_ ? cluster_->GetSocketPath(host) : GetEmbeddedOptions(host).socket_path;
}

void ClusterTest::TearDown() {
  if (!cluster_ || !HasFailure()) return;
  for (const HostId host : cluster_->GetHosts()) std::cerr << ReadText(cluster_->GetLogPath(host));
}

Result<nlohmann::json> ClusterTest::ExecuteAdmin(HostId host, AdminCommand command,
                                                 const std::string& arguments_json) {
  return AdminClient::Connect(GetSocketPath(host), 60s)
      .and_then([&](AdminClient admin) { return admin.Execute(command, arguments_json); })
      .map([](const std::string& text) { return nlohmann::json::parse(text); });
}

uint64_t ClusterTest::GetMetric(HostId host, const std::string& pointer) {
  return ExecuteAdmin(host, AdminCommand::kGetInfo)
      .value()
      .at(nlohmann::json::json_pointer(pointer));
}

void ClusterTest::EditConfig(const std::function<void(ClusterConfig&)>& edit) {
  ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
  edit(config);
  ASSERT_TRUE(IsOk(SaveClusterConfig(config, cluster_->GetClusterFile())));
}

void ClusterTest::StartHost(HostId host) {
  ASSERT_TRUE(IsOk(cluster_->StartHost(host)));
  const BootId boot_id = GetMetric(host, "/boot_id");
  ASSERT_TRUE(WaitUntil([&] {
    return GetClient(host).CreateSpec({.timeout = 1s}).value_or(CoflowSpec{}).lead_boot_id ==
           boot_id;
  }));
}

uint16_t ClusterTest::FindFreePort(int socket_type) {
  const ipc::Descriptor probe(socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  SocketAddress address(INADDR_LOOPBACK, 0);
  socklen_t size = address.GetSize();
  EXPECT_EQ(bind(probe.Get(), address.GetSockaddr(), size), 0);
  getsockname(probe.Get(), address.GetSockaddr(), &size);
  return address.GetPort();
}

TestCoflow ClusterTest::CreateCoflow(std::vector<TestFlow> flows, Duration timeout,
                                     bool finish_late, HostId lead) {
  TestCoflow coflow{.flows = std::move(flows)};
  for (const TestFlow& flow : coflow.flows) {
    coflow.expected_flows.push_back({flow.id, flow.receiver, flow.sender});
  }
  coflow.spec = GetClient(lead)
                    .CreateSpec({next_coflow_id_++, timeout, 1, finish_late, coflow.expected_flows})
                    .value();
  return coflow;
}

void ClusterTest::OpenCoflow(const TestCoflow& coflow) {
  ASSERT_TRUE(IsOk(GetClient(coflow.spec.lead).Open(coflow.spec, coflow.expected_flows)));
}

void ClusterTest::SendFlow(TestCoflow& coflow, const TestFlow& flow) {
  coflow.results.push_back(
      GetClient(flow.sender)
          .Send(coflow.spec, flow.id, FlowSource::Copy(flow.GetBytes()), flow.receiver));
}

void ClusterTest::SendFlows(TestCoflow& coflow) {
  for (const TestFlow& flow : coflow.flows) SendFlow(coflow, flow);
}

void ClusterTest::ExpectComplete(TestCoflow& coflow) {
  const auto update = GetClient(coflow.spec.lead).Wait(coflow.spec);
  ASSERT_TRUE(IsOk(update));
  ASSERT_EQ(update->status, Status::kComplete) << GetName(update->miss_reason);
  for (auto& result : std::exchange(coflow.results, {})) ASSERT_TRUE(IsOk(result.get()));
  ExpectBytes(coflow);
}

void ClusterTest::ExpectBytes(const TestCoflow& coflow) {
  for (const HostId receiver : ListReceivers(coflow)) {
    const auto read = GetClient(receiver).Read(coflow.spec);
    ASSERT_TRUE(IsOk(read)) << "host " << receiver;
    EXPECT_THAT(read->missing_flows, testing::IsEmpty());
    size_t index = 0;
    for (const TestFlow& flow : coflow.flows) {
      if (flow.receiver != receiver) continue;
      ASSERT_LT(index, read->flows.size());
      ASSERT_EQ(read->flows[index].id, flow.id);
      ASSERT_TRUE(std::ranges::equal(read->flows[index++].bytes, flow.GetBytes())) << flow.id;
    }
    EXPECT_EQ(index, read->flows.size());
  }
}

void ClusterTest::ReleaseCoflow(const TestCoflow& coflow) {
  for (const HostId receiver : ListReceivers(coflow)) {
    EXPECT_TRUE(IsOk(GetClient(receiver).Release(coflow.spec)));
  }
}

void ClusterTest::RunCoflow(std::vector<TestFlow> flows, Duration timeout, HostId lead) {
  TestCoflow coflow = CreateCoflow(std::move(flows), timeout, false, lead);
  OpenCoflow(coflow);
  SendFlows(coflow);
  ExpectComplete(coflow);
  ReleaseCoflow(coflow);
}

std::vector<TestFlow> ClusterTest::MakeAllToAll(HostId host_count, size_t size) {
  std::vector<TestFlow> flows;
  for (HostId sender = 0; sender < host_count; ++sender) {
    for (HostId receiver = 0; receiver < host_count; ++receiver) {
      flows.push_back({flows.size(), sender, receiver, size + flows.size()});
    }
  }
  return flows;
}

}  // namespace coflow
