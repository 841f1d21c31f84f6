// Real nodes without disks, on a network with addresses and a fixed delay. Unlike SimulatedCluster
// it models no ports, CPUs or jobs, and a test decides when and how each machine joins. It suits
// the directory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <random>

#include "core/node.h"
#include "sim/event_queue.h"
#include "sim/peer_addresses.h"

namespace coflow {

class AddressedNetwork;

class Machine final : private Environment {
 public:
  // The replies of one request, in order.
  using Replies = std::vector<NodeReply>;

  Machine(AddressedNetwork& network, size_t index);

  // As the host of the cluster file whose id is this machine's index.
  void StartListed();
  // Without a `seed` it starts a new cluster. With `host`, it takes that id although it is offered
  // another, as if two seeds had offered it at once.
  void Join(Machine* seed, std::optional<HostId> host = std::nullopt);
  // What the runtime's SeedMonitor does.
  void ContactSeed(const Machine& seed);
  void Kill();
  void Stop();
  void SetPaused(bool is_paused);
  // For the inputs that a driver gives directly. A Poll follows.
  Node& GetMutableNode();
  // As if its node had sent `plaintext`.
  void SendDatagram(HostId peer, Bytes plaintext);

  std::shared_ptr<const Replies> Submit(ClientRequest request, uint32_t uid = 0);
  // Replaces the job's registration, which it renews at each start. A call's reply is the text
  // "<version>/<shard id>/<request>".
  std::shared_ptr<const Replies> Serve(std::vector<uint64_t> shard_ids, std::string version = "");
  // Ends all of the job's registrations.
  void Disconnect();
  std::shared_ptr<const Replies> Gather(std::vector<uint64_t> shard_ids, std::string_view request,
                                        Duration timeout);

  [[nodiscard]] bool IsRunning() const { return node_ != nullptr; }
  [[nodiscard]] size_t GetIndex() const { return index_; }
  [[nodiscard]] HostId GetHostId() const { return host_; }
  [[nodiscard]] std::string GetAddress() const { return FormatMachineAddress(index_); }
  [[nodiscard]] uint64_t GetSentCount() const { return sent_count_; }
  [[nodiscard]] uint64_t GetConflictCount() const { return conflict_count_; }
  [[nodiscard]] const Node& GetNode() const { return *node_; }
  [[nodiscard]] std::vector<ListedHost> ListHosts() const;

  HostLabels labels;

 private:
  struct Datagram {
    size_t source_index = 0;
    HostId destination = kUnknownHost;
    DatagramOrigin origin;
    std::vector<std::byte> plaintext;
  };

  MutableBytes ReserveDatagram() override;
  void CommitDatagram(const DatagramHeader& header, size_t size) override;
  void AdoptSourceAddress(HostId peer) override { addresses_.AdoptSourceAddress(peer); }
  bool RefreshAddress(HostId peer) override { return addresses_.RefreshAddress(peer); }
  void RestoreConfiguredAddress(HostId peer) override { addresses_.RestoreConfiguredAddress(peer); }
  void SetPeerAddress(HostId peer, std::string_view address) override {
    addresses_.SetPeerAddress(peer, address);
  }
  void ReportIdConflict(std::string_view address) override;
  void SendReply(RequestHandle handle, NodeReply reply) override;

  void StartNode(HostId host, bool is_joiner);
  void TakeAnotherId();
  void Receive(Datagram datagram);
  void Poll();

  AddressedNetwork& network_;
  size_t index_;
  HostId host_ = kUnknownHost;
  BootId boot_id_ = 0;
  bool is_paused_ = false;
  uint64_t sent_count_ = 0;
  uint64_t conflict_count_ = 0;
  uint64_t last_request_id_ = 0;
  std::optional<ServeRequest> registration_;
  uint64_t registration_id_ = 0;
  PeerAddresses addresses_;
  absl::flat_hash_map<HostId, uint64_t> next_sequences_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Replies>> replies_;
  std::vector<AnswerRequest> answers_;
  std::vector<Datagram> socket_buffer_;  // While it is paused.
  Alarm alarm_;
  std::unique_ptr<Node> node_;
};

struct AddressedNetworkOptions {
  uint64_t seed = 1;
  size_t listed_count = 0;  // The hosts of the cluster file, which start at once.
  // Whether those have completed their handshakes with each other.
  bool is_verified = false;
  Duration delay = std::chrono::microseconds(200);  // One way, plus up to half as much.
  double loss = 0;
  size_t path_mtu = SIZE_MAX;  // Larger packets are dropped.
};

class AddressedNetwork {
 public:
  static constexpr const char* kService = "search";

  explicit AddressedNetwork(const AddressedNetworkOptions& network_options);

  // It is not running.
  Machine& AddMachine() { return machines.emplace_back(*this, machines.size()); }
  [[nodiscard]] Time GetTime() const { return queue.GetTime(); }
  void RunFor(Duration duration);
  // Tests `condition` in each millisecond. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);

  AddressedNetworkOptions options;
  EventQueue queue;
  std::mt19937_64 random{options.seed};
  // Whether datagrams from one machine's index to another's are dropped.
  std::function<bool(size_t, size_t)> is_blocked;
  // Runs after a machine has handled a datagram.
  std::function<void(const Machine&, Bytes plaintext)> on_datagram;

 private:
  friend class Machine;

  std::shared_ptr<const Membership> membership_;
  std::unique_ptr<Policy> policy_ = CreateDeadlinePolicy();
  std::vector<std::byte> reserved_ = std::vector<std::byte>(NodeOptions().mtu);

 public:
  std::deque<Machine> machines;
};

}  // namespace coflow
