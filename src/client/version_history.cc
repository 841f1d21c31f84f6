#include "client/version_history.h"

#include "base/error.h"

namespace coflow {
namespace {

constexpr size_t kMaxVersionRecordCount = 256;
constexpr size_t kMaxRecordBindingCount = 1024;

// The name 0 is the version itself.
std::string MakeVersionName(const std::string& version, uint32_t index) {
  if (index == 0) return version;
  const auto hash = static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(version))));
  const std::string suffix = fmt::format("~{:08x}", hash + index);
  return version.substr(0, kMaxVersionBytes - suffix.size()) + suffix;
}

template <typename Map>
void EraseEarliestExpiry(Map& map) {
  map.erase(std::min_element(map.begin(), map.end(), [](const auto& left, const auto& right) {
    return left.second.expiry < right.second.expiry;
  }));
}

}  // namespace

const VersionHistory::Binding* VersionHistory::Record::FindBinding(Time time,
                                                                   TreeVersion::Entry entry) const {
  const auto found = bindings.find(entry);
  return found != bindings.end() && found->second.expiry > time ? &found->second : nullptr;
}

bool VersionHistory::Record::CheckContradiction(Time time, const TreeVersion& tree) {
  bool has_contradiction = false;
  for (const TreeVersion::Entry entry : tree.GetEntries()) {
    if (FindBinding(time, entry ^ 1) == nullptr) continue;
    has_contradiction = true;
    if (TreeVersion::GetEntryBinding(entry) == VersionBinding::kVersioned)
      bindings.at(entry ^ 1).is_outdated = true;
  }
  return has_contradiction;
}

bool VersionHistory::Record::HasOutdatedBinding(Time now, const TreeVersion& tree) const {
  return std::ranges::any_of(tree.GetEntries(), [&](TreeVersion::Entry entry) {
    const Binding* binding = FindBinding(now, entry);
    return binding != nullptr && binding->is_outdated;
  });
}

void VersionHistory::Record::AddBindings(Time now, const TreeVersion& tree) {
  expiry = now + kRetentionTime;
  for (const TreeVersion::Entry entry : tree.GetEntries()) {
    Binding& binding = bindings[entry];
    binding = {expiry, binding.is_outdated && binding.expiry > now};
    if (bindings.size() > kMaxRecordBindingCount) EraseEarliestExpiry(bindings);
  }
}

VersionHistory::Record& VersionHistory::FindOrAddRecord(const std::string& name,
                                                        const std::string& version) {
  if (const auto found = records_.find(name); found != records_.end()) return found->second;
  if (records_.size() == kMaxVersionRecordCount) EraseEarliestExpiry(records_);
  return records_[name] = {.version = version};
}

VersionHistory::Phase VersionHistory::StartPhase(Time now, GatherRequest& request) const {
  Phase phase{.is_root = request.parent_call_id == 0,
              .start_time = now,
              .passed_name = request.version.value_or("")};
  const auto found = records_.find(phase.passed_name);
  if (found == records_.end()) return phase;
  const Record& record = found->second;
  request.version = record.version;
  if (!phase.is_root) return phase;
  request.tree_version = TreeVersion(record.version);
  for (const auto& [entry, binding] : record.bindings) {
    // The tree needs room for its other services.
    if (2 * request.tree_version.GetEntries().size() == TreeVersion::kMaxServiceCount) break;
    if (binding.is_outdated && binding.expiry > now) request.tree_version.TryBind(entry, "");
  }
  return phase;
}

void VersionHistory::AddReport(Time now, Phase& phase, GatherVersions& versions) {
  const TreeVersion& tree = versions.tree_version;
  const std::string& version = tree.GetVersion();
  if (!phase.is_root || version.empty()) return;
  // After a contradiction, the name stays that of the replies that the caller has got.
  if (phase.reported_name != version) versions.alias = phase.reported_name;
  if (phase.error) return;
  const auto passed = records_.find(phase.passed_name);
  if (passed != records_.end() && passed->second.CheckContradiction(phase.start_time, tree)) {
    phase.error =
        MakeError(ErrorCode::kNotFound,
                  "a service of the tree has gained or lost version {:?} since an earlier "
                  "gather of this client reported that version",
                  version)
            .value();
    return;
  }
  std::string name = phase.passed_name.empty() ? version : phase.passed_name;
  for (uint32_t index = 0;; name = MakeVersionName(version, index++)) {
    Record& record = FindOrAddRecord(name, version);
    if (record.CheckContradiction(now, tree) || record.HasOutdatedBinding(now, tree)) continue;
    record.AddBindings(now, tree);
    break;
  }
  versions.alias = name == version ? "" : name;
  phase.reported_name = std::move(name);
}

void VersionHistory::EndPhase(Time now, const Phase& phase, const TreeVersion& tree) {
  if (phase.error) return;
  const auto found = records_.find(phase.reported_name);
  if (found != records_.end()) found->second.AddBindings(now, tree);
}

}  // namespace coflow
