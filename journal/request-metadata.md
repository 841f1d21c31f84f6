# Metadata and shard ids

## Problem

A request had only its bytes and the shard's position in the caller's list. Tracing needs a `traceparent` on
every hop, and the gRPC bridge needs a method and headers. A position is also no name: a query that visits
shards 40 and 41 calls them 0 and 1. Most gathers use neither, and must not pay for them.

## Options

| Option | Cost when unused | Why not |
|---|---|---|
| Fields in the request frame | A byte or two | Up to 8 KiB of metadata does not fit a datagram, so the relay, download and retry paths would each need to carry a second payload |
| A prefix, with a flag in the frame | One bit | The flag must pass through the client's request, the lead, the frame, the relay, the call and the delivery |
| A size prefix on every request | A copy of each request, up to 8 MiB | A borrowed buffer would no longer be sent from where it is |
| **A prefix that starts with 8 fixed bytes** | One comparison at each end | Chosen |

The last is exact, not probable: a request that happens to start with those bytes gets an empty header in
front. So the client library alone knows of metadata, and the nodes, the wire format and the simulator do not.
The header counts towards the request's size limit.

## Shard ids

A shared request crosses the lead's port once for each relay, so it must hold the ids of all shards. They are
encoded as runs with a constant stride. 1,000 consecutive ids take 7 bytes, and a handler finds its own in time
proportional to the number of runs. Random 64-bit ids take about 11 bytes each, so about 100 of them push a
request past one datagram, which costs a round trip at each level of the relay tree. An id in each target of the
request frame would avoid that, at the price of the second option above. Gathers [by id](shard-ids.md) now have that. Callers by host with such ids
can use `shard_requests`, whose headers hold one id each.

## Inheritance

A nested gather inherits the pairs whose keys it does not set, so a middle tier that knows nothing of tracing
keeps the trace whole, and one that does replaces `traceparent`. It inherits a shard id only if its parent was
given one. Inheriting an index would make every leaf of an unchanged program see its aggregator's position.
