// Writes the cluster file.
#include "config/files.h"
#include "config/values.h"

namespace coflow {
namespace {

// Returns a line for each field of `value` that differs from its default.
template <typename T, typename VisitFields>
std::string FormatChangedFields(const T& value, VisitFields visit_fields) {
  const auto format_lines = [&](const T& fields) {
    std::vector<std::string> lines;
    const auto append = [&](std::string_view key, const auto& field, const auto& /*rule*/) {
      lines.push_back(fmt::format("{} = {}\n", key, schema::FormatValue(field)));
    };
    visit_fields(fields, append);
    return lines;
  };
  static const std::vector<std::string> default_lines = format_lines(T{});
  const std::vector<std::string> lines = format_lines(value);
  std::string text;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index] != default_lines[index]) text += lines[index];
  }
  return text;
}

}  // namespace

std::string FormatClusterConfig(const ClusterConfig& config) {
  std::string text = fmt::format("version = {}\n", schema::kFormatVersion);
  text += FormatChangedFields(
      config, [](auto& fields, auto& visit) { schema::VisitTopLevelFields(fields, visit); });

  const std::string transport = FormatChangedFields(
      config.node.transport,
      [](auto& fields, auto& visit) { schema::VisitTransportFields(fields, visit); });
  if (!transport.empty()) text += "\n[transport]\n" + transport;

  const std::string dscp = FormatChangedFields(
      config.dscp_map, [](auto& fields, auto& visit) { schema::VisitDscpFields(fields, visit); });
  if (!dscp.empty()) text += "\n[dscp]\n" + dscp;

  const std::string shaping = FormatChangedFields(
      config.shaping, [](auto& fields, auto& visit) { schema::VisitShapingFields(fields, visit); });
  if (!shaping.empty()) {
    text += fmt::format("\n[shaping]\n{}{}", config.shaping.enabled ? "" : "enabled = false\n",
                        shaping);
  }

  for (const auto& [uid, share_weight] : config.share_weights) {
    text += fmt::format("\n[[users]]\nuid = {}\nshare_weight = {}\n", uid,
                        schema::FormatValue(share_weight));
  }
  for (const HostConfig& host : config.hosts) {
    text += fmt::format("\n[[hosts]]\nid = {}\n", host.id);
    text += FormatChangedFields(
        host, [](auto& fields, auto& visit) { schema::VisitHostFields(fields, visit); });
  }
  return text;
}

Result<> SaveClusterConfig(const ClusterConfig& config, const std::filesystem::path& path) {
  const std::string text = FormatClusterConfig(config);
  return ParseClusterConfig(text, path).and_then([&](const ClusterConfig&) {
    return WriteFileAtomically(path, text, {.mode = 0644});
  });
}

}  // namespace coflow
