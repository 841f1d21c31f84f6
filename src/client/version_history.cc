#include "client/version_history.h"

#include <charconv>

#include "base/error.h"

namespace coflow {
namespace {

constexpr size_t kMaxVersionRecordCount = 256;
constexpr size_t kMaxRecordBindingCount = 1024;
constexpr size_t kAliasSuffixBytes = 9;

// The name 0 is the version itself.
std::string MakeVersionName(const std::string& version, uint32_t index) {
  if (index == 0) return version;
  const auto hash = static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(version))));
  const std::string suffix = fmt::format("~{:08x}", hash + index);
  return version.substr(0, kMaxVersionBytes - suffix.size()) + suffix;
}

// The version behind the alias of another client, or else `name`.
std::string RemoveAliasSuffix(const std::string& name) {
  if (!MayBeVersionAlias(name)) return name;
  std::string version = name.substr(0, name.size() - kAliasSuffixBytes);
  uint32_t number = 0;
  std::from_chars(name.data() + version.size() + 1, name.data() + name.size(), number, 16);
  const uint32_t index =
      number - static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(version))));
  if (index <= kMaxVersionRecordCount && MakeVersionName(version, index) == name) return version;
  return name;
}

template <typename Map>
void EraseEarliestExpiry(Map& map) {
  map.erase(std::min_element(map.begin(), map.end(), [](const auto& left, const auto& right) {
    return left.second.expiry < right.second.expiry;
  }));
}

}  // namespace

bool MayBeVersionAlias(std::string_view name) {
  return name.size() > kAliasSuffixBytes && name[name.size() - kAliasSuffixBytes] == '~';
}

const VersionHistory::Binding* VersionHistory::Record::FindBinding(Time time, Use use) const {
  const auto found = bindings.find(use);
  return found != bindings.end() && found->second.expiry > time ? &found->second : nullptr;
}

bool VersionHistory::Record::CheckContradiction(Time time, const Uses& uses) {
  bool has_contradiction = false;
  for (const Use use : uses) {
    for (const bool is_root_tier : {false, true}) {
      const Use opposite{use.entry ^ 1, is_root_tier};
      if ((is_root_tier && use.is_root_tier) || FindBinding(time, opposite) == nullptr) continue;
      has_contradiction = true;
      if (TreeVersion::GetEntryBinding(use.entry) == VersionBinding::kVersioned)
        bindings.at(opposite).is_outdated = true;
    }
  }
  return has_contradiction;
}

bool VersionHistory::Record::HasOutdatedBinding(Time now, const Uses& uses) const {
  return std::ranges::any_of(uses, [&](Use use) {
    const Binding* binding = FindBinding(now, use);
    return binding != nullptr && binding->is_outdated;
  });
}

void VersionHistory::Record::AddBindings(Time now, const Uses& uses) {
  expiry = now + kRetentionTime;
  for (const Use use : uses) {
    Binding& binding = bindings[use];
    binding = {expiry, binding.is_outdated && binding.expiry > now};
    if (bindings.size() > kMaxRecordBindingCount) EraseEarliestExpiry(bindings);
  }
}

// The node cannot tell whether nested gathers share the root's use without a version. So that use
// contradicts the nested uses with a version in any case.
VersionHistory::Uses VersionHistory::ListUses(const Phase& phase, const TreeVersion& tree) {
  Uses uses;
  for (const TreeVersion::Entry entry : tree.GetEntries()) {
    const bool is_own = (entry | 1) == (static_cast<TreeVersion::Entry>(phase.service) | 1);
    uses.push_back({entry, is_own && !phase.is_service_nested});
  }
  return uses;
}

void VersionHistory::RenewRecord(Time now, Record& record, const Uses& uses) {
  record.AddBindings(now, uses);
  if (std::ranges::count(uses, TreeVersion::kPreferenceEntry, &Use::entry) > 0 ||
      record.HasOutdatedBinding(now, uses)) {
    rewrite_expiry_ = record.expiry;
  }
}

bool VersionHistory::CheckContradiction(Time now, Record& record, Time time, const Uses& uses) {
  if (!record.CheckContradiction(time, uses)) return false;
  rewrite_expiry_ = now + kRetentionTime;
  return true;
}

VersionHistory::Record& VersionHistory::FindOrAddRecord(const std::string& name,
                                                        const std::string& version) {
  if (const auto found = records_.find(name); found != records_.end()) return found->second;
  if (records_.size() == kMaxVersionRecordCount) EraseEarliestExpiry(records_);
  return records_[name] = {.version = version};
}

VersionHistory::Phase VersionHistory::StartPhase(Time now, uint32_t uid,
                                                 GatherRequest& request) const {
  Phase phase{
      .is_root = request.parent_call_id == 0,
      .start_time = now,
      .service = ComputeServiceKey(request.service_owner_uid.value_or(uid), request.service),
      .passed_name = request.version.value_or("")};
  const auto found = records_.find(phase.passed_name);
  if (found == records_.end()) {
    if (request.version) request.version = RemoveAliasSuffix(*request.version);
    return phase;
  }
  const Record& record = found->second;
  request.version = record.version;
  if (!phase.is_root) return phase;
  request.tree_version = TreeVersion(record.version);
  // A tree has used a service without a version although it has some, and this one would not.
  const bool has_skipped_versions =
      record.FindBinding(now, {TreeVersion::kPreferenceEntry}) != nullptr;
  for (const auto& [use, binding] : record.bindings) {
    const TreeVersion::Entry entry = use.entry;
    if (use.is_root_tier || entry == TreeVersion::kPreferenceEntry || binding.expiry <= now ||
        TreeVersion::GetEntryBinding(entry) == VersionBinding::kVersioned) {
      continue;
    }
    // The tree needs room for its other services.
    if (2 * request.tree_version.GetEntries().size() == TreeVersion::kMaxServiceCount) break;
    if (binding.is_outdated || has_skipped_versions) request.tree_version.TryBind(entry, "");
  }
  return phase;
}

void VersionHistory::AddReport(Time now, Phase& phase, GatherVersions& versions) {
  const std::string& version = versions.tree_version.GetVersion();
  if (!phase.is_root || version.empty()) return;
  // A root whose shards are of kAnyVersion binds nothing itself.
  phase.is_service_nested |= versions.is_service_nested || versions.served_version == kAnyVersion;
  const Uses uses = ListUses(phase, versions.tree_version);
  // After a contradiction, the name stays that of the replies that the caller has got.
  if (phase.reported_name != version) versions.alias = phase.reported_name;
  if (phase.error) return;
  const auto passed = records_.find(phase.passed_name);
  if (passed != records_.end() && CheckContradiction(now, passed->second, phase.start_time, uses)) {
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
    if (CheckContradiction(now, record, now, uses) || record.HasOutdatedBinding(now, uses))
      continue;
    RenewRecord(now, record, uses);
    break;
  }
  versions.alias = name == version ? "" : name;
  phase.reported_name = std::move(name);
}

void VersionHistory::EndPhase(Time now, const Phase& phase, const TreeVersion& tree) {
  if (phase.error) return;
  const auto found = records_.find(phase.reported_name);
  if (found != records_.end()) RenewRecord(now, found->second, ListUses(phase, tree));
}

}  // namespace coflow
