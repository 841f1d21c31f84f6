#include "base/tree_version.h"

#include <algorithm>

namespace coflow {
namespace {

bool AreCompatible(VersionBinding left, VersionBinding right) {
  return left == right || left == VersionBinding::kNone || right == VersionBinding::kNone;
}

}  // namespace

VersionBinding TreeVersion::GetBinding(uint64_t service) const {
  for (const Entry entry : GetEntries()) {
    if ((entry | 1) == (static_cast<Entry>(service) | 1)) return GetEntryBinding(entry);
  }
  return default_binding_;
}

void TreeVersion::SetEntries(std::span<const Entry> entries) {
  std::array<Entry, kMaxServiceCount> kept{};
  entry_count_ = 0;
  for (const Entry entry : entries) {
    if (GetEntryBinding(entry) != default_binding_) kept.at(entry_count_++) = entry;
  }
  entries_ = kept;
}

void TreeVersion::BindOtherServices(VersionBinding binding) {
  if (default_binding_ == VersionBinding::kNone) default_binding_ = binding;
  SetEntries(GetEntries());
}

bool TreeVersion::TryBind(uint64_t service, const std::string& version) {
  TreeVersion use(version);
  use.entries_[use.entry_count_++] =
      (static_cast<Entry>(service) & ~Entry{1}) | (version.empty() ? 0 : 1);
  return TryMerge(use);
}

void TreeVersion::EraseEntry(uint64_t service) {
  std::array<Entry, kMaxServiceCount> kept{};
  const auto is_other = [&](Entry entry) {
    return (entry | 1) != (static_cast<Entry>(service) | 1);
  };
  SetEntries({kept.data(), std::ranges::copy_if(GetEntries(), kept.data(), is_other).out});
}

bool TreeVersion::IsAllowedBy(const TreeVersion& other) const {
  const bool allows_any_version =
      other.version_.empty() && other.default_binding_ == VersionBinding::kNone;
  return (version_.empty() || allows_any_version || version_ == other.version_) &&
         std::ranges::all_of(GetEntries(), [&](Entry entry) {
           return AreCompatible(GetEntryBinding(entry), other.GetBinding(entry));
         });
}

bool TreeVersion::TryMerge(const TreeVersion& other) {
  if (!AreCompatible(default_binding_, other.default_binding_) || !IsAllowedBy(other) ||
      !other.IsAllowedBy(*this)) {
    return false;
  }
  if (version_.empty()) version_ = other.version_;
  if (default_binding_ == VersionBinding::kNone) default_binding_ = other.default_binding_;
  std::array<Entry, 2 * kMaxServiceCount> buffer{};
  const std::span<const Entry> entries(
      buffer.data(), std::ranges::set_union(GetEntries(), other.GetEntries(), buffer.data()).out);
  if (default_binding_ == VersionBinding::kNone && entries.size() > kMaxServiceCount) {
    // That leaves out at least half of the entries.
    const size_t versioned_count =
        std::ranges::count(entries, VersionBinding::kVersioned, GetEntryBinding);
    default_binding_ = 2 * versioned_count > entries.size() ? VersionBinding::kVersioned
                                                            : VersionBinding::kUnversioned;
  }
  SetEntries(entries);
  return true;
}

bool TreeVersion::IsValid() const {
  const auto is_valid = [this](VersionBinding binding) {
    return binding < VersionBinding::kVersioned ||
           (binding == VersionBinding::kVersioned && !version_.empty());
  };
  if (entry_count_ > kMaxServiceCount) return false;
  for (size_t index = 0; index < entry_count_; ++index) {
    const VersionBinding binding = GetEntryBinding(entries_[index]);
    if (!is_valid(binding) || binding == default_binding_ ||
        (index > 0 && (entries_[index - 1] | 1) >= entries_[index])) {
      return false;
    }
  }
  return version_.size() <= kMaxVersionBytes && is_valid(default_binding_);
}

}  // namespace coflow
