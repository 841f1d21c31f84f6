// Reads the cluster file.
#include <malloc.h>

#include <algorithm>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "config/files.h"
#include "config/joiner_config.h"
#include "config/values.h"

namespace coflow {
namespace {

bool IsSameKey(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

// Keeps the first error.
class Diagnostics {
 public:
  explicit Diagnostics(const std::filesystem::path& path) : path_(path) {}

  void Report(const toml::source_region& source, std::string_view message) {
    if (!result_) return;
    result_ = MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path_.string(),
                        std::max(1U, source.begin.line), message);
  }
  [[nodiscard]] const Result<>& GetResult() const { return result_; }

 private:
  const std::filesystem::path& path_;
  Result<> result_;
};

// A schema visitor that reads one table. Keys match in any letter case.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string_view title, Diagnostics& diagnostics)
      : table_(table), title_(title), diagnostics_(diagnostics) {}

  void operator()(std::string_view key, auto& field, const auto& rule) {
    const toml::node* node = FindNode(key);
    if (node == nullptr) return;
    if (const Result<> result = schema::ReadValue(*node, field, rule); !result) {
      diagnostics_.Report(node->source(), fmt::format("{} {}", key, result.error().message));
    }
  }

  // Also declares `key` as known.
  const toml::node* FindNode(std::string_view key) {
    if (std::ranges::find(known_keys_, key) == known_keys_.end()) known_keys_.push_back(key);
    const toml::node* found = nullptr;
    for (const auto& [name, node] : table_) {
      if (!IsSameKey(name.str(), key)) continue;
      if (found != nullptr) {
        diagnostics_.Report(node.source(), fmt::format("{} is set twice in {}", key, title_));
      }
      found = &node;
    }
    return found;
  }

  // The location of `key`, or else of the table.
  const toml::source_region& GetSource(std::string_view key) {
    const toml::node* node = FindNode(key);
    return node != nullptr ? node->source() : table_.source();
  }

  void RefuseUnknownKeys() {
    for (const auto& entry : table_) {
      const std::string_view name = entry.first.str();
      if (std::ranges::any_of(known_keys_, [&](auto key) { return IsSameKey(key, name); }))
        continue;
      diagnostics_.Report(
          entry.first.source(),
          fmt::format("unknown key {:?} in {}{}; the valid keys are: {}", name, title_,
                      DescribeMisplacedKey(name), fmt::join(known_keys_, ", ")));
    }
  }

 private:
  static std::string_view DescribeMisplacedKey(std::string_view name) {
    bool is_top_level = false;
    const auto match = [&](std::string_view key, auto&&...) {
      is_top_level |= IsSameKey(key, name);
    };
    const ClusterConfig defaults;
    schema::VisitTopLevelFields(defaults, match);
    return is_top_level ? " (a top-level key must come before the first [section])" : "";
  }

  const toml::table& table_;
  std::string_view title_;
  Diagnostics& diagnostics_;
  absl::InlinedVector<std::string_view, 16> known_keys_;
};

void ReadSection(const toml::node* node, std::string_view title, Diagnostics& diagnostics,
                 absl::FunctionRef<void(TableReader&)> read_fields) {
  if (node == nullptr) return;
  if (!node->is_table()) {
    diagnostics.Report(node->source(), fmt::format("expected a {} section", title));
    return;
  }
  TableReader reader(*node->as_table(), title, diagnostics);
  read_fields(reader);
  reader.RefuseUnknownKeys();
}

void ReadHosts(const toml::array& tables, ClusterConfig& config, Diagnostics& diagnostics) {
  absl::flat_hash_map<std::string, uint32_t> first_lines;
  absl::flat_hash_map<std::string, const HostConfig*> first_rack_hosts;
  config.hosts.reserve(tables.size());
  for (const toml::node& table : tables) {
    HostConfig& host = config.hosts.emplace_back();
    TableReader reader(*table.as_table(), "[[hosts]]", diagnostics);
    reader("id", host.id, schema::kHostId);
    schema::VisitHostFields(host, reader);
    reader.RefuseUnknownKeys();

    const auto require_unique = [&](std::string_view key, const std::string& value) {
      const toml::node* node = reader.FindNode(key);
      if (node == nullptr) {
        diagnostics.Report(table.source(), fmt::format("this host has no {}", key));
        return;
      }
      const auto [entry, is_new] = first_lines.emplace(
          fmt::format("{} {}", key, absl::AsciiStrToLower(value)), node->source().begin.line);
      if (!is_new) {
        diagnostics.Report(
            node->source(),
            fmt::format("duplicate host {} {}; first used on line {}", key, value, entry->second));
      }
    };
    require_unique("id", std::to_string(host.id));
    require_unique("name", host.name);
    require_unique("address", host.address);
    if (host.address.starts_with("0.0.0.0:")) {
      diagnostics.Report(
          reader.GetSource("address"),
          fmt::format("address {:?} must be one that peers can reach", host.address));
    }
    const auto& [rack, zone] = host.labels;
    const HostConfig& first =
        *first_rack_hosts.try_emplace(absl::AsciiStrToLower(rack), &host).first->second;
    if (!rack.empty() && !IsSameKey(first.labels.zone, zone)) {
      diagnostics.Report(
          reader.GetSource("zone"),
          fmt::format("rack {:?} has zone {:?} here, but zone {:?} in host {}; racks "
                      "in different zones need different names",
                      rack, zone, first.labels.zone, first.name));
    }
    if (!diagnostics.GetResult()) return;
  }
}

void ReadUsers(const toml::node* node, ClusterConfig& config, Diagnostics& diagnostics) {
  if (node == nullptr) return;
  if (!node->is_array_of_tables())
    return diagnostics.Report(node->source(), "expected [[users]] sections");
  for (const toml::node& table : *node->as_array()) {
    ReadSection(&table, "[[users]]", diagnostics, [&](TableReader& reader) {
      uint32_t uid = 0;
      double share_weight = 1;
      reader("uid", uid, schema::Range<uint32_t>{0, UINT32_MAX - 1});
      reader("share_weight", share_weight, schema::Range<double>{0.001, 1000});
      if (reader.FindNode("uid") == nullptr) {
        diagnostics.Report(table.source(), "this user has no uid");
      } else if (!config.share_weights.emplace(uid, share_weight).second) {
        diagnostics.Report(reader.GetSource("uid"), fmt::format("duplicate user uid {}", uid));
      }
    });
  }
}

// The rules that relate [shaping] to other keys.
void CheckShaping(const ClusterConfig& config, TableReader& reader, Diagnostics& diagnostics) {
  const ShapingConfig& shaping = config.shaping;
  const uint64_t min_buffer_bytes = 2 * (config.node.mtu - kIpUdpBytes + kFramingBytes);
  if (shaping.egress_buffer_bytes < min_buffer_bytes) {
    diagnostics.Report(reader.GetSource("egress_buffer_bytes"),
                       fmt::format("egress_buffer_bytes must hold two packets ({} bytes), not {}",
                                   min_buffer_bytes, shaping.egress_buffer_bytes));
  }
  if (const Result<> result = ValidateImpairments(shaping.impairments); !result) {
    diagnostics.Report(reader.GetSource("path_mtu"), result.error().message);
  }
  if (reader.FindNode("enabled") == nullptr) {
    diagnostics.Report(reader.GetSource("enabled"),
                       "[shaping] needs enabled = true or enabled = false");
  }
}

void ReadCluster(const toml::table& root, ClusterConfig& config, Diagnostics& diagnostics) {
  TableReader reader(root, "the top level", diagnostics);
  uint32_t version = schema::kFormatVersion;
  reader("version", version, schema::Range<uint32_t>{1, schema::kFormatVersion});
  schema::VisitTopLevelFields(config, reader);
  const uint64_t min_buffer_bytes = 2 * (config.node.mtu - kIpUdpBytes + kFramingBytes);
  if (config.node.port_buffer_bytes < min_buffer_bytes) {
    diagnostics.Report(
        reader.GetSource("port_buffer_bytes"),
        fmt::format("port_buffer_bytes must hold two packets of mtu {} ({} bytes), not {}",
                    config.node.mtu, min_buffer_bytes, config.node.port_buffer_bytes));
  }
  ReadSection(reader.FindNode("transport"), "[transport]", diagnostics, [&](TableReader& section) {
    schema::VisitTransportFields(config.node.transport, section);
  });
  ReadSection(reader.FindNode("dscp"), "[dscp]", diagnostics,
              [&](TableReader& section) { schema::VisitDscpFields(config.dscp_map, section); });
  ReadSection(reader.FindNode("shaping"), "[shaping]", diagnostics, [&](TableReader& section) {
    schema::VisitShapingFields(config.shaping, section);
    section.RefuseUnknownKeys();
    CheckShaping(config, section, diagnostics);
  });
  ReadUsers(reader.FindNode("users"), config, diagnostics);
  const toml::node* hosts = reader.FindNode("hosts");
  reader.RefuseUnknownKeys();
  if (hosts == nullptr || !hosts->is_array_of_tables()) {
    diagnostics.Report(reader.GetSource("hosts"), "expected at least one [[hosts]] section");
  } else {
    ReadHosts(*hosts->as_array(), config, diagnostics);
  }
  for (const HostConfig& host : config.hosts) {
    if (!config.removed_host_ids.contains(host.id)) continue;
    diagnostics.Report(reader.GetSource("removed_host_ids"),
                       fmt::format("removed_host_ids has {}, which is the id of host {}; delete "
                                   "either that element or the [[hosts]] entry",
                                   host.id, host.name));
  }
}

// toml++ recurses once for each component of a dotted key, without a limit.
void RefuseDeepKeys(std::string_view text, Diagnostics& diagnostics) {
  constexpr int kMaxDotCount = 256;
  toml::source_region source{.begin = {1, 1}};
  int dot_count = 0;
  for (const char character : text) {
    source.begin.line += character == '\n' ? 1 : 0;
    if (character == '\n' || character == '{') dot_count = 0;
    if (character == '.' && ++dot_count > kMaxDotCount) {
      diagnostics.Report(source, fmt::format("the line has more than {} dots", kMaxDotCount));
      return;
    }
  }
}

}  // namespace

Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::filesystem::path& path) {
  Diagnostics diagnostics(path);
  ClusterConfig config{.base_directory = path.parent_path()};
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    diagnostics.Report({}, "the file is UTF-16; save it as UTF-8");
  }
  RefuseDeepKeys(text, diagnostics);
  try {
    if (diagnostics.GetResult()) ReadCluster(toml::parse(text), config, diagnostics);
  } catch (const toml::parse_error& error) {
    diagnostics.Report(error.source(), error.description());
  }
  return diagnostics.GetResult().map([&] { return std::move(config); });
}

Result<ClusterConfig> ParseJoinerSettings(std::string_view text) {
  const std::filesystem::path source = "the seed's settings";
  Diagnostics diagnostics(source);
  ClusterConfig config;
  RefuseDeepKeys(text, diagnostics);
  try {
    const toml::table root = diagnostics.GetResult() ? toml::parse(text) : toml::table();
    const auto read_table = [&](const toml::table* table, auto& fields, auto visit_fields) {
      if (table == nullptr) return;
      TableReader reader(*table, "a table", diagnostics);
      visit_fields(fields, reader);
    };
    read_table(&root, config, schema::VisitTopLevelFields<ClusterConfig, TableReader>);
    read_table(root["transport"].as_table(), config.node.transport,
               schema::VisitTransportFields<TransportOptions, TableReader>);
    read_table(root["dscp"].as_table(), config.dscp_map,
               schema::VisitDscpFields<DscpMap, TableReader>);
    read_table(root["shaping"].as_table(), config.shaping,
               schema::VisitShapingFields<ShapingConfig, TableReader>);
    ReadUsers(root.get("users"), config, diagnostics);
  } catch (const toml::parse_error& error) {
    diagnostics.Report(error.source(), error.description());
  }
  return diagnostics.GetResult().map([&] { return std::move(config); });
}

Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path) {
  Result<ClusterConfig> config =
      ReadSmallFile(path, kMaxClusterFileBytes).and_then([&](const FileContents& file) {
        return ParseClusterConfig(file.text, path);
      });
  if (config) {
    std::error_code error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    if (!error) config->base_directory = absolute_path.parent_path();
  }
  // Under a replacement allocator the first call initializes glibc's, which is not thread-safe.
  static std::mutex trim_mutex;
  const std::lock_guard lock(trim_mutex);
  malloc_trim(0);  // Returns the parse tree's pages to the kernel.
  return config;
}

}  // namespace coflow
