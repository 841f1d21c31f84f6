// Writes this host's record, and defends it against other versions with the same host id.
#pragma once

#include "core/directory/host_table.h"
#include "core/directory/publication_tracker.h"

namespace coflow {

class OwnRecord {
 public:
  OwnRecord(NodeServices& services, const GossipRings& rings, RecordPusher& pusher,
            HostTable& table)
      : services_(services), pusher_(pusher), table_(table), tracker_(services, rings, pusher) {}

  // These change the record only for the next Store.
  Result<> SetRegistration(uint64_t id, ShardRegistration registration);
  bool RemoveRegistration(uint64_t id) { return registrations_.erase(id) > 0; }
  // Returns false unless that is a change.
  bool SetHidden(bool is_hidden);
  // Returns false unless that is a change.
  bool SetAwaitsRenewals(bool value) { return std::exchange(awaits_renewals_, value) != value; }
  void SetStopping() { is_stopping_ = true; }
  // Makes the current record a new version, which is pushed from StartPublishing on.
  void Store();
  // The same, but the changes that follow another within milliseconds share a later version.
  void HandleChange();
  // Call once the directory is loaded, and so has shown the versions of earlier incarnations.
  void StartPublishing();
  void RunWhenPublished(std::function<void()> callback) {
    tracker_.RunWhenPublished(std::move(callback));
  }
  // False until the other hosts very probably know the first registrations of `service`.
  [[nodiscard]] bool IsPublished(std::string_view service) const;
  // Tells the successors of a clean stop.
  void Withdraw();

  [[nodiscard]] RecordVersion GetVersion() const { return {sequence_, services_.options.boot_id}; }
  // `peer` has pushed a version that this incarnation wrote.
  void HandleEcho(HostId peer, uint64_t sequence) { tracker_.HandleEcho(peer, sequence); }
  // Another host has a suspicion of this one, or a record of another incarnation.
  void HandleRival(const RecordVersion& version, Bytes bytes);

 private:
  enum class State : uint8_t { kLoading, kPublishing, kWithdrawn };
  struct Entry {
    ShardRegistration registration;
    size_t size = 0;  // Encoded.
    // The number of the first change that has the service, as PublicationTracker counts them.
    uint64_t first_change = 0;
  };

  [[nodiscard]] HostRecord BuildRecord() const;
  [[nodiscard]] bool MustYieldId(const RecordVersion& version, const HostRecord& rival) const;

  NodeServices& services_;
  RecordPusher& pusher_;
  HostTable& table_;
  PublicationTracker tracker_;
  std::map<uint64_t, Entry> registrations_;
  bool is_hidden_ = false;  // The record omits the registrations.
  bool is_stopping_ = false;
  bool awaits_renewals_ = false;
  State state_ = State::kLoading;
  uint64_t sequence_ = 0;
  RecordVersion rival_version_;  // The greatest.
  // The previous incarnation's record stays until this time, or until this one has registrations.
  Time renewal_deadline_ = Time::min();
  Time next_refutation_time_ = Time::min();
  Time next_change_time_ = Time::min();
  Timer timer_{services_.timers, [this] { Store(); }};
};

}  // namespace coflow
