#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <random>
#include <thread>

#include "config/joiner_config.h"
#include "config/key_file.h"
#include "daemon/cluster_fixture.h"
#include "ipc/descriptor.h"
#include "runtime/seed_monitor.h"

namespace coflow {
namespace {

class JoinerTest : public ClusterTest {
 protected:
  JoinerTest() { EXPECT_TRUE(IsOk(CreateKeyFile(GenerateKeyring(), key_file_))); }

  // A random loopback address keeps parallel tests apart.
  static std::string DrawAddress() {
    std::random_device random;
    return fmt::format("127.{}.{}.{}:7400", 1 + random() % 250, random() % 256, 1 + random() % 250);
  }
  Result<std::unique_ptr<Client>> Join(const std::string& seeds, const std::string& address = "") {
    return Client::JoinCluster({.seeds = seeds,
                                .key_file = key_file_,
                                .bind_address = address.empty() ? "127.0.0.1" : address});
  }
  // Returns the address of a host of the cluster file.
  std::string UseCluster(HostId seed) {
    const ClusterConfig config = LoadClusterConfig(cluster_->GetClusterFile()).value();
    key_file_ = config.GetKeyFilePath();
    return config.hosts.at(seed).address;
  }
  static void ServeShard(Client& client, uint64_t shard_id) {
    const auto handler = [shard_id](const Request& request) {
      request.Reply(fmt::format("{}:{}", shard_id, request.GetPayload().GetText()));
    };
    EXPECT_TRUE(IsOk(client.Serve("search", handler, {.shard_ids = {shard_id}})));
  }
  // Whether the shards 0 to `shard_count` - 1 all reply. No reply may be wrong.
  static bool GatherShards(Client& client, uint64_t shard_count) {
    static std::atomic<int> query_count = 0;
    const std::string query = std::to_string(++query_count);
    GatherOptions options{.service = "search", .request = query, .timeout = 2s};
    for (uint64_t id = 0; id < shard_count; ++id) options.shard_ids.push_back(id);
    const auto update = client.Gather(options, [&](const Reply& reply) {
      if (reply.error) return;
      EXPECT_EQ(reply.payload.GetText(), fmt::format("{}:{}", reply.shard_index, query));
    });
    return update && update->status == Status::kComplete;
  }

  std::filesystem::path key_file_ = directory_.GetPath() / "joiner.key";
};

TEST_F(JoinerTest, ExchangesGathersWithListedHostsAndInheritsTheirSettings) {
  StartCluster(3, 250);
  const auto joiner = Client::JoinCluster({.seeds = UseCluster(1),
                                           .key_file = key_file_,
                                           .name = "aggregator",
                                           .socket_path = directory_.GetPath() / "joiner.sock"})
                          .value();
  EXPECT_GE(joiner->GetHostId(), kFirstJoinerId);
  for (HostId host = 0; host < 3; ++host) ServeShard(GetClient(host), host);
  ServeShard(*joiner, 3);
  EXPECT_TRUE(WaitUntil([&] { return GatherShards(*joiner, 4) && GatherShards(GetClient(2), 4); }));
  EXPECT_EQ(joiner->ListHosts().value().at(3).name, "aggregator");
  EXPECT_EQ(GetClient(0).ListHosts().value().size(), 3);
  const auto info =
      nlohmann::json::parse(AdminClient::Connect(directory_.GetPath() / "joiner.sock", 60s)
                                ->Execute(AdminCommand::kGetInfo, "{}")
                                .value());
  EXPECT_EQ(info.at("link_mbps"), 250);
  EXPECT_EQ(info.at("is_shaped"), true);
}

TEST_F(JoinerTest, StoredCoflowsOnOrToAJoinerAreRefused) {
  StartCluster(3);
  const auto joiner = Join(UseCluster(0)).value();
  const TestCoflow coflow = CreateCoflow({{0, 1, joiner->GetHostId(), 100}});
  EXPECT_TRUE(HasError(GetClient(0).Open(coflow.spec, coflow.expected_flows),
                       ErrorCode::kInvalidArgument, "as stored coflows require"));
  const std::vector<std::byte> bytes(10);
  EXPECT_TRUE(HasError(
      GetClient(1).Send(coflow.spec, 0, FlowSource::Copy(bytes), joiner->GetHostId()).get(),
      ErrorCode::kInvalidArgument, "as stored coflows require"));
  EXPECT_TRUE(HasError(joiner->Send(coflow.spec, 0, FlowSource::Copy(bytes)).get(),
                       ErrorCode::kInvalidArgument, "runs only gathers"));
  RunCoflow(MakeAllToAll(3, 5000));
}

TEST_F(JoinerTest, GivesUpItsIdWhenTheClusterFileListsIt) {
  StartCluster(2);
  const auto joiner = Join(UseCluster(0)).value();
  const HostId id = joiner->GetHostId();
  ServeShard(*joiner, 0);
  ASSERT_TRUE(WaitUntil([&] { return GatherShards(GetClient(0), 1); }));
  EditConfig([&](ClusterConfig& config) {
    config.hosts.push_back({.id = id, .name = "added", .address = DrawAddress()});
  });
  ASSERT_TRUE(IsOk(ExecuteAdmin(0, AdminCommand::kReload)));
  EXPECT_TRUE(
      WaitUntil([&] { return joiner->GetHostId() != id && GatherShards(GetClient(0), 1); }));
}

TEST_F(JoinerTest, ErrorsNameTheSeedAndTheKeyFile) {
  const std::string seed = DrawAddress();
  EXPECT_TRUE(HasError(Join(seed), ErrorCode::kUnavailable, seed));
  const auto first = Join(seed, seed).value();
  key_file_ = directory_.GetPath() / "other.key";
  EXPECT_TRUE(HasError(Join(seed), ErrorCode::kNotFound, "other.key"));
  ASSERT_TRUE(IsOk(CreateKeyFile(GenerateKeyring(), key_file_)));
  EXPECT_TRUE(HasError(Join(seed), ErrorCode::kPermissionDenied, "other.key"));
  // A seed with the wrong key must not start a cluster of its own.
  const std::string address = DrawAddress();
  EXPECT_TRUE(HasError(Join(seed + "," + address, address), ErrorCode::kPermissionDenied, seed));
  EXPECT_TRUE(HasError(Join("no-port"), ErrorCode::kInvalidArgument, "no-port"));
  EXPECT_TRUE(HasError(Join(seed, "machine"), ErrorCode::kInvalidArgument, "bind_address"));
  EXPECT_TRUE(HasError(Client::JoinCluster({.seeds = seed, .zone = "a b"}),
                       ErrorCode::kInvalidArgument, "zone must be"));
}

TEST_F(JoinerTest, SeedMayBeAHostName) {
  const uint16_t port = FindFreePort(SOCK_DGRAM);
  const std::string seed = fmt::format("localhost:{}", port);
  const auto first = Join(seed, fmt::format("127.0.0.1:{}", port)).value();
  const auto second = Join(seed).value();
  ServeShard(*first, 0);
  EXPECT_TRUE(WaitUntil([&] { return GatherShards(*second, 1); }));
}

TEST_F(JoinerTest, SeedsThatStartTogetherWithOneIdFormOneCluster) {
  std::map<HostId, std::string> addresses_by_id;
  std::vector<std::string> addresses;
  while (addresses.empty()) {
    const std::string address = DrawAddress();
    const auto entry = addresses_by_id.emplace(ComputeJoinerId(address, 0), address).first;
    if (entry->second != address) addresses = {entry->second, address};
  }
  const std::string seeds = addresses[0] + "," + addresses[1];
  auto future = std::async(std::launch::async, [&] { return Join(seeds, addresses[0]).value(); });
  const auto second = Join(seeds, addresses[1]).value();
  const auto first = future.get();
  ServeShard(*first, 0);
  ServeShard(*second, 1);
  EXPECT_TRUE(WaitUntil([&] { return GatherShards(*first, 2) && GatherShards(*second, 2); }));
  EXPECT_NE(first->GetHostId(), second->GetHostId());
}

// K1771.
TEST_F(JoinerTest, ListsAndCallsTheHostsAsSoonAsItHasJoined) {
  StartCluster(3);
  for (HostId host = 0; host < 3; ++host) ServeShard(GetClient(host), host);
  EXPECT_EQ(Join(UseCluster(0)).value()->ListHosts().value().size(), 4);
  const auto update = Join(UseCluster(0))
                          .value()
                          ->Gather({.service = "search", .timeout = 30s, .shards = {{1}, {2}}},
                                   [](const Reply& /*reply*/) {});
  EXPECT_EQ(update.value().status, Status::kComplete);
}

TEST_F(JoinerTest, OnlyListedHostWaitsForItsJoinersAfterARestart) {
  StartCluster(1);
  const auto joiner = Join(UseCluster(0)).value();
  ServeShard(*joiner, 0);
  cluster_->StopHost(0);
  StartHost(0);
  const auto update = GetClient(0).Gather({.service = "search", .timeout = 30s, .shard_ids = {0}},
                                          [](const Reply& /*reply*/) {});
  EXPECT_EQ(update.value().status, Status::kComplete);
}

// K1857.
TEST_F(JoinerTest, SeedWithThePreviousKeyStartsNoSecondCluster) {
  const std::filesystem::path old_key_file = key_file_;
  Keyring keyring = LoadKeyFile(key_file_).value();
  keyring.keys.push_back(GenerateKeyring().keys.front());
  keyring.active_id = keyring.keys.back().id = keyring.active_id + 1;
  key_file_ = directory_.GetPath() / "rotated.key";
  ASSERT_TRUE(IsOk(CreateKeyFile(keyring, key_file_)));
  const std::string seed = DrawAddress();
  const auto first = Join(seed, seed).value();
  key_file_ = old_key_file;
  const std::string address = DrawAddress();
  EXPECT_TRUE(HasError(Join(seed + "," + address, address), ErrorCode::kPermissionDenied, seed));
}

// A socket that answers JoinRequests in the name of `host`.
class MockSeed {
 public:
  MockSeed(const std::string& address, const Keyring& keyring, HostId host)
      : opener_(host), sealer_(host, /*boot_id=*/1, keyring.keys.front()) {
    opener_.Configure(keyring, {}, /*first_joiner_id=*/0);
    const SocketAddress bind_address = ParseBindAddress(address, 0).value();
    EXPECT_EQ(bind(socket_.Get(), bind_address.GetSockaddr(), bind_address.GetSize()), 0);
  }

  // Returns the sender's id, which is kUnknownHost for a JoinRequest.
  std::optional<HostId> ReceiveDatagram(std::chrono::milliseconds timeout) {
    pollfd event{socket_.Get(), POLLIN};
    if (poll(&event, 1, static_cast<int>(timeout.count())) != 1) return std::nullopt;
    std::vector<std::byte> datagram(UINT16_MAX);
    socklen_t source_size = SocketAddress::kMaxSize;
    datagram.resize(recvfrom(socket_.Get(), datagram.data(), datagram.size(), 0,
                             source_.GetSockaddr(), &source_size));
    const OpenedEnvelope envelope = opener_.Open(datagram).value();
    if (envelope.peer == kUnknownHost)
      nonce_ = DecodeJoinMessage<JoinRequest>(envelope.plaintext).value().nonce;
    return envelope.peer;
  }
  void SendResponse() {
    std::vector<std::byte> datagram(kEnvelopeHeaderBytes);
    const JoinResponse response{.nonce = nonce_, .source_address = FormatAddress(source_)};
    Encoder{datagram}(response);
    datagram.resize(datagram.size() + kGcmTagBytes);
    EXPECT_TRUE(sealer_.Seal(kUnknownHost, datagram));
    sendto(socket_.Get(), datagram.data(), datagram.size(), 0, source_.GetSockaddr(),
           source_.GetSize());
  }
  [[nodiscard]] const SocketAddress& GetSource() const { return source_; }

 private:
  ipc::Descriptor socket_{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  EnvelopeOpener opener_;
  EnvelopeSealer sealer_;
  SocketAddress source_;  // Of the last datagram.
  uint64_t nonce_ = 0;
};

// K1854 and K1855.
TEST_F(JoinerTest, LaterSeedQueriesUseTheNodesSocketAndAwaitSlowResponses) {
  const std::string own_address = DrawAddress();
  const std::string seed_address = DrawAddress();
  const auto joiner = Join(own_address + "," + seed_address, own_address).value();
  MockSeed seed(seed_address, LoadKeyFile(key_file_).value(), 7);
  // Once the joiner has accepted a response, it sends to the seed under its own id.
  for (int count = 0; count < 10; ++count) {
    const HostId sender = seed.ReceiveDatagram(60s).value();
    if (sender == joiner->GetHostId()) return;
    ASSERT_EQ(FormatAddress(seed.GetSource()), own_address);
    std::this_thread::sleep_for(200ms);
    seed.SendResponse();
  }
  FAIL() << "the joiner has accepted none of the responses";
}

// K1852.
TEST_F(JoinerTest, KeepsThePublishedAddressOfAHostBehindASeedAddress) {
  const std::string own_address = DrawAddress();
  const std::string seed_address = DrawAddress();
  const auto lead = Join(own_address + "," + seed_address, own_address).value();
  const auto server = Join(own_address).value();
  ServeShard(*server, 0);
  ASSERT_TRUE(WaitUntil([&] { return GatherShards(*lead, 1); }));
  MockSeed seed(seed_address, LoadKeyFile(key_file_).value(), server->GetHostId());
  ASSERT_EQ(seed.ReceiveDatagram(200s), kUnknownHost);
  seed.SendResponse();
  std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(WaitUntil([&] { return GatherShards(*lead, 1); }));
  while (const std::optional<HostId> sender = seed.ReceiveDatagram(0ms))
    ASSERT_EQ(sender, kUnknownHost);
}

// K1853.
TEST_F(JoinerTest, SeedDoesNotPublishTheLoopbackAddressOfItsName) {
  const std::string seed = fmt::format("localhost:{}", FindFreePort(SOCK_DGRAM));
  const JoinOptions options{.seeds = seed, .key_file = key_file_};
  EXPECT_EQ(JoinCluster(options, /*uses_seed_port=*/true, 1).value().config.joiner->address, seed);
}

// K2162.
TEST_F(JoinerTest, JoinerOnItsSeedsMachineDoesNotPublishALoopbackAddress) {
  const uint16_t port = FindFreePort(SOCK_DGRAM);
  const std::string seed = fmt::format("127.0.0.1:{}", port);
  const auto first = Client::JoinCluster({.seeds = seed,
                                          .key_file = key_file_,
                                          .bind_address = seed,
                                          .address = fmt::format("localhost:{}", port)})
                         .value();
  const auto get_address = [&](const char* bind_address, BootId boot_id) {
    const JoinOptions options{.seeds = seed, .key_file = key_file_, .bind_address = bind_address};
    return JoinCluster(options, /*uses_seed_port=*/false, boot_id).value().config.joiner->address;
  };
  EXPECT_THAT(get_address("", 1), testing::StartsWith("localhost:"));
  EXPECT_THAT(get_address("127.0.0.1", 2), testing::StartsWith("127.0.0.1:"));
}

// K1780.
TEST_F(JoinerTest, JoinsOverAPathThatDropsTheFullResponse) {
  StartCluster(1, 1000);
  cluster_->KillHost(0);
  EditConfig([](ClusterConfig& config) {
    for (uint32_t uid = 1000; uid < 1040; ++uid) config.share_weights[uid] = 2;
  });
  StartHost(0);
  const std::string seed = UseCluster(0);
  size_t user_count = SIZE_MAX;
  for (const int mtu : {1500, 1400, 576}) {
    ASSERT_TRUE(IsOk(
        ExecuteAdmin(0, AdminCommand::kSetImpairments, nlohmann::json{{"path_mtu", mtu}}.dump())));
    const auto joined = JoinCluster({.seeds = seed, .key_file = key_file_}, false, mtu);
    ASSERT_TRUE(IsOk(joined));
    EXPECT_LT(joined->config.share_weights.size(), user_count);
    user_count = joined->config.share_weights.size();
  }
}

// K1856.
TEST(SeedMonitorTest, DoubtsTheOwnAddressOnlyWhileNothingArrives) {
  const Keyring keyring = GenerateKeyring();
  const auto link = OpenLink({.host = kFirstJoinerId,
                              .boot_id = 1,
                              .bind_address = {INADDR_LOOPBACK, 0},
                              .peers = {.keyring = keyring}})
                        .value();
  SeedMonitor monitor(std::make_shared<SeedAddresses>(std::vector<Endpoint>(), AF_INET), keyring, 2,
                      /*is_seed=*/false, "127.0.0.1:7400", Time());
  for (const auto& [datagram_count, is_in_doubt] :
       {std::pair(10, false), {20, false}, {20, true}, {21, false}}) {
    monitor.Poll(monitor.GetPollTime(), *link, /*host_count=*/2000, datagram_count);
    EXPECT_EQ(monitor.IsOwnAddressInDoubt(), is_in_doubt);
  }
}

// K1862.
TEST(JoinerNameTest, AnyMachineNameGivesAValidName) {
  EXPECT_EQ(DeriveJoinerName("search-7.east"), "search-7.east");
  EXPECT_EQ(DeriveJoinerName("204871936650"), "host-204871936650");
  EXPECT_EQ(DeriveJoinerName("(none)"), "host--none-");
}

TEST(JoinerSettingsTest, KeepWhatFitsAndIgnoreUnknownKeys) {
  ClusterConfig config{.link_mbps = 25'000, .data_directory = "/data", .node = {.mtu = 9000}};
  for (uint32_t uid = 0; uid < 100; ++uid) config.share_weights[uid] = 2;
  const std::string text = FormatJoinerSettings(config, 400);
  EXPECT_LE(text.size(), 400);
  const ClusterConfig parsed = ParseJoinerSettings("later_key = 1\n" + text).value();
  EXPECT_EQ(parsed.link_mbps, 25'000);
  EXPECT_EQ(parsed.node.mtu, 9000);
  EXPECT_EQ(parsed.data_directory, ClusterConfig().data_directory);
  EXPECT_EQ(parsed.share_weights.at(0), 2);
  EXPECT_TRUE(HasError(ParseJoinerSettings("mtu = 1"), ErrorCode::kInvalidArgument, "mtu"));
}

}  // namespace
}  // namespace coflow
