#include "sim/version_tree_job.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/request_prefix.h"
#include "sim/shard_fleet.h"
#include "wire/gather_frames.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTreeQueryTimeout = 500ms;

std::string GetTreeServiceName(size_t service) { return fmt::format("tree{}", service); }

// Precedes the entry of a call until its caller passes it on, and so marks the root's tier.
constexpr char kTopTierMark = '^';

std::string RemoveTopTierMarks(std::string text) {
  std::erase(text, kTopTierMark);
  return text;
}

std::string RemoveTopTier(const std::string& text, bool keeps_versions) {
  std::string result;
  for (const absl::string_view entry : absl::StrSplit(text, '|', absl::SkipEmpty())) {
    if (entry.front() != kTopTierMark || (keeps_versions && entry.back() != '@'))
      result += "|" + std::string(entry);
  }
  return result;
}

}  // namespace

VersionTreeJob::VersionTreeJob(SimulatedCluster& cluster, Violations& violations)
    : cluster_(cluster),
      violations_(violations),
      sampler_(HashValues(cluster.GetOptions().seed, 3)) {
  for (size_t service = 0; service < service_count_; ++service) {
    const HostId host = DrawHost();
    processes_.push_back(
        {.service = service, .host = host, .serves_any_version = sampler_.DrawIndex(8) == 0});
    processes_.push_back(
        {service, static_cast<HostId>((host + 1) % cluster.GetOptions().host_count)});
  }
  SettleVersions();
}

void VersionTreeJob::ChangeVersion() {
  is_settled_ = false;
  constexpr std::array kVersions{"", "", "", "", "a", "a", "a", "a", "b"};
  Process& process = processes_[sampler_.DrawIndex(processes_.size())];
  process.version = kVersions[sampler_.DrawIndex(kVersions.size())];
  Publish(process);
}

void VersionTreeJob::SettleVersions() {
  is_settled_ = true;
  for (Process& process : processes_) {
    const bool has_version = service_count_ <= TreeVersion::kMaxServiceCount && process.service % 2;
    process.version = has_version ? "a" : "";
    Publish(process);
  }
}

void VersionTreeJob::Publish(Process& process) {
  SimulatedHost& host = cluster_.GetHost(process.host);
  if (!host.IsClientRunning()) return;
  if (process.serves_any_version) process.version = kAnyVersion;
  if (process.request_id != 0) {
    host.Submit(ServiceUpdateRequest{process.request_id, {.version = process.version}},
                [](const NodeReply& /*reply*/) {});
    return;
  }
  ServeOptions options{.concurrency = 1024, .version = process.version};
  if (HasShardIds(process.service)) options.shard_ids = {0, 1};
  process.request_id = host.Submit(
      ServeRequest{.service = GetTreeServiceName(process.service),
                   .options = options,
                   .has_own_queue = true},
      [this, &process](const NodeReply& reply) {
        const auto* call = std::get_if<ServiceCall>(&reply);
        if (call == nullptr) return;
        const bool is_leaf = call->payload->GetResidentBytes().back() == std::byte{0};
        ContinueCall(process.host, *call,
                     is_leaf ? 0 : 1 + sampler_.DrawIndex(service_count_ / 10 + 2),
                     process.serves_any_version
                         ? ""
                         : fmt::format("|{}{}@{}", kTopTierMark, process.service, call->version));
      });
}

void VersionTreeJob::HandleClientStop(HostId host) {
  ++client_stop_counts_[host];
  for (Process& process : processes_) {
    if (process.host == host) process.request_id = 0;
  }
}

void VersionTreeJob::HandleClientStart(HostId host) {
  for (Process& process : processes_) {
    if (process.host == host && process.request_id == 0) Publish(process);
  }
}

// The last byte of a request is the number of tiers below its calls.
GatherRequest VersionTreeJob::DrawRequest(uint8_t depth, size_t service) {
  GatherRequest request{.service = GetTreeServiceName(service),
                        .service_owner_uid = kSimulatedUid,
                        .shard_ids = {0, 1}};
  std::vector<std::byte> payload;
  // In a tree that has no version yet, a gather by host asks for the registrations without one.
  const bool can_use_hosts = !is_settled_ || processes_[2 * service + 1].version.empty();
  if (!HasShardIds(service) || (can_use_hosts && sampler_.DrawIndex(3) == 0)) {
    payload = EncodeRequestHeader({}, std::exchange(request.shard_ids, {}));
    const HostId first = cluster_.GetHost(processes_[2 * service].host).GetNodeId();
    const HostId second = cluster_.GetHost(processes_[2 * service + 1].host).GetNodeId();
    request.shards = {{first, second}, {second, first}};
  }
  payload.push_back(std::byte{depth});
  request.requests = {MemoryPayload::Copy(payload)};
  return request;
}

void VersionTreeJob::ContinueCall(HostId host, const ServiceCall& call, uint64_t gather_count,
                                  const std::string& text) {
  const Duration timeout = (call.deadline - cluster_.GetHost(host).GetLocalTime()) * 9 / 10;
  if (gather_count == 0 || timeout <= Duration::zero())
    return AnswerWithText(cluster_.GetHost(host), call, text);
  const auto depth = static_cast<uint8_t>(call.payload->GetResidentBytes().back());
  GatherRequest request = DrawRequest(depth - 1, sampler_.DrawIndex(service_count_));
  request.timeout = timeout;
  InheritPriority(call, request);
  StartGather(host, std::move(request), [=, this](const std::string& subtree, const std::string&) {
    ContinueCall(host, call, gather_count - 1, text + RemoveTopTierMarks(subtree));
  });
}

void VersionTreeJob::StartQuery(bool must_succeed) {
  const size_t service = sampler_.DrawIndex(service_count_);
  GatherRequest request = DrawRequest(1 + sampler_.DrawIndex(2), service);
  request.timeout = kTreeQueryTimeout;
  if (!must_succeed && sampler_.DrawIndex(8) == 0) request.version = "a";
  const HostId host = DrawHost();
  // A tree that binds its unlisted services does not say which of them it has called.
  const bool has_later_phase = !must_succeed && service_count_ <= TreeVersion::kMaxServiceCount &&
                               sampler_.DrawIndex(2) == 0;
  StartGather(host, request, [=, this](const std::string& text, const std::string& version) {
    CheckQuery(text, version, must_succeed);
    if (!has_later_phase) return;
    // A later phase that names a version asks for it of the root's tier in any case.
    const std::string first_text =
        version.empty() ? text : RemoveTopTier(text, /*keeps_versions=*/true);
    GatherRequest later_request = request;
    later_request.version = version;
    const Duration delay(std::llround(sampler_.DrawLogUniform(1e6, 1e9)));
    const uint64_t stop_count = client_stop_counts_[host];
    cluster_.GetQueue().Schedule(cluster_.GetTime() + delay, [=, this] {
      if (client_stop_counts_[host] != stop_count) return;
      StartGather(
          host, later_request, [=, this](const std::string& later_text, const std::string&) {
            CheckQuery(later_text, version, /*must_succeed=*/false);
            CheckQuery(first_text + (version.empty()
                                         ? later_text
                                         : RemoveTopTier(later_text, /*keeps_versions=*/false)),
                       version, /*must_succeed=*/false);
          });
    });
  });
}

void VersionTreeJob::StartGather(HostId id, GatherRequest request, TextCallback on_text) {
  SimulatedHost& host = cluster_.GetHost(id);
  if (!host.IsClientRunning()) return;
  request.deadline = host.GetLocalTime() + request.timeout;
  request.reports_versions = true;
  host.Submit(std::move(request),
              [on_text = std::move(on_text), text = std::string()](const NodeReply& reply) mutable {
                if (const auto* error = std::get_if<Error>(&reply))
                  return on_text("|!" + error->message, "");
                const auto& progress = std::get<GatherProgress>(reply);
                for (const ShardResult& shard : progress.results) {
                  text += shard.result ? std::string(AsText((*shard.result)->GetResidentBytes()))
                                       : "|!" + shard.result.error().message;
                }
                if (!progress.update || !IsTerminal(progress.update->status)) return;
                if (progress.update->status != Status::kComplete) text += "|!missed";
                on_text(text, progress.update->version);
              });
}

void VersionTreeJob::CheckQuery(const std::string& text, const std::string& reported_version,
                                bool must_succeed) {
  // It can be an alias; see VersionHistory.
  const std::string version = reported_version.substr(0, reported_version.find('~'));
  std::map<std::string, std::string> versions_by_service;
  const auto add_violation = [&](const std::string& check, const std::string& entry) {
    violations_.Add(check,
                    fmt::format("at {:.3f} ms, a tree of version {:?} has {:?}",
                                cluster_.GetTime().time_since_epoch() / 1.0ms, version, entry));
  };
  const std::string entries = RemoveTopTierMarks(text);
  for (const absl::string_view entry : absl::StrSplit(entries, '|', absl::SkipEmpty())) {
    if (entry.front() == '!') {
      if (must_succeed) return add_violation("progress", std::string(entry));
      continue;
    }
    const std::pair<std::string, std::string> use = absl::StrSplit(entry, '@');
    if (versions_by_service.insert(use).first->second != use.second ||
        (!use.second.empty() && use.second != version)) {
      return add_violation(
          "shards/mixed-tree",
          fmt::format("{}@{} after @{}", use.first, use.second, versions_by_service[use.first]));
    }
  }
}

}  // namespace coflow
