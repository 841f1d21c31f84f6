#pragma once

#include "coflow/client.h"
#include "grpc_bridge/call_table.h"
#include "grpc_bridge/response_writer.h"

namespace coflow {

// Runs the gather of one Gather call, and passes its events to `writer`. The call's last update
// waits for the long statuses that are being fetched. The gather is nested in the call of
// `parent_calls` that its metadata names, if there is one.
GatherHandle StartGatherCall(Client& client, const BridgeCallTable& parent_calls,
                             v1::GatherRequest& request, std::shared_ptr<ResponseWriter> writer);

}  // namespace coflow
