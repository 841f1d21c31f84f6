// What one gather binds in its tree and reports to its caller. Both come from the registrations
// that answer; ChooseVersion only decides which are asked. See journal/tree-version.md.
//
// Replies whose version is not final are tentative: the gather holds their results back, so that
// it can start again if another shard needs another version. The caller's library drops the
// results that it has already got, which have decided nothing.
#pragma once

#include "core/gather/version_chooser.h"

namespace coflow {

class GatherVersion {
 public:
  enum class Verdict : uint8_t {
    kAccept,
    kRepeatCall,     // Its nested gathers contradict the tree, which another run can mend.
    kRestartGather,  // The tree contradicts the tentative replies.
  };

  GatherVersion(const GatherRequest& request, ServiceKey key, const VersionChoice& choice,
                std::shared_ptr<SharedTree> tree);

  // Without the uses of tentative replies.
  [[nodiscard]] const TreeVersion& GetTree() const { return tree_->uses; }
  // What the requests carry. A root leaves out the version of its own service until a reply has
  // that service, so that the replies show whether nested gathers call it.
  [[nodiscard]] TreeVersion GetRequestTree() const;
  [[nodiscard]] const std::shared_ptr<SharedTree>& GetSharedTree() const { return tree_; }
  // Whether the nested gathers of a reply would add a binding or a version.
  [[nodiscard]] bool WouldChangeTree(const TreeVersion& nested_uses) const;
  void BindOtherServicesUnversioned() {
    tree_->uses.BindOtherServices(VersionBinding::kUnversioned);
  }

  // Adds what the reply of `host` has used. Fails if no run of its call can suit the tree.
  Result<Verdict> AddReply(const GatherRequest& request, HostId host, const ReplyFrame& frame,
                           bool reports_nested_gathers);
  [[nodiscard]] bool HasTentativeReplies() const { return tentative_tree_ != nullptr; }
  // The highest of all replies that have been tentative.
  [[nodiscard]] VersionFinality GetTentativeFinality() const { return tentative_finality_; }
  // Adds their uses to the tree, and allows no further ones. Returns false if another gather has
  // contradicted them meanwhile.
  bool CommitReplies();
  void DiscardReplies() { tentative_tree_.reset(); }
  // Adds the versions to `progress`, unless the caller has them.
  void FillReport(const GatherRequest& request, GatherProgress& progress);

 private:
  // The version of the registration that has answered, as far as it binds the service.
  [[nodiscard]] std::string_view GetReplyVersion(const GatherRequest& request,
                                                 RegistrationKind kind) const;
  // Whether the reply has no version, although neither the tree nor the service forbids one.
  [[nodiscard]] bool SkipsVersions(const ReplyFrame& frame) const {
    return could_use_version_ &&
           (skips_versions_ || frame.registration == RegistrationKind::kUnversionedBesideVersions);
  }
  // Whether the reply makes "" the version of the gathers beside this one.
  [[nodiscard]] bool ForbidsVersions(const ReplyFrame& frame, const TreeVersion& tree) const {
    return SkipsVersions(frame) && tree.GetVersion().empty() && !tree_->forbids_partial_version;
  }
  // Adds the uses of a reply to `tree`. Returns false if its nested gathers contradict that.
  Result<bool> MergeReply(const GatherRequest& request, HostId host, const ReplyFrame& frame,
                          bool reports_nested_gathers, TreeVersion& tree) const;

  std::shared_ptr<SharedTree> tree_;
  std::unique_ptr<TreeVersion> tentative_tree_;
  VersionFinality tentative_finality_ = VersionFinality::kFinal;
  ServiceKey key_;
  bool is_nested_;
  bool is_bound_;        // The tree has the binding that every reply would add.
  bool skips_versions_;  // See VersionChoice, also for the next.
  bool could_use_version_;
  bool can_hold_replies_;  // The gather has neither committed replies nor started again.
  bool has_unversioned_reply_ = false;
  bool has_versioned_reply_ = false;  // Or one of kAnyVersion.
  bool has_nested_uses_ = false;
  bool is_service_nested_ = false;  // See GatherVersions.
  std::optional<TreeVersion> reported_tree_;
};

}  // namespace coflow
