// `hosts` and `shards`, which show the local daemon's copy of the directory.
#include <fmt/format.h>

#include <set>

#include "base/error.h"
#include "cli/description.h"
#include "cli/host_records.h"

namespace coflow {
namespace {

constexpr uint64_t kMaxExpectedShardCount = 1 << 20;

// Any user chooses the names of services and versions, so control characters are escaped.
std::string FormatUserText(const std::string& text) {
  const bool is_plain =
      std::ranges::all_of(text, [](char code) { return code > ' ' && code < 127; });
  return text.empty() ? "-" : is_plain ? text : fmt::format("{:?}", text);
}

// As "0-3,7".
std::string FormatShardIds(const std::vector<uint64_t>& ids) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < ids.size(); first = ++last) {
    while (last + 1 < ids.size() && ids[last + 1] == ids[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(ids[first])
                                   : fmt::format("{}-{}", ids[first], ids[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

std::string DescribeRegistrations(const nlohmann::json& registrations) {
  std::vector<std::string> descriptions;
  for (const nlohmann::json& registration : registrations) {
    const std::string version = registration.at("version");
    descriptions.push_back(fmt::format("{}{} [{}]", FormatUserText(registration.at("service")),
                                       version.empty() ? "" : "@" + FormatUserText(version),
                                       FormatShardIds(registration.at("shard_ids"))));
  }
  return descriptions.empty() ? "-" : fmt::format("{}", fmt::join(descriptions, ", "));
}

class HostsCommand final : public DaemonCommand {
  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    auto records = LoadHostRecords(admin);
    if (!records) return tl::unexpected(records.error());
    const bool is_active = !records->empty();
    if (!info.value("is_joiner", false)) {
      const auto listing = ExecuteAdmin(admin, AdminCommand::kListHosts);
      if (!listing) return tl::unexpected(listing.error());
      for (const nlohmann::json& host : listing->at("hosts")) {
        records->try_emplace(host.at("id"), host);
      }
    }
    std::vector<std::vector<std::string>> rows{
        {"ID", "NAME", "ADDRESS", "RACK", "ZONE", "KIND", "STATE", "SHARDS"}};
    for (const auto& [id, record] : *records) {
      const bool is_joiner = record.value("is_joiner", false);
      const char* state = !record.contains("is_suspected") ? (is_active ? "absent" : "unknown")
                          : record.at("is_suspected")      ? "suspected"
                                                           : "live";
      const nlohmann::json registrations = record.value("registrations", nlohmann::json::array());
      nlohmann::ordered_json json{{"id", id}};
      std::vector<std::string>& row = rows.emplace_back(std::vector{std::to_string(id)});
      for (const char* key : {"name", "address", "rack", "zone"}) {
        json[key] = record.value(key, "");
        row.push_back(FormatUserText(record.value(key, "")));
      }
      json.update({{"is_joiner", is_joiner}, {"state", state}, {"registrations", registrations}});
      row.insert(row.end(),
                 {is_joiner ? "joiner" : "listed", state, DescribeRegistrations(registrations)});
      output.PrintResult(json, "");
    }
    if (!output.IsJson()) output.PrintResult({}, FormatTable(rows));
    return ExitCode::kSuccess;
  }
};

class ShardsCommand final : public DaemonCommand {
  struct Replica {
    const nlohmann::json* host = nullptr;
    uint64_t weight = 0;
  };
  using Replicas = std::map<HostId, Replica>;
  // By the owner's uid and the version, and then by shard id.
  using Versions = std::map<std::pair<uint32_t, std::string>, std::map<uint64_t, Replicas>>;

  void AddOptions(CLI::App& app) override {
    app.add_option("SERVICE", service_, "The service's name")->required();
    app.add_option("--owner", owner_uid_, "Only the service of this user")->type_name("UID");
    app.add_option("--service-version", version_, "Only this version")->type_name("VERSION");
    app.add_option("--shard-count", shard_count_, "Expect the shards 0 to N - 1 in each version")
        ->type_name("N")
        ->check(CLI::Range(uint64_t{1}, kMaxExpectedShardCount));
    app.add_option("--min-replicas", min_replica_count_, "The live replicas that a shard needs")
        ->type_name("N")
        ->capture_default_str();
    DaemonCommand::AddOptions(app);
    app.footer(
        "A shard that one version serves is expected in all of them. The exit status is 11 if a\n"
        "shard has too few live replicas, and 7 if no host serves the service.");
  }

  [[nodiscard]] bool IsSelected(const nlohmann::json& registration) const {
    return registration.at("service") == service_ &&
           (!owner_uid_ || registration.at("owner_uid") == *owner_uid_) &&
           (!version_ || registration.at("version") == *version_);
  }

  [[nodiscard]] Versions CollectVersions(const DirectoryListing& listing) const {
    Versions versions;
    std::map<uint32_t, std::set<uint64_t>> shard_ids_by_owner;
    for (const auto& [id, host] : listing.records) {
      for (const nlohmann::json& registration : host.at("registrations")) {
        if (!IsSelected(registration)) continue;
        const uint32_t owner_uid = registration.at("owner_uid");
        const std::string version = registration.at("version");
        for (const uint64_t shard_id : registration.at("shard_ids")) {
          Replica& replica = versions[{owner_uid, version}][shard_id][id];
          replica.host = &host;
          replica.weight = std::max(replica.weight, registration.at("weight").get<uint64_t>());
          shard_ids_by_owner[owner_uid].insert(shard_id);
        }
      }
    }
    // The shards of a silent host are expected too.
    for (const auto& [id, host] : listing.lost_records) {
      for (const nlohmann::json& registration : host.at("registrations")) {
        if (!IsSelected(registration)) continue;
        const uint32_t owner_uid = registration.at("owner_uid");
        for (const uint64_t shard_id : registration.at("shard_ids"))
          shard_ids_by_owner[owner_uid].insert(shard_id);
      }
    }
    for (auto& [key, shards] : versions) {
      for (const uint64_t shard_id : shard_ids_by_owner[key.first]) shards[shard_id];
      for (uint64_t shard_id = 0; shard_id < shard_count_; ++shard_id) shards[shard_id];
    }
    return versions;
  }

  // Prints the shard's JSON line, and adds its row. Returns whether it has enough replicas.
  bool ReportShard(uint32_t owner_uid, const std::string& version, uint64_t shard_id,
                   const Replicas& replicas, const Output& output) {
    auto list = nlohmann::ordered_json::array();
    std::vector<std::string> names;
    size_t live_count = 0;
    for (const auto& [id, replica] : replicas) {
      const bool is_suspected = replica.host->at("is_suspected");
      live_count += is_suspected ? 0 : 1;
      list.push_back({{"id", id},
                      {"name", replica.host->at("name")},
                      {"zone", replica.host->at("zone")},
                      {"weight", replica.weight},
                      {"is_suspected", is_suspected}});
      names.push_back(FormatUserText(replica.host->at("name")) +
                      (is_suspected ? " (suspected)" : ""));
    }
    const bool has_too_few = live_count < min_replica_count_;
    output.PrintResult({{"owner_uid", owner_uid},
                        {"version", version},
                        {"shard_id", shard_id},
                        {"live_replica_count", live_count},
                        {"has_too_few_replicas", has_too_few},
                        {"replicas", std::move(list)}},
                       "");
    rows_.push_back({std::to_string(owner_uid), FormatUserText(version), std::to_string(shard_id),
                     fmt::format("{}{}", live_count, has_too_few ? " (too few)" : ""),
                     names.empty() ? "-" : fmt::format("{}", fmt::join(names, ", "))});
    return !has_too_few;
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& /*info*/,
                               const Output& output) override {
    const auto listing = LoadDirectoryListing(admin);
    if (!listing) return tl::unexpected(listing.error());
    const Versions versions = CollectVersions(*listing);
    if (versions.empty() && !listing->uncertainty.empty()) {
      return MakeError(ErrorCode::kUnavailable, "the daemon knows no host that serves {:?}; {}",
                       service_, listing->uncertainty);
    }
    if (versions.empty()) {
      return MakeError(ErrorCode::kNotFound,
                       "no host serves shard ids of service {:?}{}; only root and the daemon's "
                       "user see the services of other users",
                       service_, version_ ? fmt::format(" in version {:?}", *version_) : "");
    }
    std::vector<std::string> problems;
    for (const auto& [key, shards] : versions) {
      std::vector<uint64_t> short_ids;
      for (const auto& [shard_id, replicas] : shards) {
        if (!ReportShard(key.first, key.second, shard_id, replicas, output))
          short_ids.push_back(shard_id);
      }
      if (short_ids.empty()) continue;
      problems.push_back(
          fmt::format("version {:?} of uid {} has fewer than {} live replicas of "
                      "the shards {}",
                      key.second, key.first, min_replica_count_, FormatShardIds(short_ids)));
    }
    if (!output.IsJson()) output.PrintResult({}, FormatTable(rows_));
    for (const std::string& problem : problems) output.PrintNotice(problem);
    return problems.empty() ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

  std::string service_;
  std::optional<uint32_t> owner_uid_;
  std::optional<std::string> version_;
  uint64_t shard_count_ = 0;
  size_t min_replica_count_ = 1;
  std::vector<std::vector<std::string>> rows_{{"OWNER", "VERSION", "SHARD", "LIVE", "HOSTS"}};
};

const CommandRegistrar<HostsCommand> kHosts("hosts", CommandGroup::kInspection,
                                            "List the cluster's hosts and the shards they serve");
const CommandRegistrar<ShardsCommand> kShards("shards", CommandGroup::kInspection,
                                              "List the replicas of each shard of a service");

}  // namespace
}  // namespace coflow
