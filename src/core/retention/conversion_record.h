// The lasting record of the coflows that this host has taken over from releases up to 0.3.0. Their
// own facts are erased after a release, and an old disk or a holder must not bring them back.
#pragma once

#include "core/replication/fact_log.h"
#include "wire/facts.h"

namespace coflow {

class ConversionRecord {
 public:
  // Reads the record from `facts`, which must have every committed change.
  explicit ConversionRecord(FactLog& facts);

  // False if a release before 0.6.0, which kept no record, can have converted a log of this host.
  [[nodiscard]] bool IsComplete() const;
  [[nodiscard]] bool HasAnyLog() const { return !last_sequences_.empty(); }
  [[nodiscard]] bool HasLog(LogSequence last_sequence) const {
    return last_sequences_.contains(last_sequence);
  }
  [[nodiscard]] bool Contains(CoflowKey key) const { return keys_.contains(key); }
  // Write the facts of the log's coflows, or of `keys`, first.
  void AddLog(LogSequence last_sequence);
  void AddKeys(std::span<const CoflowKey> keys);

 private:
  FactLog& facts_;
  absl::btree_set<CoflowKey> keys_;
  absl::btree_set<LogSequence> last_sequences_;
  uint32_t next_index_ = 1;
};

}  // namespace coflow
