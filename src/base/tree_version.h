// The version that a gather and all gathers nested in it use; see journal/tree-version.md.
#pragma once

#include "base/codec.h"
#include "coflow/gather.h"

namespace coflow {

// Undecided by default. An empty `version` is the choice of the registrations that have none, and
// binds only the gathers of `service`. Any other binds every service that has versions.
struct TreeVersion {
  static constexpr uint64_t kEveryService = ~uint64_t{0};

  [[nodiscard]] bool IsDecided() const { return service != 0 || !version.empty(); }
  [[nodiscard]] bool BindsService(uint64_t key) const {
    return service == kEveryService || (service == key && key != 0);
  }
  // Unless a version has been chosen, restricts the tree to the registrations that have none.
  void ForbidChoice() {
    if (version.empty()) service = kEveryService;
  }
  // Adds what another gather of the tree has used. Returns false, and changes nothing, if one query
  // must not use both.
  bool TryMerge(const TreeVersion& other) {
    if (!other.IsDecided()) return true;
    if (version != other.version &&
        (BindsService(other.service) || (!version.empty() && !other.version.empty()))) {
      return false;
    }
    if (version.empty() && service != kEveryService) *this = other;
    return true;
  }
  bool operator==(const TreeVersion&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{service}, version);
    codec.Require(version.size() <= kMaxVersionBytes);
  }

  uint64_t service = 0;  // The key of the service for which it was chosen, if that is known.
  std::string version;
};

inline constexpr size_t kMaxTreeVersionBytes = 10 + kMaxVersionBytes;  // As an encoded optional.

}  // namespace coflow
