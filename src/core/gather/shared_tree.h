// What a call and the gathers that are nested in it share about the version of their tree.
#pragma once

#include "base/tree_version.h"

namespace coflow {

struct SharedTree {
  TreeVersion uses;
  // The version has been drawn among several that suit the gathers so far. See ReplyFrame.
  bool is_provisional = false;
  std::optional<uint64_t>
      drawn_service;  // The key of the service for which this node has drawn it.
  // It has shards of that service that the drawn one lacks, and that a further gather has needed.
  std::optional<std::string> better_version;
};

}  // namespace coflow
