// Joining a cluster without a cluster file, and being a seed for hosts that do.
#include <nlohmann/json.hpp>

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

}  // namespace

Result<> NodeRuntime::JoinThroughSeed() {
  auto joined = GenerateBootId().and_then([this](BootId boot_id) {
    return JoinCluster(*options_.join, /*uses_seed_port=*/!options_.is_embedded, boot_id);
  });
  if (!joined) return tl::unexpected(joined.error());
  config_ = std::move(joined->config);
  host_ = *config_.GetEffectiveHost(config_.joiner->id);
  if (!options_.is_embedded && options_.socket_path.empty())
    options_.socket_path = host_.socket_path;
  if (!joined->seeds.empty()) {
    last_seed_ = joined->seeds.front();
  } else if (!options_.is_embedded) {
    LogEvent(spdlog::level::info, "new_cluster",
             fmt::format("no other seed of {:?} responds, so this host starts a cluster",
                         options_.join->seeds));
  }
  seed_monitor_.emplace(std::move(joined->query), joined->is_seed,
                        [this](const SeedResponse& seed) {
                          tasks_.Post([this, seed] {
                            last_seed_ = seed;
                            ReportSeed();
                            // Two nodes with one id cannot exchange records, and both may be alone.
                            if (seed.seed == host_.id && seed.boot_id < boot_id_)
                              ReportIdConflict(FormatAddress(seed.address));
                            seed_monitor_->SetHostCount(CountHosts());
                          });
                        });
  return {};
}

void NodeRuntime::ReportSeed() {
  if (!last_seed_ || last_seed_->seed == host_.id) return;
  link_->SetPeerAddress(last_seed_->seed, FormatAddress(last_seed_->address));
  now_ = Clock::now();
  node_->HandleSeed(now_, last_seed_->seed);
}

void NodeRuntime::PrepareJoinResponses() {
  joiner_settings_ =
      FormatJoinerSettings(config_, link_->ReserveDatagram().size() - kJoinResponseOverheadBytes);
}

void NodeRuntime::HandleJoinRequest(const ReceivedDatagram& datagram) {
  std::vector<std::byte> plaintext;
  if (datagram.boot_id == 0) {
    if (now_ < next_join_refusal_time_) return;
    next_join_refusal_time_ = now_ + kJoinRefusalInterval;
  } else {
    const auto request = DecodeJoinMessage<JoinRequest>(datagram.plaintext);
    if (!request || stop_phase_ != StopPhase::kRunning) return;
    JoinResponse response{.nonce = request->nonce,
                          .source_address = FormatAddress(datagram.source.Unmap())};
    if (request->needs_id) {
      const std::string& address =
          request->address.empty() ? response.source_address : request->address;
      response.offered_id = node_->OfferId(now_, address, 0).value_or(kUnknownHost);
      response.settings = joiner_settings_;
    }
    plaintext = Encode(response);
  }
  const MutableBytes space = link_->ReserveDatagram();
  if (plaintext.size() > space.size()) return;
  CopyBytes(plaintext, space.data());
  link_->CommitDatagram({.queue = kControlQueue, .to_source_address = true}, plaintext.size());
}

void NodeRuntime::ReportIdConflict(std::string_view address) {
  LogEvent(
      spdlog::level::warn, "id_conflict",
      fmt::format("{} has id {} too; this host takes another id",
                  address.empty() ? "the cluster file" : fmt::format("the joiner at {:?}", address),
                  host_.id));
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
  for (const ListedHost& host : page.hosts) {
    listing["hosts"].push_back(
        DescribeHost(host, [&](uint32_t owner_uid) { return sees_all_users || owner_uid == uid; }));
  }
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
