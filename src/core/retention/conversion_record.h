// The lasting record of the coflows that this host has taken over from releases up to 0.3.0. Their
// own facts are erased after a release, and an old disk or a holder must not bring them back.
#pragma once

#include "core/status/fact_log.h"

namespace coflow {

class ConversionRecord {
 public:
  // Reads the record from `facts`, which must have every committed change.
  explicit ConversionRecord(FactLog& facts);

  // False if a release before 0.6.0, which kept no record, can have converted a log of this host.
  [[nodiscard]] bool IsComplete() const;
  // The last sequence of the logs that were converted, or 0 if none was.
  [[nodiscard]] LogSequence GetLogSequence() const { return log_sequence_; }
  [[nodiscard]] bool Contains(CoflowKey key) const { return keys_.contains(key); }
  // Write the facts of these coflows first. `log_sequence` is 0 unless they are from a log.
  void AddKeys(std::span<const CoflowKey> keys, LogSequence log_sequence);

 private:
  FactLog& facts_;
  absl::btree_set<CoflowKey> keys_;
  LogSequence log_sequence_ = 0;
  uint32_t next_index_ = 1;
};

}  // namespace coflow
