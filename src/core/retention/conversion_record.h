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
  [[nodiscard]] const std::vector<ConvertedLog>& GetLogs() const { return logs_; }
  [[nodiscard]] bool Contains(CoflowKey key) const { return keys_.contains(key); }
  // Write the facts of these coflows first. `log` is set if they are the rest of that log.
  void AddKeys(std::span<const CoflowKey> keys, const ConvertedLog& log = {});

 private:
  FactLog& facts_;
  absl::btree_set<CoflowKey> keys_;
  std::vector<ConvertedLog> logs_;
  uint32_t next_index_ = 1;
};

}  // namespace coflow
