// Loads the directory of a starting host, and decides when its copy is complete; see
// journal/directory-absent-and-unknown.md.
//
// A load succeeds by a whole pull from a loaded host, or by evidence that no host is loaded: the
// peers' directories are inactive, or all sources have started together. Silence is no evidence.
#pragma once

#include "core/directory/record_puller.h"

namespace coflow {

enum class LoadState : uint8_t {
  kLoading,  // The host neither publishes nor gossips.
  kPartial,  // The load is overdue. It continues, but the host works with the records that it has.
  kLoaded,
};

class DirectoryLoader {
 public:
  // `on_change` runs after each change of the state to kPartial or kLoaded, and `on_round` before
  // each round of probes in kPartial, so that it can add sources.
  DirectoryLoader(NodeServices& services, const Peers& peers, RecordPuller& puller,
                  bool may_have_run_before, std::function<void()> on_change,
                  std::function<void()> on_round);

  [[nodiscard]] LoadState GetState() const { return state_; }
  // After this time, requests no longer wait for the load.
  [[nodiscard]] Time GetWaitDeadline() const;
  // Whether this host has a reason of its own to expect records from a host that it has not heard.
  [[nodiscard]] bool AwaitsSilentHosts() const;
  // Whether this host has joined through seeds of which none has answered a query.
  [[nodiscard]] bool AwaitsSeed() const { return state_ != LoadState::kLoaded && awaits_seed_; }

  // Starts again, because a directory that was inactive has met an active one.
  void Restart();
  // `host` has an active directory. Ignored in kLoaded.
  void AddSource(HostId host, bool is_seed = false);
  // Call after the first handshake with `peer`.
  void HandleNewPeer(HostId peer);
  void HandleMembership();
  // Call before the puller gets the frame.
  void HandlePage(HostId peer, const RecordPageFrame& frame);
  void HandlePullEnd(PullResult result);

 private:
  struct Source {
    HostId host = kUnknownHost;
    bool is_seed = false;
    Time add_time;
    Time response_time = Time::min();
    bool may_have_records = false;  // It is loaded, or awaits silent hosts.
  };

  void RunRound();
  // A round without sources, in which only the handshakes can show an inactive directory.
  void Search();
  void StartPull(HostId host);
  [[nodiscard]] bool IsPullAdvancing() const;
  [[nodiscard]] bool HaveAllStartedTogether() const;
  void SetState(LoadState state);

  NodeServices& services_;
  const Peers& peers_;
  RecordPuller& puller_;
  std::function<void()> on_change_;
  std::function<void()> on_round_;
  LoadState state_ = LoadState::kLoading;
  Time start_time_ = services_.now;
  // Until then, the joiners of an earlier incarnation may yet contact this listed host. No other
  // listed host knows them if all have restarted.
  Time contact_deadline_;
  std::vector<Source> sources_;
  HostId pull_source_ = kUnknownHost;  // While a pull of the load runs.
  Duration round_interval_{};          // 0 until the first round with sources.
  bool has_pulled_ = false;            // All records of some source have arrived.
  bool is_last_pull_ = false;  // All sources have started together, so this pull ends the load.
  bool is_first_round_ = true;
  bool is_founder_ = false;  // A joiner that has started without a seed.
  bool awaits_seed_ = false;
  // These three count only other hosts of the cluster file.
  size_t listed_peer_count_ = 0;
  size_t verified_peer_count_ = 0;
  size_t inactive_peer_count_ = 0;
  Timer timer_{services_.timers, [this] { RunRound(); }};
};

}  // namespace coflow
