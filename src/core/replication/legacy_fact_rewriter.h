// Gives the facts that release 0.5.0 wrote versions of the current epoch. Every history that 0.5.0
// starts has the id 0 and counts its epochs from 1, so the watermark of an earlier one can cover
// them. What the catch-up cannot rewrite at once follows in slices, while the disks have room.
#pragma once

#include "core/replication/witness_group.h"

namespace coflow {

class LegacyFactRewriter {
 public:
  // Writes the facts `ids` again, and calls `on_committed` after their commit. Returns false if
  // this host cannot commit now.
  using RewriteCallback =
      std::function<bool(const std::vector<FactId>& ids, std::function<void()> on_committed)>;

  LegacyFactRewriter(NodeServices& services, Store& store, const FactTable& table,
                     WitnessGroup& group, RewriteCallback rewrite_facts)
      : services_(services),
        store_(store),
        table_(table),
        group_(group),
        rewrite_facts_(std::move(rewrite_facts)) {}

  // Call at the end of a merge. Returns the facts that the catch-up must rewrite.
  std::vector<FactId> StartRewrite();

 private:
  // Appends the legacy facts from `cursor_` on to `ids`, until they take `max_byte_count`. Returns
  // their size in the log.
  uint64_t ListFacts(uint64_t max_byte_count, std::vector<FactId>& ids) const;
  // Requests a new sample from each disk that lacks the space.
  bool CheckSpace();
  void RewriteSlice();

  NodeServices& services_;
  Store& store_;
  const FactTable& table_;
  WitnessGroup& group_;
  RewriteCallback rewrite_facts_;
  FactId cursor_;
  uint64_t remaining_bytes_ = 0;  // An upper bound.
  Timer timer_{services_.timers, [this] { RewriteSlice(); }};
};

}  // namespace coflow
