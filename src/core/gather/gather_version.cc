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
      can_hold_replies_(!request.is_restarted) {
  // A repetition would come to the same state by itself.
  if (!request.IsById() && GetTree().GetVersion().empty() && !request.is_restarted)
    reported_tree_ = GetTree();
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
  if (SkipsVersions(frame) && is_nested_ && tree.GetVersion().empty()) tree.ForbidChoice();
  return true;
}

Result<GatherVersion::Verdict> GatherVersion::AddReply(const GatherRequest& request, HostId host,
                                                       const ReplyFrame& frame,
                                                       bool reports_nested_gathers) {
  const bool adds_uses =
      !is_bound_ || SkipsVersions(frame) || frame.tree_version || !reports_nested_gathers;
  if (adds_uses) {
    TreeVersion tree = tentative_tree_ ? *tentative_tree_ : GetTree();
    const Result<bool> is_merged = MergeReply(request, host, frame, reports_nested_gathers, tree);
    if (is_merged != true && tentative_tree_) {
      // A reply that had no choice takes precedence over those that had one.
      tree = GetTree();
      if (!frame.is_version_provisional &&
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
    if (tentative_tree_ || (frame.is_version_provisional && can_hold_replies_ && is_undecided)) {
      tentative_tree_ = std::make_unique<TreeVersion>(std::move(tree));
    } else {
      // A gather by host has taken "" for lack of a version, and would follow one that its tree
      // has.
      tree_->is_provisional |=
          is_undecided && !request.IsById() && SkipsVersions(frame) && tree.GetVersion().empty();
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
  tree_->is_provisional = true;
  return true;
}

void GatherVersion::FillReport(const GatherRequest& request, GatherProgress& progress) {
  can_hold_replies_ &= progress.results.empty();
  if (!request.reports_versions) {
    progress.forbids_repetition = has_nested_uses_ && !progress.results.empty();
    return;
  }
  // A service without versions takes no part in the version that its tree has from elsewhere.
  const bool is_exempt =
      is_nested_ && has_unversioned_reply_ && !has_versioned_reply_ && !has_nested_uses_;
  const TreeVersion no_version;
  const TreeVersion& tree = is_exempt && !GetTree().GetVersion().empty() ? no_version : GetTree();
  if (reported_tree_ == tree) return;
  reported_tree_ = tree;
  progress.versions = {request.served_version.value_or(""), tree};
}

}  // namespace coflow
