// Joining a cluster without a cluster file, and being a seed for hosts that do.
#include <nlohmann/json.hpp>
#include <thread>

#include "base/queues.h"
#include "config/joiner_config.h"
#include "runtime/log.h"
#include "runtime/node_runtime.h"
#include "runtime/process.h"

namespace coflow {
namespace {

// Anybody can cause a refusal, so they are limited.
constexpr Duration kJoinRefusalInterval = std::chrono::milliseconds(1);
constexpr size_t kJoinResponseOverheadBytes = 80;
// Only the responses to a joiner's later requests are followed by copies with fewer users.
constexpr uint64_t kFullJoinResponseCount = 2;
constexpr size_t kIpv6MinPlaintextBytes = 1280 - 20 - kIpUdpBytes - kEnvelopeBytes;
constexpr size_t kMinPlaintextBytes = kMinMtu - kIpUdpBytes - kEnvelopeBytes;
constexpr Duration kHostListPollInterval = std::chrono::milliseconds(2);
constexpr size_t kMaxDeferredListingCount = 4096;

nlohmann::json DescribeHost(const ListedHost& host, absl::FunctionRef<bool(uint32_t)> is_visible) {
  const HostRecord& record = host.record;
  nlohmann::json json{{"id", host.id},
                      {"name", record.name},
                      {"address", record.address},
                      {"rack", record.labels.rack},
                      {"zone", record.labels.zone},
                      {"is_joiner", record.is_joiner},
                      {"is_suspected", host.is_suspected},
                      {"registrations", nlohmann::json::array()}};
  for (const ShardRegistration& registration : record.registrations) {
    if (!is_visible(registration.owner_uid)) continue;
    json["registrations"].push_back({{"service", registration.service},
                                     {"owner_uid", registration.owner_uid},
                                     {"version", registration.version},
                                     {"weight", registration.weight},
                                     {"shard_ids", registration.shard_ids}});
  }
  return json;
}

// Other machines reach a joiner on the seed's machine as they reach the seed.
std::string ChooseJoinerAddress(const JoinRequest& request, const SocketAddress& source,
                                std::string_view seed_address) {
  const Result<Endpoint> seed = ParseEndpoint(seed_address);
  if (!source.IsLoopback() || !request.is_bound_to_all_addresses || !seed)
    return FormatAddress(source);
  const std::optional<SocketAddress> address = ParseNumericAddress(*seed);
  if (!address) return fmt::format("{}:{}", seed->host, source.GetPort());
  const bool is_usable = !address->IsLoopback() && IsLocalAddress(*address) &&
                         (address->GetFamily() == AF_INET || source.GetFamily() == AF_INET6);
  return FormatAddress(is_usable ? address->WithPort(source.GetPort()) : source);
}

}  // namespace

Result<> NodeRuntime::JoinThroughSeed() {
  // A daemon may start before its seed, or before the seed's name exists. A job gets the error.
  Result<JoinedCluster> joined;
  for (bool is_seed_absent = false;;) {
    const Time retry_time = Clock::now() + kJoinTimeout;
    joined = GenerateBootId().and_then([&](BootId boot_id) {
      return JoinCluster(*options_.join, /*uses_seed_port=*/!options_.is_embedded, boot_id,
                         &is_seed_absent);
    });
    if (joined || options_.is_embedded || !std::exchange(is_seed_absent, false)) break;
    LogEvent(spdlog::level::warn, "waiting_for_seed", joined.error().message);
    std::this_thread::sleep_until(retry_time);
  }
  if (!joined) return tl::unexpected(joined.error());
  config_ = std::move(joined->config);
  host_ = *config_.GetEffectiveHost(config_.joiner->id);
  if (!options_.is_embedded && options_.socket_path.empty())
    options_.socket_path = host_.socket_path;
  if (!joined->seed && !options_.is_embedded) {
    LogEvent(spdlog::level::info, "new_cluster",
             fmt::format("no other seed of {:?} responds, so this host starts a cluster",
                         options_.join->seeds));
  }
  first_seed_ = std::move(joined->seed);
  return GenerateBootId().map([&](BootId boot_id) {
    seed_monitor_ =
        std::make_unique<SeedMonitor>(joined->query.seeds, joined->query.keyring, boot_id,
                                      joined->is_seed, host_.address, Clock::now());
    seed_check_time_ = seed_monitor_->GetPollTime();
  });
}

// The queried address can lead to another host each time, so a published one takes precedence.
void NodeRuntime::ReportSeed(const SeedResponse& seed) {
  if (seed.seed == host_.id) return;
  if (!node_->HasLiveRecord(seed.seed))
    link_->SetPeerAddress(seed.seed, FormatAddress(seed.address));
  has_only_messages_ = false;
  node_->HandleSeed(now_, seed.seed);
}

Time NodeRuntime::CheckSeeds() {
  if (now_ < seed_check_time_) return seed_check_time_;
  if (now_ >= seed_monitor_->GetPollTime()) {
    const NodeMetrics metrics = node_->GetMetrics();
    seed_monitor_->Poll(now_, *link_, metrics.directory_hosts, metrics.datagrams_received);
  }
  if (!IsHostListLoading()) {
    for (const auto& send_listing : std::exchange(deferred_host_listings_, {})) {
      send_listing();
      tasks_.Wake();  // The reply needs a Flush.
    }
  }
  seed_check_time_ =
      deferred_host_listings_.empty() ? seed_monitor_->GetPollTime() : now_ + kHostListPollInterval;
  return seed_check_time_;
}

bool NodeRuntime::TryDeferHostListing(std::function<void()> send_listing) {
  if (!IsHostListLoading() || deferred_host_listings_.size() == kMaxDeferredListingCount)
    return false;
  deferred_host_listings_.push_back(std::move(send_listing));
  seed_check_time_ = now_;
  return true;
}

bool NodeRuntime::IsHostListLoading() const {
  return config_.joiner && Clock::now() < node_->GetDirectoryLoadDeadline();
}

void NodeRuntime::HandleJoinResponse(const ReceivedDatagram& datagram) {
  const std::optional<SeedResponse> seed = seed_monitor_->HandleResponse(datagram);
  if (!seed || seed->boot_id == boot_id_) return;
  // Two nodes with one id cannot exchange records, and both may be alone.
  if (seed->seed == host_.id && seed->boot_id < boot_id_)
    return ReportIdConflict(FormatAddress(seed->address));
  // Seeds on different networks see different addresses, so a difference alone proves nothing.
  const std::string& address = seed->message.source_address;
  if (!seed_monitor_->IsOwnAddressInDoubt() || address == host_.address ||
      !options_.join->address.empty() || seed->address.IsLoopback() ||
      !ParseEndpoint(host_.address).map(ParseNumericAddress).value_or(std::nullopt)) {
    return ReportSeed(*seed);
  }
  LogEvent(spdlog::level::warn, "address_changed",
           fmt::format("this host's address has changed from {} to {}; it takes another id",
                       host_.address, address));
  host_.address = config_.joiner->address = address;
  seed_monitor_->SetOwnAddress(address);
  first_seed_ = seed;
  ScheduleIdChange();
}

void NodeRuntime::PrepareJoinResponses() {
  const size_t max_size = link_->ReserveDatagram().size();
  for (const size_t size : {max_size, kIpv6MinPlaintextBytes, kMinPlaintextBytes}) {
    std::string settings =
        FormatJoinerSettings(config_, std::min(size, max_size) - kJoinResponseOverheadBytes);
    if (joiner_settings_.empty() || settings != joiner_settings_.back())
      joiner_settings_.push_back(std::move(settings));
  }
}

void NodeRuntime::SendJoinResponse(Bytes plaintext) {
  const MutableBytes space = link_->ReserveDatagram();
  if (plaintext.size() > space.size()) return;
  CopyBytes(plaintext, space.data());
  link_->CommitDatagram(
      {.queue = kControlQueue, .to_source_address = true, .may_be_segmented = false},
      plaintext.size());
}

void NodeRuntime::HandleJoinRequest(const ReceivedDatagram& datagram) {
  if (datagram.boot_id == 0) {
    if (now_ < next_join_refusal_time_) return;
    next_join_refusal_time_ = now_ + kJoinRefusalInterval;
    return SendJoinResponse({});
  }
  const auto request = DecodeJoinMessage<JoinRequest>(datagram.plaintext);
  if (!request || stop_phase_ != StopPhase::kRunning) return;
  JoinResponse response{
      .nonce = request->nonce,
      .source_address = ChooseJoinerAddress(*request, datagram.source.Unmap(), host_.address)};
  if (!request->needs_id) return SendJoinResponse(Encode(response));
  const std::string& address =
      request->address.empty() ? response.source_address : request->address;
  response.offered_id = node_->OfferId(now_, address, 0).value_or(kUnknownHost);
  // The path may have dropped the earlier responses for their size. The joiner takes the first that
  // arrives, which is the largest that passes.
  for (const std::string& settings : joiner_settings_) {
    response.settings = settings;
    SendJoinResponse(Encode(response));
    if (datagram.sequence < kFullJoinResponseCount) break;
  }
}

void NodeRuntime::ReportIdConflict(std::string_view address) {
  LogEvent(
      spdlog::level::warn, "id_conflict",
      fmt::format("{} has id {} too; this host takes another id",
                  address.empty() ? "the cluster file" : fmt::format("the joiner at {:?}", address),
                  host_.id));
  ScheduleIdChange();
}

void NodeRuntime::ScheduleIdChange() {
  tasks_.Post([this, boot_id = boot_id_] {
    if (stop_phase_ != StopPhase::kRunning || boot_id != boot_id_) return;
    if (const Result<> result = TakeAnotherId(); !result)
      LogEvent(spdlog::level::err, "failed", result.error().message);
  });
}

// To the clients, this is a restart of the node.
Result<> NodeRuntime::TakeAnotherId() {
  const Result<BootId> boot_id = GenerateBootId();
  if (!boot_id) return tl::unexpected(boot_id.error());
  const std::optional<HostId> id = node_->OfferId(Clock::now(), host_.address, *boot_id);
  if (!id) return MakeError(ErrorCode::kResourceExhausted, "the cluster has no free host id");
  const std::vector<HostId> contacts = node_->ListContacts();
  clients_->ChangeIdentity(*id, *boot_id);
  link_->SetIdentity(*id, *boot_id);
  host_.id = config_.joiner->id = *id;
  boot_id_ = *boot_id;
  return StartNode().map([&] {
    for (const HostId contact : contacts) node_->HandleSeed(now_, contact);
    node_->SetDraining(is_draining_);
    LogEvent(spdlog::level::info, "rejoined", fmt::format("this host now has id {}", host_.id));
  });
}

nlohmann::json NodeRuntime::ListDirectory(uint32_t uid, const nlohmann::json& arguments) const {
  const DirectoryPage page = node_->ListDirectory(arguments.value<HostId>("cursor", 0));
  nlohmann::json listing{{"hosts", nlohmann::json::array()}, {"is_loaded", page.is_loaded}};
  if (page.cursor) listing["cursor"] = *page.cursor;
  const bool sees_all_users = uid == 0 || uid == geteuid();
  const auto is_visible = [&](uint32_t owner_uid) { return sees_all_users || owner_uid == uid; };
  for (const ListedHost& host : page.hosts)
    listing["hosts"].push_back(DescribeHost(host, is_visible));
  for (const ListedHost& host : page.lost_hosts)
    listing["lost_hosts"].push_back(DescribeHost(host, is_visible));
  listing["uncertainty"] = page.uncertainty;
  return listing;
}

size_t NodeRuntime::CountHosts() const {
  return config_.joiner ? node_->GetMetrics().directory_hosts : config_.hosts.size();
}

std::vector<HostInfo> NodeRuntime::ListHosts() const {
  std::vector<HostInfo> hosts;
  for (const HostConfig& host : config_.hosts) hosts.push_back({host.id, host.name});
  if (!config_.joiner) return hosts;
  for (std::optional<HostId> cursor = 0; cursor;) {
    DirectoryPage page = node_->ListDirectory(*cursor);
    for (ListedHost& host : page.hosts) hosts.push_back({host.id, std::move(host.record.name)});
    cursor = page.cursor;
  }
  std::ranges::sort(hosts, {}, &HostInfo::id);
  return hosts;
}

}  // namespace coflow
