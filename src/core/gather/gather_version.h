// What one gather binds in its tree and reports to its caller. Both come from the registrations
// that answer; ChooseVersion only decides which are asked. See journal/tree-version.md.
#pragma once

#include "core/gather/version_chooser.h"

namespace coflow {

class GatherVersion {
 public:
  // `tree` is shared with the gather's parent call, and with the other gathers that are nested in
  // it.
  GatherVersion(const GatherRequest& request, ServiceKey key, const VersionChoice& choice,
                std::shared_ptr<TreeVersion> tree);

  [[nodiscard]] const TreeVersion& GetTree() const { return *tree_; }
  // Whether the nested gathers of a reply would add a binding or a version.
  [[nodiscard]] bool WouldChangeTree(const TreeVersion& nested_uses) const;
  void BindOtherServicesUnversioned() { tree_->BindOtherServices(VersionBinding::kUnversioned); }

  // Adds what the reply of `host` has used to the tree. Returns false if its nested gathers
  // contradict the tree, which another run of the call can mend, and an error if no run can.
  Result<bool> AddReply(const GatherRequest& request, HostId host, const ReplyFrame& frame,
                        bool reports_nested_gathers);
  // Adds the versions to `progress`, unless the caller has them.
  void FillReport(const GatherRequest& request, GatherProgress& progress);

 private:
  // The version of the registration that has answered, as far as it binds the service.
  [[nodiscard]] std::string_view GetReplyVersion(const GatherRequest& request,
                                                 RegistrationKind kind) const;

  std::shared_ptr<TreeVersion> tree_;
  ServiceKey key_;
  bool is_nested_;
  bool is_bound_;        // The tree has the binding that every reply would add.
  bool skips_versions_;  // See VersionChoice.
  bool has_unversioned_reply_ = false;
  bool has_versioned_reply_ = false;  // Or one of kAnyVersion.
  bool has_nested_uses_ = false;
  std::optional<TreeVersion> reported_tree_;
};

}  // namespace coflow
