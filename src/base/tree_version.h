// The version that a gather and all gathers nested in it use; see journal/tree-version.md.
#pragma once

#include <array>
#include <span>

#include "base/codec.h"
#include "coflow/gather.h"

namespace coflow {

inline bool IsNamedVersion(std::string_view version) {
  return !version.empty() && version != kAnyVersion;
}

// Which registrations of a service a tree uses. Those of kAnyVersion answer for both kinds.
enum class VersionBinding : uint8_t {
  kNone,         // The tree has not called the service.
  kUnversioned,  // Those without a version.
  kVersioned,    // Those of the tree's version.
};

// Whether a sibling may overrule what a call has chosen. The values are the wire format.
enum class VersionFinality : uint8_t {
  kFinal,
  kProvisional,  // Another version would have suited the call too.
  kPartial,      // It is a host's version of a service, which other hosts may not have yet.
};

// A tree has at most one version, and binds each service to that version or to none. Both only ever
// go from undecided to decided, so a reply is consistent with all others if their states merge.
class TreeVersion {
 public:
  // With more, the tree binds all unlisted services in the way that is most common in the list.
  static constexpr size_t kMaxServiceCount = 16;
  // The key of a service, whose lowest bit is replaced by whether it is versioned.
  using Entry = uint32_t;

  // It stands for no service, but for PreferUnversioned.
  static constexpr Entry kPreferenceEntry = 0;

  static VersionBinding GetEntryBinding(Entry entry) {
    return (entry & 1) != 0 ? VersionBinding::kVersioned : VersionBinding::kUnversioned;
  }

  TreeVersion() = default;
  explicit TreeVersion(std::string version) : version_(std::move(version)) {}

  // Empty if the tree has none.
  [[nodiscard]] const std::string& GetVersion() const { return version_; }
  [[nodiscard]] bool IsDecided() const { return *this != TreeVersion(); }
  // `service` is the key of a service without its version. Only 31 bits of it count. Two services
  // with the same bits share a binding, which can fail a gather, but cannot mix versions.
  [[nodiscard]] VersionBinding GetBinding(uint64_t service) const;
  [[nodiscard]] VersionBinding GetDefaultBinding() const { return default_binding_; }
  // The services whose binding is not the default one.
  [[nodiscard]] std::span<const Entry> GetEntries() const {
    return std::span(entries_).first(entry_count_);
  }
  [[nodiscard]] bool PrefersUnversioned() const {
    return GetBinding(kPreferenceEntry) == VersionBinding::kUnversioned;
  }
  // As an encoded optional.
  [[nodiscard]] size_t GetMaxEncodedSize() const { return 4 + version_.size() + 5 * entry_count_; }

  // Binds the services that have no binding yet.
  void BindOtherServices(VersionBinding binding);
  // For a tree whose uses of versions no root compares with those of its siblings. All of them must
  // come to the same result, whatever their directories say.
  void ForbidChoice() {
    BindOtherServices(version_.empty() ? VersionBinding::kUnversioned : VersionBinding::kVersioned);
  }
  // The tree uses the unversioned registrations of a service that also has versions. So each
  // further service that has such registrations must use them too.
  void PreferUnversioned() { TryBind(kPreferenceEntry, ""); }
  // These add a use of `version` of `service`, or all uses of `other`. They return false, and
  // change nothing, if one tree must not have both.
  bool TryBind(uint64_t service, const std::string& version);
  bool TryMerge(const TreeVersion& other);
  void EraseEntry(uint64_t service);

  bool operator==(const TreeVersion&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(version_, default_binding_, entry_count_);
    for (size_t index = 0; index < std::min<size_t>(entry_count_, kMaxServiceCount); ++index)
      codec(entries_[index]);
    if constexpr (Codec::kIsDecoder) codec.Require(IsValid());
  }

 private:
  // Leaves out those that have the default binding. The rest must fit.
  void SetEntries(std::span<const Entry> entries);
  [[nodiscard]] bool IsValid() const;
  // Whether `other` can hold the version and each entry of this one.
  [[nodiscard]] bool IsAllowedBy(const TreeVersion& other) const;

  std::string version_;
  VersionBinding default_binding_ = VersionBinding::kNone;  // Of the services without an entry.
  uint8_t entry_count_ = 0;
  std::array<Entry, kMaxServiceCount> entries_{};  // Sorted, and followed by zeros.
};

}  // namespace coflow
