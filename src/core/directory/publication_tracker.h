// Estimates when a change of this host's record has reached the other hosts.
//
// Gossip has no acknowledgements, but the record comes back from each predecessor. Those are random
// hosts, and the number of informed hosts multiplies at every step. So once they have it, the rest
// need less time than has passed.
#pragma once

#include <deque>

#include "core/directory/record_pusher.h"

namespace coflow {

class PublicationTracker {
 public:
  PublicationTracker(NodeServices& services, const GossipRings& rings, const RecordPusher& pusher)
      : services_(services), rings_(rings), pusher_(pusher) {}

  // The record has changed, and is not yet pushed.
  void RecordChange();
  // The changes so far are pushed, with `sequence`.
  void RecordPush(uint64_t sequence);
  void HandleEcho(HostId peer, uint64_t sequence);
  void RunWhenPublished(std::function<void()> callback);
  // The number of calls of RecordChange.
  [[nodiscard]] uint64_t GetChangeCount() const { return change_count_; }
  // Whether the first `change_count` changes have been published.
  [[nodiscard]] bool IsPublished(uint64_t change_count) const {
    return change_count <= published_count_;
  }

 private:
  struct Publication {
    Time end_time;
    uint64_t change_count = 0;
    uint64_t sequence = UINT64_MAX;  // Until it is pushed.
    Time push_time;
    GossipRings::Neighbours echo_hosts;
    std::vector<std::function<void()>> callbacks;
  };

  void EndPublications();

  NodeServices& services_;
  const GossipRings& rings_;
  const RecordPusher& pusher_;
  std::deque<Publication> publications_;  // Oldest first. All but the last have a callback.
  uint64_t change_count_ = 0;
  uint64_t published_count_ = 0;
  Timer timer_{services_.timers, [this] { EndPublications(); }};
};

}  // namespace coflow
