// Remembers which services had a version in the trees that a client has recently reported, so that
// a later phase, which passes only the name of the version, uses each service in the same way or
// fails. See journal/tree-version.md.
//
// A name stands for one set of bindings at a time. A tree that contradicts them, because a service
// has gained or lost its versions, reports an alias of its version until they have expired.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "base/gather_requests.h"
#include "base/service_key.h"

namespace coflow {

// Whether `name` has the form of an alias.
bool MayBeVersionAlias(std::string_view name);

class VersionHistory {
 public:
  // How long after a gather's end a later phase is checked against it. It exceeds the time for
  // which the directory keeps the registrations of a dead host.
  static constexpr Duration kRetentionTime = std::chrono::seconds(15);

  // The state of one gather.
  struct Phase {
    bool is_root = false;  // A nested gather shares the bindings of its parent instead.
    Time start_time;
    ServiceKey service = 0;
    bool is_service_nested = false;  // See GatherVersions.
    std::string passed_name;         // Empty unless the caller has passed a version.
    std::string reported_name;       // Empty unless the tree has a version.
    std::optional<Error> error;      // The tree contradicts `passed_name`.
  };

  // Replaces an alias in `request`, and adds the bindings that the tree would not make by itself.
  // `uid` is the client's.
  Phase StartPhase(Time now, uint32_t uid, GatherRequest& request) const;
  // From then on, StartPhase changes the meaning of no request but one that passes an alias.
  [[nodiscard]] Time GetRewriteExpiry() const { return rewrite_expiry_; }
  // Checks and records a report of the node, and sets its `alias`.
  void AddReport(Time now, Phase& phase, GatherVersions& versions);
  // The retention of the bindings in `tree` counts from now.
  void EndPhase(Time now, const Phase& phase, const TreeVersion& tree);

 private:
  // A binding of a tree. A root that names a version asks for it of its own service in any case, so
  // two uses of that tier never contradict each other.
  struct Use {
    TreeVersion::Entry entry = 0;
    bool is_root_tier = false;

    bool operator<(const Use& other) const {
      return std::pair(entry, is_root_tier) < std::pair(other.entry, other.is_root_tier);
    }
  };
  using Uses = absl::InlinedVector<Use, TreeVersion::kMaxServiceCount>;
  struct Binding {
    Time expiry;
    // The service has got the version. Later phases still use it without, under another name.
    bool is_outdated = false;
  };
  struct Record {
    [[nodiscard]] const Binding* FindBinding(Time time, Use use) const;
    // Whether `uses` bind a service in the other way at `time`. Marks the outdated bindings.
    bool CheckContradiction(Time time, const Uses& uses);
    [[nodiscard]] bool HasOutdatedBinding(Time now, const Uses& uses) const;
    void AddBindings(Time now, const Uses& uses);

    std::string version;
    Time expiry;  // The latest of `bindings`.
    absl::btree_map<Use, Binding> bindings;
  };

  static Uses ListUses(const Phase& phase, const TreeVersion& tree);
  void RenewRecord(Time now, Record& record, const Uses& uses);
  bool CheckContradiction(Time now, Record& record, Time time, const Uses& uses);
  Record& FindOrAddRecord(const std::string& name, const std::string& version);

  std::map<std::string, Record> records_;  // By the reported name.
  Time rewrite_expiry_ = Time::min();
};

}  // namespace coflow
