# Open problems

Every known fault and missed target. An entry is deleted when it is solved.

## Copies and reads

## Witnesses and the checker

## Workers and replicas

## Overload

## Ports and bulk

## Gather transport

## Interfaces

## gRPC bridge and packaging

- At light load the bridge adds 1.0 to 1.4 ms to p50 with `coflowd`, and 0.7 to 1.1 ms with embedded nodes. The
  target is 1 ms. Both were measured on a busy machine; see [the figures](../docs/performance-grpc.md).
- The bridge frees a worker when it cancels a call, because gRPC does not report when the handler returns. A
  handler that ignores cancellation then delays the next call, and the node's plan does not see that.
- Response metadata other than the status is not carried, and a gather that a server starts through the
  socket is not nested: the server has to pass on its own deadline and cancellation.
- If two bridges of one user serve the same service on one host, the fetch of a long status can reach the
  other one, and the result is then marked as truncated.
- The bridge does not use gRPC's health service, so a server that accepts connections counts as reachable.
- The template unit is checked with `systemd-analyze`, but has not been started under systemd.

## Dask

## Measurements
