// Runs `coflow init` and `coflow recover`, by which an operator starts a history that the hosts
// cannot start by themselves. Each first asks every host what it stores.
#pragma once

#include "core/replication/replica_reader.h"
#include "core/replication/witness_group.h"

namespace coflow {

class HistoryCommands {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Whether this incarnation has merged a read quorum, so that its table is the current one.
    [[nodiscard]] virtual bool HasMerged() const = 0;
    // Whether it has caught up, and has written every fact in the current history.
    [[nodiscard]] virtual bool HasCompleteTable() const = 0;
    // Replaces the table with `content`. Called unless HasMerged.
    virtual void InheritFacts(const ReplicaContent& content, bool assume_current) = 0;
    // `fact` is of a history from which nothing is inherited.
    virtual void HandleDiscardedFact(const FactChange& fact) = 0;
    // Called after WitnessGroup::StartRecoveredHistory.
    virtual void HandleRecoveredHistory() = 0;
  };

  HistoryCommands(const FactTable& table, WitnessGroup& group, Delegate& delegate)
      : services_(group.GetCoordination().services),
        table_(table),
        group_(group),
        delegate_(delegate) {}

  // See Node.
  void InitializeHistory(InitializationCallback callback);
  void RecoverHistory(bool assume_current, RecoveryCallback callback);

  void HandleFrame(HostId peer, const WitnessResponse auto& frame) {
    if constexpr (std::is_same_v<decltype(frame), const WitnessStateFrame&>) {
      if (search_ && frame.request_id == search_->GetRequestId())
        search_->HandleResponse(peer, frame);
    }
    if (const auto reader = readers_.find(peer); reader != readers_.end())
      reader->second.HandleFrame(frame);
  }
  void HandleMembership();

 private:
  enum class Step : uint8_t { kIdle, kInitializing, kSearching, kReading, kCatchingUp };

  void StartCommand(Step step, bool assume_current, RecoveryCallback callback);
  void FinishCommand(Result<RecoverySummary> result);
  void AdvanceCommand();
  [[nodiscard]] bool IsReady() const;
  // Whether every host has had the time to respond.
  [[nodiscard]] bool IsSearchOver(const WitnessSearch& search) const;
  Result<> AdvanceInitialization(const WitnessSearch& search);
  Result<> AdvanceSearch(const WitnessSearch& search);
  [[nodiscard]] Result<> CheckRecovery(const WitnessSearch& search) const;
  // A recovery_id that no set has yet.
  [[nodiscard]] RecoveryId ComputeNewRecoveryId() const;
  // Whether `first_set` has every list of registrars from which a new directory could go on, and
  // half of each can store it.
  [[nodiscard]] bool CanTellAllRegistrars(const WitnessSearch& search,
                                          const WitnessSet& first_set) const;
  // Returns a set with the registrars or the recovery_id that keep every later directory out of the
  // earlier histories.
  [[nodiscard]] Result<WitnessSet> PlanFirstSet(const WitnessSearch& search) const;
  // Whether no response contradicts the table of an incarnation that has merged.
  [[nodiscard]] bool IsTableCurrent(const WitnessSearch& search) const;
  void AdvanceReading(const WitnessSearch& search);
  void InheritBestHistory(const WitnessSearch& search);
  void AddSupersededHistories(const WitnessSearch& search);  // To first_set_.
  void StartHistory();

  NodeServices& services_;
  const FactTable& table_;
  WitnessGroup& group_;
  Delegate& delegate_;
  Step step_ = Step::kIdle;
  Time step_time_;  // When the step began.
  bool assume_current_ = false;
  RecoveryCallback callback_;
  std::vector<RecoveryCallback> refused_callbacks_;  // Of commands that came during another.
  std::optional<WitnessSearch> search_;
  std::map<HostId, ReplicaReader> readers_;
  WitnessSet first_set_;  // From PlanFirstSet, until StartHistory.
  RecoverySummary summary_;
  Timer timer_{services_.timers, [this] { AdvanceCommand(); }};
};

}  // namespace coflow
