# K87: objects were used after a callback could have freed them

Status: fixed

**Found by** the independent, model-run test of the wire and client protocols.

**Symptom**: A C aggregator that answered from the last update of its nested gather crashed.

**Cause**: `StartGather` used `options.parent`, and `coflow_start_gather` wrote `*handle`, after the gather had started.
Other requests likewise used their connection after a callback could have destroyed the client.

**Fix**: The parent is copied and `*handle` is set before the start. `Transmit`, `Reject` and `RunAt` hold the
connection.

**Cost**: One more reference count for each request.

**Tests**: `CApi.CallbacksMayPrecedeTheReturn`. The reference to the connection has no test.
