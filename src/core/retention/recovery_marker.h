// Remembers when `coflow recover` began this history. A coflow from before that can still be
// running at its lead, although the recovered table lacks the release of its flows.
#pragma once

#include "core/replication/fact_log.h"
#include "wire/facts.h"

namespace coflow {

class RecoveryMarker {
 public:
  RecoveryMarker(NodeServices& services, FactLog& facts) : services_(services), facts_(facts) {}

  // Call once the facts have every committed change. `is_recovering`: they were just inherited.
  void Load(bool is_recovering);
  void Clear();
  [[nodiscard]] bool IsSet() const { return start_time_.has_value(); }
  // Whether a recovery can have lost facts about a coflow with this `deadline` on this host's
  // clock.
  [[nodiscard]] bool MayHaveLostFacts(const CoflowSpec& spec, Time deadline) const;
  // For a coflow of which MayHaveLostFacts is false. The estimate of its start gets worse with its
  // age, so this keeps the result.
  void RecordLaterCoflow(const CoflowSpec& spec);
  // The same as MayHaveLostFacts, or it may be older than this incarnation, and can deliver flows
  // without a fact: it is recomputable, or has finish_late and so can be read while it is open.
  [[nodiscard]] bool MayHaveLostRecord(const CoflowSpec& spec, Time deadline) const;

 private:
  [[nodiscard]] Time GetEarliestStartTime(const CoflowSpec& spec, Time deadline) const;
  void WriteFact();

  NodeServices& services_;
  FactLog& facts_;
  const Time node_start_time_ = services_.now;
  std::optional<Time> start_time_;  // See RecoveryFact. It errs on the late side.
  std::vector<LeadTime> later_times_;
  Timer timer_{services_.timers, [this] { WriteFact(); }};
};

}  // namespace coflow
