# Open problems

Every known fault and missed target. An entry is deleted when it is solved.

## Copies and reads

## Witnesses and the checker

- A host without facts monitors nobody. If it restarts after two of its witnesses, or four of its seven voters, have died
  unnoticed, its stored coflows fail with `unavailable` until they return or are removed. If all seven lose their disks
  unnoticed and it then returns with an old disk, that disk can undo a release.
- An empty host concludes that it is new after it has searched for `outcome_timeout`. That is wrong if all its voters are
  unreachable for that long, and hosts that were added between it and them have not become witnesses yet, which takes up
  to about 15 s. Its flows are then lost.
- Flows of an absent receiver stay unreadable, although not lost, if losses leave fewer than two other hosts with a data
  directory. Removing the lost hosts from the cluster file ends that.
- The network is silent 65 s after a release, not 5 s: the record of the release is monitored and then erased.
- The campaign does not upgrade hosts, because the simulator runs only the current release. `ReleasedDataDirectoryTest`
  covers lost and restored directories of earlier releases.
- A watch on another host than the lead can get its notice up to 50 ms after its start although the deadline has passed,
  and up to 300 ms during a fault.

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
