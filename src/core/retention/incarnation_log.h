// Records where in this host's log each incarnation started. An incarnation can then show that its
// log has everything that an earlier one had synced, which a restored disk cannot.
#pragma once

#include "core/replication/log_writer.h"

namespace coflow {

class IncarnationLog {
 public:
  IncarnationLog(NodeServices& services, LogWriter& log) : services_(services), log_(log) {}

  void RestoreRecord(BootId boot_id, const IncarnationRecord& record);
  // Records this incarnation. The other methods need this call.
  void FinishReplay();
  // `coflow recover` has started a history, which can lack the manifests of the previous one.
  void ReplaceContinuityId();

  [[nodiscard]] uint64_t GetContinuityId() const {
    return incarnations_.back().record.continuity_id;
  }
  // The sequence of this incarnation's LogPosition. It is 0 while a successor may not know it.
  [[nodiscard]] LogSequence GetSyncedSequence() const;
  [[nodiscard]] bool IncludesPosition(const LogPosition& position) const;
  // Whether the record at `sequence` was written before the directory was copied or restored.
  [[nodiscard]] bool IsInherited(LogSequence sequence) const {
    return sequence <= incarnations_.back().record.directory_start_sequence;
  }

 private:
  struct Incarnation {
    BootId boot_id = 0;
    IncarnationRecord record;
  };

  NodeServices& services_;
  LogWriter& log_;
  std::vector<Incarnation> incarnations_;  // The oldest first.
  LogSequence own_record_sequence_ = 0;
};

}  // namespace coflow
