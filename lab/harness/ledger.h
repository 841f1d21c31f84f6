// The first half of the promise checker: it folds a history into a RunSummary, and reports the
// violations that one host's events prove. CheckPromises finds the others in the merged summary.
#pragma once

#include "harness/stamp_ledger.h"
#include "harness/watch_ledger.h"

namespace coflow {

class Ledger final : public EventSink {
 public:
  explicit Ledger(const Trace& trace);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  void Record(const Event& event) override;
  // Ends the history at `end_time`: unfinished requests become violations. Call once.
  RunSummary Finish(Duration end_time);

 private:
  enum class ReleaseState : uint8_t { kHeld, kRequested, kReleasedBeforeRecovery, kReleased };
  struct Release {
    uint32_t request_count = 0;            // Of those that may have had an effect.
    std::optional<Duration> success_time;  // The last one.
  };
  // Without a flow id it stands for all the flows that a host receives.
  using FlowSelector = std::pair<CoflowIndex, std::optional<FlowId>>;
  struct HostHistory {
    absl::flat_hash_map<CoflowIndex, int64_t> request_counts;
    absl::flat_hash_map<FlowSelector, Release> releases;
    std::optional<Duration> recovery_time;                           // The last one.
    absl::flat_hash_map<CoflowIndex, Duration> complete_read_times;  // See FailedRead.
    std::vector<size_t> open_faults;  // Indices in RunSummary::faults.
  };

  void CountRequest(const Event& event, int change);
  // Notes the status and the error of any reply.
  void ObserveReply(const Event& event);
  void FinishRequest(const Event& event);
  void RecordSend(const Event& event);
  void RecordSendResult(const Event& event);
  void RecordAttempt(const Event& event, AttemptRecord::Kind kind);
  void RecordCopyHolder(const Event& event);
  // Checks the bytes of a Read or of a gather. Returns true if they are all there and right.
  bool CheckBytes(const Event& event);
  void RecordReadResult(const Event& event);
  void RecordDelivery(const Event& event);
  void RecordGatherResult(const Event& event);
  void RecordRelease(const Event& event);
  void RecordStampEvent(Event event);
  void RecordFaultEvent(const Event& event);
  [[nodiscard]] bool IsAfterDeadline(const Event& event) const;
  // Whether `event` returns a flow although its release has succeeded.
  [[nodiscard]] bool UndoesRelease(const Event& event, std::optional<FlowId> flow_id) const;
  [[nodiscard]] ReleaseState GetReleaseState(const Event& event,
                                             std::optional<FlowId> flow_id) const;

  const Trace& trace_;
  RunSummary summary_;
  WatchLedger watches_;
  StampLedger stamps_;
  std::vector<HostHistory> hosts_;
  absl::flat_hash_map<CoflowKey, CoflowIndex> coflow_indices_;
};

}  // namespace coflow
