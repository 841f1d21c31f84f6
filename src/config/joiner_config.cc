#include "config/joiner_config.h"

#include <unistd.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "config/key_file.h"
#include "config/values.h"

namespace coflow {
namespace {

constexpr size_t kMaxReportedSeedCount = 4;
constexpr const char* kDefaultKeyFile = "/etc/coflow/cluster.key";

std::string GetMachineName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Applies the rules of the cluster file. The id and the bind address are left to the caller.
Result<HostConfig> BuildJoinerHost(const JoinOptions& options) {
  HostConfig host;
  Result<> result;
  const auto read = [&](std::string_view key, const auto& value, auto& field, const auto& rule) {
    if (!result || value == std::decay_t<decltype(value)>{}) return;
    result = schema::ReadValue(toml::value(value), field, rule).map_error([&](Error error) {
      error.message = fmt::format("{} {}", key, error.message);
      return error;
    });
  };
  read("name", options.name.empty() ? DeriveJoinerName(GetMachineName()) : options.name, host.name,
       schema::HostName{});
  read("address", options.address, host.address, schema::Address{});
  read("rack", options.rack, host.labels.rack, schema::Label{});
  read("zone", options.zone, host.labels.zone, schema::Label{});
  read("link_mbps", options.link_mbps, host.link_mbps, schema::kLinkRate);
  read("metrics_address", options.metrics_address, host.metrics_address, schema::Address{});
  return result.map([&] { return host; });
}

Result<SocketAddress> ChooseJoinerBindAddress(const JoinOptions& options, uint16_t port) {
  if (!options.address.empty()) port = ParseEndpoint(options.address)->port;
  std::string text = options.bind_address;
  if (text.empty()) {
    const bool has_ipv6 = (options.seeds + options.address).find('[') != std::string::npos;
    text = has_ipv6 ? "::" : "0.0.0.0";
  } else if (text.ends_with(":0") && !ParseBindAddress(text, port)) {
    text.resize(text.size() - 2);
    port = 0;
  }
  if (const std::optional<SocketAddress> address = ParseBindAddress(text, port)) return *address;
  return MakeError(ErrorCode::kInvalidArgument,
                   R"(bind_address must be an IP address with an optional port, like "0.0.0.0" or )"
                   R"("[::]:7400", not {:?})",
                   options.bind_address);
}

Result<SeedQuery> BuildSeedQuery(const JoinOptions& options, bool uses_seed_port,
                                 const std::filesystem::path& key_file) {
  SeedQuery query{.address = options.address};
  std::vector<Endpoint> seeds;
  for (const auto text : absl::StrSplit(options.seeds, ',')) {
    const Result<Endpoint> endpoint = ParseEndpoint({text.data(), text.size()});
    if (!endpoint) {
      return MakeError(ErrorCode::kInvalidArgument, "the seed's {}", endpoint.error().message);
    }
    seeds.push_back(*endpoint);
  }
  return ChooseJoinerBindAddress(options, uses_seed_port ? seeds.front().port : 0)
      .and_then([&](const SocketAddress& address) {
        query.bind_address = address;
        return LoadKeyFile(key_file);
      })
      .map([&](Keyring keyring) {
        query.keyring = std::move(keyring);
        query.seeds =
            std::make_shared<SeedAddresses>(std::move(seeds), query.bind_address.GetFamily());
        return std::move(query);
      });
}

// Succeeds if a seed has offered an id, or if this host may start the cluster.
Result<> CheckSeedResult(const JoinOptions& options, const std::filesystem::path& key_file,
                         const SeedQueryResult& result) {
  if (result.response) {
    if (result.response->message.offered_id != kUnknownHost) return {};
    return MakeError(ErrorCode::kResourceExhausted, "the seed {:?} has no free host id",
                     options.seeds);
  }
  if (result.refusing_address) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the seed {:?} at {} has another active key than {:?}; copy the "
                     "cluster's key file there",
                     options.seeds, FormatAddress(*result.refusing_address), key_file.string());
  }
  if (result.own_seed) return {};
  if (!result.lookup_error.empty())
    return MakeError(ErrorCode::kUnavailable, "{}", result.lookup_error);
  if (result.asked_addresses.empty()) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve the seed {:?} within {} s",
                     options.seeds, kJoinTimeout / std::chrono::seconds(1));
  }
  std::vector<std::string> addresses;
  for (const SocketAddress& address : result.asked_addresses)
    addresses.push_back(FormatAddress(address));
  if (addresses.size() > kMaxReportedSeedCount) {
    addresses[kMaxReportedSeedCount] =
        fmt::format("{} more", addresses.size() - kMaxReportedSeedCount);
    addresses.resize(kMaxReportedSeedCount + 1);
  }
  return MakeError(
      ErrorCode::kUnavailable,
      "the seed {:?} has not responded at {} within {} s{}; a node of release 0.7.0 or "
      "later must run there. To start a new cluster, bind the seed's address, not {}",
      options.seeds, fmt::join(addresses, ", "), kJoinTimeout / std::chrono::seconds(1),
      result.send_error == 0
          ? ""
          : fmt::format(" (a send has failed: {})", std::strerror(result.send_error)),
      FormatAddress(result.bound_address));
}

// Many machines map their own name to a loopback address, which other machines cannot use.
std::string ChoosePublishedAddress(const SeedQueryResult& result) {
  if (!result.own_seed) return result.response->message.source_address;
  const auto& [address, name] = *result.own_seed;
  if (!address.IsLoopback() || name.empty() || result.bound_address.IsLoopback())
    return FormatAddress(address);
  return result.response && !result.response->address.IsLoopback()
             ? result.response->message.source_address
             : name;
}

}  // namespace

Result<JoinedCluster> JoinCluster(const JoinOptions& options, bool uses_seed_port, BootId boot_id,
                                  bool* is_seed_absent) {
  Result<HostConfig> host = BuildJoinerHost(options);
  if (!host) return tl::unexpected(host.error());
  // A job can change its working directory before a reload.
  std::error_code error;
  const std::filesystem::path key_file = options.key_file.empty()
                                             ? kDefaultKeyFile
                                             : std::filesystem::absolute(options.key_file, error);
  Result<SeedQuery> query = BuildSeedQuery(options, uses_seed_port, key_file);
  if (!query) return tl::unexpected(query.error());
  query->boot_id = boot_id;
  Result<SeedQueryResult> result = QuerySeeds(*query);
  if (!result) return tl::unexpected(result.error());
  // The names may have only IPv6 addresses.
  if (!result->lookup_error.empty() && options.bind_address.empty() &&
      query->bind_address.GetFamily() == AF_INET) {
    JoinOptions ipv6_options = options;
    ipv6_options.bind_address = "::";
    Result<SeedQuery> ipv6_query = BuildSeedQuery(ipv6_options, uses_seed_port, key_file);
    if (!ipv6_query) return tl::unexpected(ipv6_query.error());
    ipv6_query->boot_id = boot_id;  // The first query has sent nothing.
    if (auto ipv6_result = QuerySeeds(*ipv6_query);
        ipv6_result && ipv6_result->lookup_error.empty()) {
      query = std::move(ipv6_query);
      result = std::move(ipv6_result);
    }
  }
  if (auto checked = CheckSeedResult(options, key_file, *result); !checked) {
    if (is_seed_absent != nullptr)
      *is_seed_absent = checked.error().code == ErrorCode::kUnavailable;
    return tl::unexpected(checked.error());
  }

  Result<ClusterConfig> config;
  if (host->address.empty()) host->address = ChoosePublishedAddress(*result);
  if (!result->response) {
    host->id = ComputeJoinerId(host->address, 0);
    // The first host's rate is the default of the others.
    if (host->link_mbps != 0) config->link_mbps = host->link_mbps;
  } else {
    const JoinResponse& response = result->response->message;
    host->id = response.offered_id;
    config = ParseJoinerSettings(response.settings);
    if (!config) return tl::unexpected(config.error());
  }
  host->bind_address = FormatAddress(result->bound_address);
  config->key_file = key_file;
  config->joiner = std::move(*host);
  return JoinedCluster{std::move(*config), std::move(*query), std::move(result->response),
                       result->own_seed.has_value()};
}

std::string DeriveJoinerName(std::string machine_name) {
  for (char& character : machine_name) {
    if (!absl::ascii_isalnum(character) && character != '.' && character != '_') character = '-';
  }
  std::string name;
  return schema::ReadValue(toml::value(machine_name), name, schema::HostName{})
             ? name
             : "host-" + machine_name;
}

std::string FormatJoinerSettings(ClusterConfig config, size_t max_size) {
  ClusterConfig settings{.link_mbps = config.link_mbps,
                         .io_thread_count = config.io_thread_count,
                         .node = std::move(config.node),
                         .dscp_map = config.dscp_map,
                         .shaping = std::move(config.shaping)};
  std::string text = FormatClusterConfig(settings);
  for (const auto& user : config.share_weights) {
    settings.share_weights.insert(user);
    std::string longer_text = FormatClusterConfig(settings);
    if (longer_text.size() > max_size) break;
    text = std::move(longer_text);
  }
  return text;
}

}  // namespace coflow
