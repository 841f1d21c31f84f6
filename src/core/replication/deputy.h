// Coordinates the witnesses of a silent or removed owner, on one of those witnesses.
//
// A deputy writes no fact and no version of its own. It merges the other replicas into this host's
// and sends the result to them, so each replica stays one that the owner could have left behind.
// It erases the facts of a removed owner once every voter agrees.
#pragma once

#include "core/replication/witness_group.h"

namespace coflow {

// Whether `owner` has left the cluster file, and no job's flows depend on its facts in `table`.
bool HasLeftWithoutFlows(const Membership& membership, HostId owner, const FactTable& table);

class Deputy final : private WitnessGroup::Delegate {
 public:
  // `table` is this host's replica. `on_resigned` must not destroy the deputy before it returns.
  Deputy(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
         HostId owner, FactTable& table, std::function<void()> on_resigned);

  [[nodiscard]] WitnessGroup& GetWitnessGroup() { return group_; }
  [[nodiscard]] const WitnessGroup& GetWitnessGroup() const { return group_; }
  [[nodiscard]] bool HasCompleteTable() const override { return is_caught_up_; }

 private:
  void HandleSession(WitnessLink& /*link*/) override {}
  void HandleScanEnd(WitnessLink& link, const std::vector<FactChange>& differences) override;
  void HandleProgress() override;
  void HandleResignation() override { on_resigned_(); }
  void HandleElection() override { is_caught_up_ = false; }
  [[nodiscard]] FactVersion GetCompleteVersion() const override {
    return is_caught_up_ ? table_.GetWatermark() : FactVersion{};
  }

  void EraseSliceIfAgreed();
  void SendValues(WitnessLink& link, std::vector<FactChange> changes);

  const Store& store_;
  HostId host_;
  FactTable& table_;
  std::function<void()> on_resigned_;
  WitnessGroup group_;
  bool is_caught_up_ = false;
};

}  // namespace coflow
