// What a call and the gathers that are nested in it share about the version of their tree.
#pragma once

#include "base/service_key.h"
#include "base/tree_version.h"

namespace coflow {

struct SharedTree {
  // A service that has versions, but that a gather has used without one.
  struct SkippedService {
    ServiceKey key = 0;
    std::vector<std::string> complete_versions;  // They have as many shards as "" has.
  };

  TreeVersion uses;
  TreeVersion inherited_uses = uses;  // From the call's lead.
  // Some lead above cannot start again in time, so the call must avoid each choice that a sibling
  // may be unable to follow.
  bool forbids_partial_version = false;
  VersionFinality finality = VersionFinality::kFinal;  // Of what the gathers so far have chosen.
  std::optional<ServiceKey> drawn_service;             // For which this node has drawn the version.
  std::vector<SkippedService> skipped_services;
  // The handler must run again with it, because the chosen one does not suit a further gather.
  std::optional<std::string> better_version;
};

}  // namespace coflow
