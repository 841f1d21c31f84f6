#include "core/gather/gather_version.h"

#include "base/error.h"

namespace coflow {

GatherVersion::GatherVersion(const GatherRequest& request, ServiceKey key,
                             const VersionChoice& choice, std::shared_ptr<SharedTree> tree)
    : tree_(std::move(tree)),
      key_(key),
      is_nested_(request.parent_call_id != 0),
      is_bound_(choice.is_bound),
      skips_versions_(choice.skips_versions),
      could_use_version_(choice.could_use_version),
      can_hold_replies_(!request.is_restarted) {
  // A repetition would come to the same state by itself.
  if (!request.IsById() && GetTree().GetVersion().empty() && !request.is_restarted)
    reported_tree_ = GetTree();
}

TreeVersion GatherVersion::GetRequestTree() const {
  TreeVersion tree = GetTree();
  if (!is_nested_ && !is_service_nested_ && tree.GetBinding(key_) == VersionBinding::kVersioned)
    tree.EraseEntry(key_);
  return tree;
}

bool GatherVersion::WouldChangeTree(const TreeVersion& nested_uses) const {
  TreeVersion merged = GetTree();
  return merged.TryMerge(nested_uses) && merged != GetTree();
}

std::string_view GatherVersion::GetReplyVersion(const GatherRequest& request,
                                                RegistrationKind kind) const {
  if (request.served_version) return *request.served_version;
  if (kind == RegistrationKind::kVersioned) return GetTree().GetVersion();
  return kind == RegistrationKind::kAny ? kAnyVersion : "";
}

Result<bool> GatherVersion::MergeReply(const GatherRequest& request, HostId host,
                                       const ReplyFrame& frame, bool reports_nested_gathers,
                                       TreeVersion& tree) const {
  if (frame.registration == RegistrationKind::kUnversionedBesideVersions) {
    if (auto tracked = CheckTracked(request); !tracked) return tl::unexpected(tracked.error());
  }
  const std::string version(GetReplyVersion(request, frame.registration));
  if (version != kAnyVersion && !tree.TryBind(key_, version)) {
    // The host also has a registration without a version.
    if (frame.registration == RegistrationKind::kVersioned &&
        frame.finality != VersionFinality::kFinal) {
      return false;
    }
    return MakeError(ErrorCode::kNotFound,
                     "host {} has answered with version {:?} of service {:?}, but the tree has "
                     "used that service with another",
                     host, version, request.service);
  }
  if (!reports_nested_gathers) {
    // Nothing in its reply tells a leaf from an aggregator.
    TreeVersion unversioned;
    unversioned.ForbidChoice();
    if (!tree.TryMerge(unversioned)) {
      return MakeError(ErrorCode::kNotFound,
                       "host {} runs 0.6.0, which cannot answer in a tree that uses version {:?}",
                       host, tree.GetVersion());
    }
  }
  if (frame.tree_version && !tree.TryMerge(*frame.tree_version)) return false;
  // The gathers below this one have had their choice. For those beside it, "" is now the version.
  if (ForbidsVersions(frame, tree)) tree.ForbidChoice();
  return true;
}

Result<GatherVersion::Verdict> GatherVersion::AddReply(const GatherRequest& request, HostId host,
                                                       const ReplyFrame& frame,
                                                       bool reports_nested_gathers) {
  if (!is_nested_ && !is_service_nested_ && frame.tree_version &&
      GetTree().GetBinding(key_) == VersionBinding::kVersioned &&
      frame.tree_version->GetBinding(key_) != frame.tree_version->GetDefaultBinding()) {
    is_service_nested_ = true;
    reported_tree_.reset();
  }
  const bool adds_uses = !is_bound_ || skips_versions_ ||
                         frame.registration == RegistrationKind::kUnversionedBesideVersions ||
                         frame.tree_version || !reports_nested_gathers;
  if (adds_uses) {
    TreeVersion tree = tentative_tree_ ? *tentative_tree_ : GetTree();
    const Result<bool> is_merged = MergeReply(request, host, frame, reports_nested_gathers, tree);
    if (is_merged != true && tentative_tree_) {
      // A reply that had less choice takes precedence.
      tree = GetTree();
      if (frame.finality < tentative_finality_ &&
          MergeReply(request, host, frame, reports_nested_gathers, tree) == true) {
        tree_->uses = std::move(tree);
        tentative_tree_.reset();
        return Verdict::kRestartGather;
      }
      if (!CommitReplies()) return Verdict::kRestartGather;
    }
    if (!is_merged) return tl::unexpected(is_merged.error());
    if (!*is_merged) return Verdict::kRepeatCall;
    const bool is_undecided =
        GetTree().GetVersion().empty() && GetTree().GetDefaultBinding() == VersionBinding::kNone;
    const bool is_revocable = frame.finality == VersionFinality::kPartial
                                  ? tree != GetTree()
                                  : frame.finality != VersionFinality::kFinal && is_undecided;
    // Another gather of the call has taken a version since this one started.
    if (SkipsVersions(frame) && !skips_versions_ && !GetTree().GetVersion().empty() &&
        !frame.tree_version && !has_nested_uses_ && !tree_->forbids_partial_version) {
      tree_->better_version = GetTree().GetVersion();
    }
    const VersionFinality own_finality = is_undecided && ForbidsVersions(frame, tree)
                                             ? VersionFinality::kProvisional
                                             : VersionFinality::kFinal;
    if (tentative_tree_ || (is_revocable && can_hold_replies_)) {
      tentative_finality_ = std::max({tentative_finality_, frame.finality, own_finality});
      tentative_tree_ = std::make_unique<TreeVersion>(std::move(tree));
    } else {
      tree_->finality = std::max(tree_->finality, own_finality);
      tree_->uses = std::move(tree);
      is_bound_ |= request.served_version.has_value();
    }
    has_nested_uses_ |= frame.tree_version.has_value();
  }
  const bool is_unversioned = GetReplyVersion(request, frame.registration).empty();
  (is_unversioned ? has_unversioned_reply_ : has_versioned_reply_) = true;
  return Verdict::kAccept;
}

bool GatherVersion::CommitReplies() {
  can_hold_replies_ = false;
  const std::unique_ptr<TreeVersion> tentative_tree = std::move(tentative_tree_);
  if (!tree_->uses.TryMerge(*tentative_tree)) return false;
  tree_->finality = std::max(tree_->finality, tentative_finality_);
  return true;
}

void GatherVersion::FillReport(const GatherRequest& request, GatherProgress& progress) {
  if (!request.reports_versions) {
    progress.forbids_repetition = has_nested_uses_ && !progress.results.empty();
    return;
  }
  // A service without versions takes no part in the version that its tree has from elsewhere.
  const bool has_inherited_version =
      is_nested_ || (GetTree().GetDefaultBinding() == VersionBinding::kNone &&
                     std::ranges::count(GetTree().GetEntries(), VersionBinding::kVersioned,
                                        TreeVersion::GetEntryBinding) == 0);
  const bool is_exempt =
      has_inherited_version && has_unversioned_reply_ && !has_versioned_reply_ && !has_nested_uses_;
  const TreeVersion no_version;
  const TreeVersion& tree = is_exempt && !GetTree().GetVersion().empty() ? no_version : GetTree();
  if (reported_tree_ == tree) return;
  reported_tree_ = tree;
  progress.versions = {request.served_version.value_or(""), tree, is_service_nested_};
}

}  // namespace coflow
