// What a node tells operators of its orphans: stored bytes for which it has neither a manifest nor
// evidence of a release. See docs/state-machines.md.
#pragma once

#include "base/spec.h"
#include "wire/records.h"

namespace coflow {

constexpr std::string_view GetName(OrphanCause cause) {
  switch (cause) {
    case OrphanCause::kUnknownToReceiver:
      return "unknown_to_receiver";
    case OrphanCause::kReceiverRemoved:
      return "receiver_removed";
    case OrphanCause::kPruned:
      return "pruned";
    case OrphanCause::kNoManifest:
      break;
  }
  return "no_manifest";
}

// One attempt of one flow. Nothing shows that the coflow succeeded, or succeeded with this attempt.
struct OrphanReport {
  CopyId id;
  CoflowSpec spec;
  uint64_t size = 0;
  OrphanCause cause = OrphanCause::kUnknownToReceiver;
  Duration time_left{};  // Until orphan_retention ends.
};

inline constexpr size_t kMaxOrphanPageSize = 256;

}  // namespace coflow
