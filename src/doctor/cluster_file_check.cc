#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "config/cluster_config.h"
#include "config/key_file.h"
#include "doctor/checks.h"

namespace coflow {
namespace {

// The values in a result of FormatClusterConfig, by names such as "mtu" and "address of id 2".
std::map<std::string, std::string> ListFormattedSettings(const std::string& text) {
  constexpr std::string_view kSeparator = " = ";
  std::map<std::string, std::string> settings;
  std::istringstream lines(text);
  std::string suffix;
  bool is_new_entry = false;  // The first line of an array's entry identifies it.
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('[')) {
      suffix = " in " + line;
      is_new_entry = line.starts_with("[[");
    }
    const size_t separator_index = line.find(kSeparator);
    if (separator_index == std::string::npos) continue;
    const std::string name = line.substr(0, separator_index);
    const std::string value = line.substr(separator_index + kSeparator.size());
    if (is_new_entry) {
      suffix = fmt::format(" of {} {}", name, value);
      is_new_entry = false;
    } else {
      settings[name + suffix] = value;
    }
  }
  return settings;
}

std::vector<std::string> ListDifferences(const ClusterConfig& config, const Keyring& keyring,
                                         const std::string& loaded_text,
                                         const HostSettings& loaded_settings) {
  std::map<std::string, std::string> changed_settings;
  std::ranges::set_symmetric_difference(ListFormattedSettings(FormatClusterConfig(config)),
                                        ListFormattedSettings(loaded_text),
                                        std::inserter(changed_settings, changed_settings.end()));
  changed_settings.erase("key_file");  // Only its contents matter.

  std::vector<std::string> differences;
  HostSettings settings;
  settings.SetKeys(keyring);
  if (settings.key_mask != loaded_settings.key_mask) {
    differences.emplace_back("the key ids");
  } else if (settings.key_fingerprints != loaded_settings.key_fingerprints) {
    differences.emplace_back("the secrets of the keys");
  }
  if (settings.active_key_id != loaded_settings.active_key_id) {
    differences.emplace_back("the active key");
  }
  for (const auto& [name, value] : changed_settings) differences.push_back(name);
  return differences;
}

}  // namespace

Finding CheckClusterFile(const std::string& path, const nlohmann::json& listing,
                         const HostSettings& settings, std::vector<HostInfo>& hosts) {
  const Result<ClusterConfig> config = LoadClusterConfig(path);
  const Result<Keyring> keyring = config.and_then(
      [](const ClusterConfig& loaded) { return LoadKeyFile(loaded.GetKeyFilePath()); });
  if (!keyring) {
    hosts.clear();
    return {"cluster_file", Severity::kFailure, keyring.error().message,
            "Correct it before the next reload or restart."};
  }
  const size_t loaded_count = hosts.size();
  std::map<HostId, std::string> names;
  for (const HostConfig& host : config->hosts) names[host.id] = host.name;
  std::erase_if(hosts, [&](const HostInfo& host) { return names[host.id] != host.name; });
  if (hosts.size() != loaded_count || hosts.size() != config->hosts.size()) {
    return {"cluster_file", Severity::kWarning,
            fmt::format("{} lists {} hosts and the daemon has loaded {}; {} are in both", path,
                        config->hosts.size(), loaded_count, hosts.size()),
            "Run `coflow reload`."};
  }
  if (!listing.contains("configuration")) {
    return {"cluster_file", Severity::kWarning,
            path + " lists the daemon's hosts, but a daemon of 0.5.0 reports no other setting",
            "Restart coflowd with this release."};
  }
  std::vector<std::string> differences =
      ListDifferences(*config, *keyring, listing.at("configuration"), settings);
  if (listing.at("has_changed_host")) differences.emplace_back("this host's entry");
  if (differences.empty()) {
    return {"cluster_file", Severity::kOk,
            path + " is valid and has the daemon's hosts, settings and keys"};
  }
  return {
      "cluster_file", Severity::kWarning,
      fmt::format("{} and the daemon differ in {}", path, AbbreviateNames(std::move(differences))),
      "Run `coflow reload`, and restart coflowd if that reports a change that needs it."};
}

}  // namespace coflow
