// Converts between the messages of coflow_gather.proto and the values of the client API.
#pragma once

#include <grpcpp/server_context.h>

#include "coflow/gather.h"
#include "coflow_gather.pb.h"
#include "grpc_bridge/status_codec.h"

namespace coflow {

// Moves the payloads out of `request`. The client library checks the remaining limits.
Result<GatherOptions> BuildGatherOptions(v1::GatherRequest& request,
                                         const grpc::ServerContext& context);

v1::ShardResult BuildShardResult(const Reply& reply);
v1::GatherUpdate BuildUpdateMessage(const GatherUpdate& update);

}  // namespace coflow
