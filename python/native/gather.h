// The Python forms of a gather and of the requests of a service.
#pragma once

#include "interpreter.h"
#include "operation.h"

namespace coflow::python {

struct StartedGather {
  OperationRef events;   // Every reply and update, in order.
  OperationRef outcome;  // Only the last update, so that its waiter is woken once.
  GatherHandle handle;
};

// Does not need the GIL.
StartedGather StartGather(Client& client, const GatherOptions& options, bool copies_payloads);

// These return the tuples that coflow/_gather.py decodes.
py::object ConvertShardReply(const ShardReply& shard_reply);
py::object ConvertGatherUpdate(const GatherUpdate& update);

std::vector<uint64_t> ConvertShardIds(py::handle shard_ids);
void DefineGatherTypes(py::module_& module);

}  // namespace coflow::python
