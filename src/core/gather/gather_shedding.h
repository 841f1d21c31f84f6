// What a gather asks of the LoadShedder before it starts, and what it and its calls tell it when
// they end.
#pragma once

#include "core/gather/call.h"
#include "core/gather/shard_table.h"

namespace coflow {

uint32_t CountRequiredReplies(const GatherRequest& request, uint32_t shard_count);
Query DescribeQuery(const GatherRequest& request, uint32_t caller_uid, CoflowKey key);

// Returns the cause if the gather is shed: by its lead's threshold, or because more shards than it
// can spare have no replica that can answer in time and has the capacity for it.
std::optional<DemotionCause> CheckGather(LoadShedder& shedder, ReplicaSelector& selector,
                                         Query& query, const GatherRequest& request);

// Records the outcome of a gather that has sent no request.
void RecordUnsentGather(NodeServices& services, RequestHandle handle, uint32_t uid,
                        const GatherRequest& request, MissReason reason,
                        const DemotionCause* shedding_cause = nullptr);
// The same for a gather that is not started, because it exceeds a limit of its lead.
void RecordRefusedGather(NodeServices& services, RequestHandle handle, uint32_t uid,
                         const GatherRequest& request);
// Ends a gather that CheckGather has shed, without creating any state for it.
void ReportShedGather(NodeServices& services, RequestHandle handle, const Query& query,
                      const GatherRequest& request, const DemotionCause& cause);

// Call when the gather has ended. `cause` is present if a plan demoted it.
void RecordGatherDelays(Ports& ports, const Query& query, const GatherRequest& request,
                        const ShardTable& table, const std::optional<DemotionCause>& cause);

// Call at the host of `call` when it is answered, or expires while it runs.
void RecordCallDelay(Ports& ports, const Call& call);
// Call for a `frame` with a body that is read after its deadline.
void RecordExpiredRequest(Ports& ports, const RequestFrame& frame);

}  // namespace coflow
