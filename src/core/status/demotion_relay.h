// A sender learns of a demotion from its receiver, and a receiver that is short of CPU can take
// longer for that than promise P3 allows. So the lead itself tells the listed senders of each
// receiver whose acknowledgement is overdue.
#pragma once

#include <list>

#include "core/status/flow_list.h"
#include "core/status/status_announcer.h"

namespace coflow {

class DemotionRelay {
 public:
  // `list` must outlive the relay, and may change. `announce` tells one sender.
  DemotionRelay(NodeServices& services, const StatusAnnouncer& announcer, CoflowKey key,
                const FlowList& list, std::function<void(HostId)> announce);

  // Call when the demotion is announced to `receiver`.
  void AddReceiver(HostId receiver);

 private:
  struct Check {
    Time time;
    HostId receiver;
    size_t flow_index = 0;
  };

  void CheckSlice();

  NodeServices& services_;
  const StatusAnnouncer& announcer_;
  const CoflowKey key_;
  const FlowList& list_;
  const std::function<void(HostId)> announce_;
  std::list<Check> checks_;  // By time.
  absl::flat_hash_set<HostId> informed_senders_;
  Timer timer_{services_.timers, [this] { CheckSlice(); }};
};

}  // namespace coflow
