// Connects stored coflows to the LoadShedder of their lead. The node measures and sets thresholds,
// and its clients apply them in CreateSpec; see base/admission_limits.h.
#pragma once

#include "base/admission_limits.h"
#include "core/outcome_record.h"
#include "core/peer/peers.h"
#include "core/port/load_shedder.h"
#include "core/status/flow_list.h"

namespace coflow {

// Sends AdmissionLimits to the clients that start queries, and answers the requests for shed
// coflows, of which a node keeps no state.
class StoredShedder {
 public:
  StoredShedder(NodeServices& services, LoadShedder& shedder)
      : services_(services), shedder_(shedder) {}

  // Call for every gather, so that the client's first stored coflow can be shed too.
  void Subscribe(ClientId client, uint32_t uid);
  // Call for every Open.
  void RecordOpen(ClientId client, const CoflowSpec& spec);
  void HandleDisconnect(ClientId client);
  // Requires that the spec of `request` has `is_shed`.
  NodeReply AnswerRequest(const ClientRequest& request);
  void SendLimits();

 private:
  struct Subscriber {
    Time query_time;
    Time due_time = Time::min();  // Of the next limits.
    Time expiry = Time::min();    // Of the last limits that had a threshold.
  };

  NodeReply AnswerOpen(const OpenRequest& request);

  NodeServices& services_;
  LoadShedder& shedder_;
  absl::btree_map<std::pair<ClientId, uint32_t>, Subscriber> subscribers_;  // Also by owner_uid.
  Time due_time_ = kNever;  // The earliest of the subscribers'.
};

// Counts a new coflow as offered, if CanShed(spec). It counts as running until the result is
// destroyed.
std::optional<Query> StartStoredQuery(LoadShedder& shedder, const CoflowSpec& spec, Duration age);
// For a coflow that no plan demoted, and whose success was committed after `delay`.
void RecordCompleteQuery(LoadShedder& shedder, const Query& query, const CoflowSpec& spec,
                         const FlowList& list, Duration delay);
// For a coflow that has missed its deadline.
void RecordMissedQuery(LoadShedder& shedder, Peers& peers, const Query& query, Time start_time,
                       HostId lead, const OutcomeRecord& record);

}  // namespace coflow
