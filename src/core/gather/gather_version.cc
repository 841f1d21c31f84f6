#include "core/gather/gather_version.h"

#include "base/error.h"

namespace coflow {

GatherVersion::GatherVersion(const GatherRequest& request, ServiceKey key,
                             const VersionChoice& choice, std::shared_ptr<TreeVersion> tree)
    : tree_(std::move(tree)),
      key_(key),
      is_nested_(request.parent_call_id != 0),
      is_bound_(choice.is_bound),
      skips_versions_(choice.skips_versions) {
  // A repetition would come to the same state by itself.
  if (!request.IsById() && tree_->GetVersion().empty()) reported_tree_ = *tree_;
}

bool GatherVersion::WouldChangeTree(const TreeVersion& nested_uses) const {
  TreeVersion merged = *tree_;
  return merged.TryMerge(nested_uses) && merged != *tree_;
}

std::string_view GatherVersion::GetReplyVersion(const GatherRequest& request,
                                                RegistrationKind kind) const {
  if (request.served_version) return *request.served_version;
  if (kind == RegistrationKind::kVersioned) return tree_->GetVersion();
  return kind == RegistrationKind::kAny ? kAnyVersion : "";
}

Result<bool> GatherVersion::AddReply(const GatherRequest& request, HostId host,
                                     const ReplyFrame& frame, bool reports_nested_gathers) {
  const bool is_beside_versions =
      frame.registration == RegistrationKind::kUnversionedBesideVersions;
  const bool skips_versions = skips_versions_ || is_beside_versions;
  const std::string_view version = GetReplyVersion(request, frame.registration);
  bool& has_reply = version.empty() ? has_unversioned_reply_ : has_versioned_reply_;
  if (is_bound_ && !frame.tree_version && reports_nested_gathers && !skips_versions) {
    has_reply = true;
    return true;
  }
  if (is_beside_versions) {
    if (auto tracked = CheckTracked(request); !tracked) return tl::unexpected(tracked.error());
  }
  TreeVersion tree = *tree_;
  if (version != kAnyVersion && !tree.TryBind(key_, std::string(version))) {
    return MakeError(
        ErrorCode::kNotFound,
        "host {} has answered with version {:?} of service {:?}, but the tree has used "
        "that service with another",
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
  if (skips_versions && is_nested_ && tree.GetVersion().empty()) tree.ForbidChoice();
  *tree_ = std::move(tree);
  is_bound_ |= request.served_version.has_value();
  has_nested_uses_ |= frame.tree_version.has_value();
  has_reply = true;
  return true;
}

void GatherVersion::FillReport(const GatherRequest& request, GatherProgress& progress) {
  if (!request.reports_versions) {
    progress.forbids_repetition = has_nested_uses_ && !progress.results.empty();
    return;
  }
  // A service without versions takes no part in the version that its tree has from elsewhere.
  const bool is_exempt =
      is_nested_ && has_unversioned_reply_ && !has_versioned_reply_ && !has_nested_uses_;
  const TreeVersion no_version;
  const TreeVersion& tree = is_exempt && !tree_->GetVersion().empty() ? no_version : *tree_;
  if (reported_tree_ == tree) return;
  reported_tree_ = tree;
  progress.versions = {request.served_version.value_or(""), tree};
}

}  // namespace coflow
