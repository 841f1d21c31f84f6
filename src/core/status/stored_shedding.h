// What the lead of a stored coflow asks of the LoadShedder at Open, and tells it at the end. These
// functions do nothing unless CanShed(spec).
#pragma once

#include "core/outcome_record.h"
#include "core/peer/peers.h"
#include "core/port/load_shedder.h"
#include "core/status/flow_list.h"

namespace coflow {

// Returns the cause if the coflow is shed. Otherwise the caller holds `token` until the coflow
// ends, and reports a miss only if `token` is not null.
std::optional<DemotionCause> CheckStoredQuery(LoadShedder& shedder, const CoflowSpec& spec,
                                              CoflowKey key, const FlowList& list, Duration age,
                                              RunningToken& token);
// For a coflow that no plan demoted, and whose success was committed after `delay`.
void RecordCompleteQuery(LoadShedder& shedder, const CoflowSpec& spec, CoflowKey key,
                         const FlowList& list, Duration delay);
// For a coflow that has missed its deadline.
void RecordMissedQuery(LoadShedder& shedder, Peers& peers, const CoflowSpec& spec, CoflowKey key,
                       Time start_time, const OutcomeRecord& record);

}  // namespace coflow
