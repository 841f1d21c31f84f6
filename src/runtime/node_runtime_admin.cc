// Administrative commands, metrics and reloads.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "runtime/log.h"
#include "runtime/metrics_server.h"
#include "runtime/node_runtime.h"
#include "runtime/remedy_commands.h"

namespace coflow {
namespace {

constexpr Duration kMetricsTimeout = std::chrono::seconds(1);
constexpr int64_t kMaxSyncDelayMicroseconds = 10'000'000;
constexpr double kMinDiskBytesPerSecond = 1e5;

}  // namespace

void NodeRuntime::HandleAdminRequest(RequestHandle handle, uint32_t uid, AdminCommand command,
                                     const std::string& arguments_json) {
  has_only_messages_ = false;
  const bool is_public =
      command == AdminCommand::kGetInfo || command == AdminCommand::kListHosts ||
      command == AdminCommand::kListOutcomes || command == AdminCommand::kConfirmPeers ||
      command == AdminCommand::kListDirectory || command == AdminCommand::kListOutliers;
  if (!is_public && uid != 0 && uid != geteuid()) {
    return clients_->SendAdminReply(
        handle, MakeError(ErrorCode::kPermissionDenied,
                          "the command needs root or uid {}, the daemon's; the caller is uid {}",
                          geteuid(), uid));
  }
  if (command == AdminCommand::kReload) return RequestReload(handle);
  if (command == AdminCommand::kListHosts && TryDeferHostListing([=, this] {
        HandleAdminRequest(handle, uid, command, arguments_json);
      })) {
    return;
  }
  const AdminReplyCallback reply = [this, handle](Result<std::string> result) {
    if (clients_) clients_->SendAdminReply(handle, std::move(result));
  };
  try {
    if (command == AdminCommand::kInitializeHistory) return InitializeHistory(*node_, reply);
    if (command == AdminCommand::kRecoverHistory)
      return RecoverHistory(*node_, nlohmann::json::parse(arguments_json), reply);
    if (command == AdminCommand::kReadOrphan)
      return ReadOrphan(*node_, payload_loader_, nlohmann::json::parse(arguments_json), reply);
    reply(ExecuteAdminCommand(uid, command, arguments_json).map([](const nlohmann::json& document) {
      return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    }));
  } catch (const nlohmann::json::exception& error) {
    reply(MakeError(ErrorCode::kInvalidArgument, "invalid arguments: {}", error.what()));
  }
}

Result<nlohmann::json> NodeRuntime::ExecuteAdminCommand(uint32_t uid, AdminCommand command,
                                                        const std::string& arguments_json) {
  const auto make_empty = [] { return nlohmann::json::object(); };
  switch (command) {
    case AdminCommand::kGetInfo:
      return GetInfo(uid);
    case AdminCommand::kListHosts: {
      auto hosts = nlohmann::json::array();
      for (const HostConfig& host : config_.hosts) {
        hosts.push_back({{"id", host.id}, {"name", host.name}});
        if (!host.labels.rack.empty()) hosts.back()["rack"] = host.labels.rack;
        if (!host.labels.zone.empty()) hosts.back()["zone"] = host.labels.zone;
      }
      if (config_.joiner) {
        for (const HostInfo& host : ListHosts())
          hosts.push_back({{"id", host.id}, {"name", host.name}});
      }
      nlohmann::json listing{{"hosts", std::move(hosts)}};
      if ((uid == 0 || uid == geteuid()) && !config_.joiner &&
          nlohmann::json::parse(arguments_json, nullptr, false).contains("with_configuration")) {
        listing["configuration"] = FormatClusterConfig(config_);
        listing["has_changed_host"] = config_.GetEffectiveHost(host_.id).value_or(host_) != host_;
      }
      return listing;
    }
    case AdminCommand::kListDirectory:
      return ListDirectory(uid, nlohmann::json::parse(arguments_json));
    case AdminCommand::kListOutcomes:
      return outcome_history_.ListOutcomes(Clock::now(), uid,
                                           nlohmann::json::parse(arguments_json));
    case AdminCommand::kListOutliers:
      return nlohmann::json(ListOutliers(uid, nlohmann::json::parse(arguments_json)));
    case AdminCommand::kConfirmPeers:
      node_->ConfirmPeers(Clock::now());
      return make_empty();
    case AdminCommand::kListOrphans:
      return ListOrphans(*node_, nlohmann::json::parse(arguments_json));
    case AdminCommand::kPruneOrphans:
      return PruneOrphans(*node_, nlohmann::json::parse(arguments_json));
    case AdminCommand::kDrain:
    case AdminCommand::kUndrain:
      is_draining_ = command == AdminCommand::kDrain;
      node_->SetDraining(is_draining_);
      if (stop_phase_ != StopPhase::kRunning) node_->RefuseNewCalls();
      LogEvent(spdlog::level::info, "drain",
               is_draining_ ? "refusing new coflows" : "accepting new coflows");
      return make_empty();
    case AdminCommand::kSetImpairments:
      return DecodeImpairments(arguments_json)
          .and_then([this](const Impairments& value) { return link_->SetImpairments(value); })
          .map(make_empty);
    case AdminCommand::kSetDiskFaults:
      return SetDiskFaults(nlohmann::json::parse(arguments_json)).map(make_empty);
    case AdminCommand::kProbe:
      return prober_.Probe(*link_, nlohmann::json::parse(arguments_json).get<ProbeRequest>())
          .map([](const ProbeResult& result) { return nlohmann::json(result); });
    default:
      return MakeError(ErrorCode::kInvalidArgument, "unknown command {}",
                       static_cast<int>(command));
  }
}

HostReport NodeRuntime::TakeRemoteAction(HostAction action) {
  if (const std::optional<AdminCommand> command = GetAdminCommand(action))
    COFLOW_CHECK(ExecuteAdminCommand(geteuid(), *command, {}).has_value());
  return MakeHostReport(GetInfo(geteuid()));
}

ServiceSnapshot NodeRuntime::TakeServiceSnapshot(const ServiceQuery& query) {
  now_ = Clock::now();
  node_->AdvanceTime(now_);
  const LatenessMeter::Lateness lateness = lateness_.GetLateness(now_);
  ServiceSnapshot state{.node_delay_ns = lateness.recurring.count(),
                        .max_node_delay_ns = lateness.maximum.count()};
  if (const auto delay = outcome_statistics_.FindCallbackDelay(now_, query.name)) {
    state.callback_delay_ns = delay->recurring.count();
    state.max_callback_delay_ns = delay->maximum.count();
  }
  const NodeMetrics metrics = node_->GetMetrics();
  if (metrics.egress_bottleneck == static_cast<uint64_t>(Bottleneck::kPath))
    state.path_mbps =
        std::max<uint64_t>(metrics.egress_capacity_bytes_per_second * 8 / 1'000'000, 1);
  for (const ServiceReport& service : node_->ListServices()) {
    if (service.name != query.name ||
        (query.owner_uid != kAnyOwner && query.owner_uid != service.owner_uid))
      continue;
    state.worker_count += service.worker_count;
    state.running_count += service.running_count;
    state.queued_count += service.queued_count;
    state.stuck_worker_count += service.stuck_worker_count;
    state.is_faulty |= service.is_faulty;
    state.queue_time_ns = std::max(state.queue_time_ns, service.mean_queue_time.count());
    state.handler_time_ns = std::max(state.handler_time_ns, service.mean_handler_time.count());
  }
  return state;
}

LeadReport NodeRuntime::ListOutliers(uint32_t uid, const nlohmann::json& arguments) {
  auto query = arguments.at("query").get<ServiceQuery>();
  if (uid != 0 && uid != geteuid()) query.owner_uid = uid;
  std::vector<ServiceIdentity> services;
  for (const nlohmann::json& version : arguments.at("versions"))
    services.push_back({version.at("owner_uid"), query.name, version.at("version")});
  LeadReport report{.state = TakeServiceSnapshot(query)};
  report.summary = outcome_history_.SummarizeStragglers(now_, uid, query.name);
  for (const auto& [host, is_service, is_shared, delay] : node_->ListOutliers(services))
    report.avoided_hosts.push_back({host, is_service, is_shared, delay.count()});
  return report;
}

Result<> NodeRuntime::SetDiskFaults(const nlohmann::json& arguments) {
  if (!disk_faults_) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "disk faults need shaping.enabled in the cluster file");
  }
  const auto delay_us = arguments.value<double>("sync_delay_us", 0);
  const bool is_full = arguments.value("is_full", false);
  const auto rate = arguments.value<double>("bytes_per_second", 0);
  const size_t known_count = arguments.count("sync_delay_us") + arguments.count("is_full") +
                             arguments.count("bytes_per_second");
  if (arguments.size() != known_count || delay_us < 0 || delay_us > kMaxSyncDelayMicroseconds ||
      (rate != 0 && rate < kMinDiskBytesPerSecond)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected only is_full, sync_delay_us from 0 to {}, and bytes_per_second of 0 "
                     "or at least {}; got {} keys, sync_delay_us {} and bytes_per_second {}",
                     kMaxSyncDelayMicroseconds, kMinDiskBytesPerSecond, arguments.size(), delay_us,
                     rate);
  }
  disk_faults_->bytes_per_second = rate;
  disk_faults_->sync_delay = Duration(static_cast<int64_t>(delay_us * 1000));
  disk_faults_->is_full = is_full;
  return {};
}

nlohmann::json NodeRuntime::GetInfo(uint32_t uid) const {
  const auto write_error = GetStoreProblem();
  nlohmann::json info{
      {"version", COFLOWD_VERSION},
      {"host_name", host_.name},
      {"host_id", host_.id},
      {"boot_id", boot_id_},
      {"pid", getpid()},
      {"uptime_ns", (Clock::now() - start_time_).count()},
      {"is_draining", is_draining_},
      {"is_joiner", config_.joiner.has_value()},
      {"host_count", CountHosts()},
      {"labels_digest", labels_digest_},
      {"link_mbps", host_.link_mbps},
      {"mtu", config_.node.mtu},
      {"data_directory", options_.data_directory},
      {"history", DescribeHistory(node_->GetHistoryStatus())},
      {"storage_quota_bytes", config_.node.storage_quota_bytes},
      {"user_quota_share", config_.node.user_quota_share},
      {"max_coflow_count", config_.node.max_coflow_count},
      {"is_shaped", config_.shaping.enabled},
      {"socket_buffer_bytes", link_->GetReceiveCapacity()},
      {"requested_socket_buffer_bytes", config_.node.socket_buffer_bytes},
      {"write_error", write_error ? nlohmann::json(*write_error) : nlohmann::json()}};
  if (store_) {
    info["directory_id"] = fmt::format("{:016x}", store_->GetDirectoryId());
    info["detects_restores"] = detects_restores_;
    info["receivers_in_orphan_review"] = node_->ListReceiversInOrphanReview();
  }
  if (const auto error = node_->GetDrainError()) info["drain_error"] = error->message;
  if (const auto error = node_->GetFencingError()) info["fencing_error"] = error->message;
  for (const auto& [name, histogram] : {std::pair("iteration_seconds", iterations_.GetDurations()),
                                        {"iteration_cpu_seconds", iterations_.GetCpuTimes()}}) {
    info[name] = {{"upper_bounds", histogram.GetUpperBounds()}, {"counts", histogram.GetCounts()}};
  }
  for (const Metric& metric : CollectMetrics()) info[metric.section][metric.name] = metric.value;
  // On the scale of uptime_ns.
  if (const Time start_time = node_->GetEarliestGatherStartTime(); start_time != kNever)
    info["earliest_gather_start_ns"] = (start_time - start_time_).count();
  nlohmann::json& services = info["services"] = nlohmann::json::array();
  for (const ServiceReport& service : node_->ListServices()) {
    if (uid != 0 && uid != geteuid() && uid != service.owner_uid) continue;
    services.push_back({{"name", service.name},
                        {"owner_uid", service.owner_uid},
                        {"version", service.version},
                        {"shard_count", service.shard_count}});
    for (const Metric& metric : ListServiceMetrics(service))
      services.back()[metric.name] = metric.value;
  }
  return info;
}

std::vector<Metric> NodeRuntime::CollectMetrics() const {
  return ListMetrics(
      node_->GetMetrics(), link_->GetCounters(), store_ ? store_->GetMetrics() : StoreMetrics{},
      {clients_->GetConnectionCount(), wakeup_count_, is_draining_, GetStoreProblem().has_value()});
}

Result<> NodeRuntime::StartMetrics() {
  if (host_.metrics_address.empty()) return {};
  const auto source = [this](bool confirms_peers) {
    auto promise = std::make_shared<std::promise<MetricsSnapshot>>();
    auto future = promise->get_future();
    tasks_.Post([this, promise, confirms_peers] {
      node_->AdvanceTime(now_);
      if (confirms_peers) node_->ConfirmPeers(Clock::now());
      const NodeMetrics node = node_->GetMetrics();
      std::optional<std::string> problem =
          is_draining_ ? "the host is draining" : GetStoreProblem();
      if (!problem) problem = FindHistoryProblem(node_->GetHistoryStatus());
      if (const auto error = node_->GetFencingError()) problem = error->message;
      std::vector<ServiceReport> services = node_->ListServices();
      std::vector<std::string> unpublished_services;
      for (const ServiceReport& service : services) {
        if (service.shard_count > 0 && !node_->IsServicePublished(service.name))
          unpublished_services.push_back(service.name);
      }
      promise->set_value({CollectMetrics(), outcome_statistics_.ListGroups(), std::move(problem),
                          iterations_, std::move(services),
                          node.unrepaired_flows + node.lagging_witnesses > 0,
                          DescribePendingDecisions(node), std::move(unpublished_services)});
    });
    const bool is_ready = future.wait_for(kMetricsTimeout) == std::future_status::ready;
    return is_ready ? std::optional(future.get()) : std::nullopt;
  };
  return StartMetricsServer(host_.metrics_address, source)
      .map([this](std::shared_ptr<void> server) { metrics_server_ = std::move(server); });
}

// A running reload may have read the file before it changed, so a request waits for the next one.
void NodeRuntime::RequestReload(std::optional<RequestHandle> requester) {
  is_reload_requested_ = true;
  if (requester) next_reload_requesters_.push_back(*requester);
  if (!reload_.valid()) StartReload();
}

void NodeRuntime::StartReload() {
  is_reload_requested_ = false;
  running_reload_requesters_ = std::exchange(next_reload_requesters_, {});
  // Resolving host names can block.
  const auto load = [this, path = options_.cluster_file, host_id = host_.id,
                     joiner_config = config_.joiner ? std::optional(config_) : std::nullopt] {
    // A joiner reloads only its key file.
    auto loaded = (joiner_config ? *joiner_config : LoadClusterConfig(path))
                      .and_then([host_id](ClusterConfig config) {
                        const auto log = [](std::string_view text) {
                          LogEvent(spdlog::level::warn, "reload", text);
                        };
                        return BuildLinkPeers(config, host_id, log).map([&](LinkPeers peers) {
                          auto membership = BuildMembership(config);
                          const uint64_t labels_digest = ComputeLabelsDigest(config);
                          return LoadedCluster{std::move(config), std::move(peers),
                                               std::move(membership), labels_digest};
                        });
                      });
    tasks_.Post([this, loaded = std::move(loaded)]() mutable { FinishReload(std::move(loaded)); });
  };
  try {
    reload_ = std::async(std::launch::async, load);
  } catch (const std::system_error& error) {
    FinishReload(MakeError(ErrorCode::kResourceExhausted, "no thread: {}", error.what()));
  }
}

void NodeRuntime::FinishReload(Result<LoadedCluster> loaded) {
  reload_ = {};
  const Result<bool> applied = std::move(loaded).and_then(
      [this](LoadedCluster cluster) { return ApplyCluster(std::move(cluster)); });
  if (applied) {
    LogEvent(spdlog::level::info, "reloaded", fmt::format("{} hosts", CountHosts()));
  } else {
    LogEvent(spdlog::level::err, "reload_failed",
             "the previous configuration stays: " + applied.error().message);
  }
  for (const RequestHandle& requester : std::exchange(running_reload_requesters_, {})) {
    clients_->SendAdminReply(requester, applied.map([](bool needs_restart) {
      return nlohmann::json{{"needs_restart", needs_restart}}.dump();
    }));
  }
  if (is_reload_requested_) StartReload();
}

Result<bool> NodeRuntime::ApplyCluster(LoadedCluster loaded) {
  const auto host = loaded.config.GetEffectiveHost(host_.id);
  if (!host || host->name != host_.name) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must list this host, {}, with id {}",
                     options_.cluster_file.string(), host_.name, host_.id);
  }
  // Everything but the other hosts, the labels, recovery_id and the keys was fixed at the start.
  host_.labels = host->labels;
  host_.recovery_id = host->recovery_id;
  labels_digest_ = loaded.labels_digest;
  config_.key_file = loaded.config.key_file;
  config_.removed_host_ids = loaded.config.removed_host_ids;
  // The comparison omits the hosts, whose formatting would block the event loop.
  std::vector<HostConfig> hosts = std::exchange(loaded.config.hosts, {});
  config_.hosts.clear();
  bool needs_restart =
      *host != host_ || FormatClusterConfig(config_) != FormatClusterConfig(loaded.config);
  config_.hosts = std::move(hosts);
  if (needs_restart) {
    LogEvent(spdlog::level::warn, "reload",
             "changes to this host's entry and to cluster-wide settings need a restart");
  } else if (const auto address =
                 FindNewBindAddress(config_, host_, loaded.peers, link_->GetBoundAddress())) {
    needs_restart = true;
    LogEvent(spdlog::level::warn, "reload",
             fmt::format("this host is bound to {}, and needs a restart to bind {}",
                         FormatAddress(link_->GetBoundAddress()), FormatAddress(*address)));
  }
  if (!config_.joiner) loaded.membership->link_mbps[host_.id] = host_.link_mbps;
  if (seed_monitor_) seed_monitor_->SetKeyring(loaded.peers.keyring);
  if (file_system_) {
    executor_->Submit(IoLane::kBlob,
                      {[file_system = file_system_, owner = host_, keyring = loaded.peers.keyring] {
                        RecordDirectoryOwner(*file_system, owner, keyring);
                      }});
  }
  prober_.SetPeers(loaded.peers);
  link_->SetPeers(std::move(loaded.peers));
  now_ = Clock::now();
  node_->SetMembership(now_, std::move(loaded.membership));
  node_->SetLabels(now_, host_.labels);
  return needs_restart;
}

}  // namespace coflow
