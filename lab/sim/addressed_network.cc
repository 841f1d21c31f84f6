#include "sim/addressed_network.h"

#include <fmt/format.h>

#include "harness/random.h"
#include "wire/join_messages.h"

namespace coflow {
namespace {

constexpr ClientId kMachineClientId = 1;
constexpr double kMachineLinkMbps = 10'000;
constexpr size_t kMaxPausedDatagramCount = 2000;

PayloadRef MakeTextPayload(std::string_view text) {
  return MemoryPayload::Copy(std::as_bytes(std::span(text)));
}

}  // namespace

Machine::Machine(AddressedNetwork& network, size_t index)
    : network_(network), index_(index), alarm_(network.queue, [this] { Poll(); }) {}

void Machine::StartNode(HostId host, bool is_joiner) {
  NodeOptions options{.host = host, .boot_id = network_.random() | 1};
  options.start_unix_seconds = network_.GetTime().time_since_epoch() / std::chrono::seconds(1);
  options.membership = is_joiner ? std::make_shared<Membership>() : network_.membership_;
  options.identity = {fmt::format("machine{}", index_), GetAddress(), labels};
  if (is_joiner) options.joiner_link_mbps = kMachineLinkMbps;
  if (!is_joiner && boot_id_ == 0 && network_.options.is_verified) {
    options.get_verified_boot_id = [seed = network_.options.seed](HostId peer) {
      return HashValues(seed, peer) | 1;
    };
    options.get_handshake_time = [](HostId /*host*/) { return Time(); };
    options.boot_id = options.get_verified_boot_id(host);
  }
  host_ = host;
  boot_id_ = options.boot_id;
  replies_.clear();
  answers_.clear();
  node_ = std::make_unique<Node>(std::move(options), static_cast<Environment&>(*this), nullptr,
                                 *network_.policy_, network_.GetTime());
  registration_id_ = 0;
  if (registration_) Serve(registration_->options.shard_ids, registration_->options.version);
  alarm_.Set(network_.GetTime());
}

void Machine::StartListed() {
  addresses_ = PeerAddresses(network_.options.listed_count);
  StartNode(static_cast<HostId>(index_), /*is_joiner=*/false);
}

void Machine::Join(Machine* seed, std::optional<HostId> host) {
  if (!host && seed != nullptr) host = seed->node_->OfferId(network_.GetTime(), GetAddress(), 0);
  StartNode(host.value_or(ComputeJoinerId(GetAddress(), 0)), /*is_joiner=*/true);
  if (seed != nullptr) ContactSeed(*seed);
}

void Machine::ContactSeed(const Machine& seed) {
  if (seed.host_ == host_) return;
  if (!node_->HasLiveRecord(seed.host_)) SetPeerAddress(seed.host_, seed.GetAddress());
  node_->HandleSeed(network_.GetTime(), seed.host_);
  alarm_.Set(network_.GetTime());
}

Node& Machine::GetMutableNode() {
  node_->AdvanceTime(network_.GetTime());
  alarm_.Set(network_.GetTime());
  return *node_;
}

void Machine::Kill() {
  node_.reset();
  is_paused_ = false;
  addresses_ = PeerAddresses();
  next_sequences_.clear();
  socket_buffer_.clear();
}

void Machine::Stop() {
  node_->PrepareShutdown(network_.GetTime());
  Kill();
}

void Machine::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  for (Datagram& datagram : std::exchange(socket_buffer_, {})) Receive(std::move(datagram));
  alarm_.Set(network_.GetTime());
}

std::shared_ptr<const Machine::Replies> Machine::Submit(ClientRequest request, uint32_t uid) {
  const uint64_t request_id = kServeTimeFlag | ++last_request_id_;
  auto replies = replies_[request_id] = std::make_shared<Replies>();
  node_->HandleRequest(network_.GetTime(), {kMachineClientId, request_id}, uid, std::move(request));
  alarm_.Set(network_.GetTime());
  return replies;
}

std::shared_ptr<const Machine::Replies> Machine::Serve(std::vector<uint64_t> shard_ids,
                                                       std::string version) {
  registration_ = {AddressedNetwork::kService,
                   {.concurrency = 1000, .shard_ids = shard_ids, .version = version}};
  if (registration_id_ != 0) {
    return Submit(
        ServiceUpdateRequest{registration_id_, {std::move(shard_ids), std::move(version)}});
  }
  auto replies = Submit(*registration_);
  registration_id_ = kServeTimeFlag | last_request_id_;
  return replies;
}

void Machine::Disconnect() {
  registration_.reset();
  registration_id_ = 0;
  GetMutableNode().HandleDisconnect(kMachineClientId);
}

std::shared_ptr<const Machine::Replies> Machine::Gather(std::vector<uint64_t> shard_ids,
                                                        std::string_view request,
                                                        Duration timeout) {
  return Submit(GatherRequest{.service = AddressedNetwork::kService,
                              .deadline = network_.GetTime() + timeout,
                              .timeout = timeout,
                              .requests = {MakeTextPayload(request)},
                              .shard_ids = std::move(shard_ids)});
}

std::vector<ListedHost> Machine::ListHosts() const {
  std::vector<ListedHost> hosts;
  for (std::optional<HostId> cursor = 0; cursor;) {
    DirectoryPage page = node_->ListDirectory(*cursor);
    std::ranges::move(page.hosts, std::back_inserter(hosts));
    cursor = page.cursor;
  }
  return hosts;
}

void Machine::SendDatagram(HostId peer, Bytes plaintext) {
  CopyBytes(plaintext, ReserveDatagram().data());
  CommitDatagram({.peer = peer}, plaintext.size());
}

MutableBytes Machine::ReserveDatagram() { return network_.reserved_; }

void Machine::CommitDatagram(const DatagramHeader& header, size_t size) {
  ++sent_count_;
  const std::optional<size_t> index = addresses_.FindDestination(header);
  const auto begin = network_.reserved_.begin();
  Datagram datagram{index_,
                    header.peer,
                    {host_, boot_id_, next_sequences_[header.peer]++},
                    {begin, begin + static_cast<ptrdiff_t>(size)}};
  const AddressedNetworkOptions& options = network_.options;
  if (!index || *index >= network_.machines.size() ||
      size + kEnvelopeBytes + kIpUdpBytes > options.path_mtu ||
      (network_.is_blocked && network_.is_blocked(index_, *index)) ||
      std::generate_canonical<double, 32>(network_.random) < options.loss) {
    return;
  }
  // One path has one delay, so its datagrams stay in order.
  const Duration jitter(HashValues(options.seed, index_, *index) % (options.delay.count() / 2));
  network_.queue.Schedule(
      network_.GetTime() + options.delay + jitter,
      [&machine = network_.machines[*index], datagram = std::move(datagram)]() mutable {
        machine.Receive(std::move(datagram));
      });
}

// The envelope refuses a datagram that was sealed for another id.
void Machine::Receive(Datagram datagram) {
  if (!node_ || datagram.destination != host_) return;
  if (is_paused_) {
    if (socket_buffer_.size() < kMaxPausedDatagramCount)
      socket_buffer_.push_back(std::move(datagram));
    return;
  }
  addresses_.SetSource(datagram.source_index);
  node_->HandleDatagram(network_.GetTime(), datagram.origin, datagram.plaintext);
  alarm_.Set(network_.GetTime());
  if (network_.on_datagram) network_.on_datagram(*this, datagram.plaintext);
}

void Machine::ReportIdConflict(std::string_view /*address*/) {
  ++conflict_count_;
  network_.queue.Schedule(network_.GetTime(), [this, boot_id = boot_id_] {
    if (node_ && boot_id_ == boot_id) TakeAnotherId();
  });
}

// As NodeRuntime::TakeAnotherId.
void Machine::TakeAnotherId() {
  const std::vector<HostId> contacts = node_->ListContacts();
  StartNode(*node_->OfferId(network_.GetTime(), GetAddress(), network_.random()), true);
  for (const HostId contact : contacts) node_->HandleSeed(network_.GetTime(), contact);
}

void Machine::SendReply(RequestHandle handle, NodeReply reply) {
  if (const auto* call = std::get_if<ServiceCall>(&reply)) {
    const Bytes request = call->payload->GetResidentBytes();
    const PayloadRef payload = MakeTextPayload(fmt::format(
        "{}/{}/{}", call->version, call->shard_id.value_or(0),
        std::string_view(reinterpret_cast<const char*>(request.data()), request.size())));
    answers_.push_back({call->call_id, network_.GetTime(),
                        ComputeChecksum(payload->GetResidentBytes()), payload, network_.GetTime()});
  } else if (const auto found = replies_.find(handle.request_id); found != replies_.end()) {
    found->second->push_back(std::move(reply));
  }
}

void Machine::Poll() {
  if (!node_ || is_paused_) return;
  const Time now = network_.GetTime();
  for (AnswerRequest& answer : std::exchange(answers_, {}))
    node_->HandleRequest(now, {kMachineClientId, 0}, 0, std::move(answer));
  const Time timeout = node_->Poll(now);
  alarm_.Set(answers_.empty() ? timeout : now);
}

AddressedNetwork::AddressedNetwork(const AddressedNetworkOptions& network_options)
    : options(network_options),
      membership_(std::make_shared<Membership>(
          Membership{std::vector(options.listed_count, kMachineLinkMbps)})) {
  while (machines.size() < options.listed_count) AddMachine().StartListed();
}

void AddressedNetwork::RunFor(Duration duration) {
  for (const Time end_time = GetTime() + duration; queue.RunNext(end_time);) {
  }
}

bool AddressedNetwork::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  for (const Time end_time = GetTime() + timeout; !condition();
       RunFor(std::chrono::milliseconds(1))) {
    if (GetTime() >= end_time) return false;
  }
  return true;
}

}  // namespace coflow
