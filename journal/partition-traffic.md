# Witness traffic during a long partition

## The problem

`ConvergenceTest` cuts half of 401 hosts off for 60 s. With voters in the hash order, that separates every host from half of its voters, and the test took 55 to 72 s instead of the 3 s of 0.6.0.
A filter on the simulated fabric counted the frames of the outage, with one seed and both directions cut.

| Frames | Before | After |
|---|---|---|
| Queries of deputies' searches | 8,921,000 | 124,000 |
| Pings, with those of the coflow | 2,622,000 | 1,114,000 |
| All datagrams | 12,163,000 | 1,807,000 |
| All datagrams, if only the inbound direction is cut | 14,069,000 | 2,597,000 |
| Wall time on a loaded machine | 60 s | 9 s |

## Causes and changes

Each change affects one of the first two rows, so those show what it gains by itself.

**Searches.** A deputy without a quorum visited every host, and then queried each silent one four times a second. The fleet's rate grew with the square of its size, to an estimated 5 million datagrams a second for 2,000 hosts.
A deputy has a set already, and a newer one is on the first hosts that run. It now stops at 32 responses, and repeats its queries every ten ticks, apart from the heartbeats to the members of its set.
An owner that restarts behind a partition must still visit every host. It stretches its interval so that it repeats at most 256 queries a second, and a waiting request hastens only those to the members.

**Pings.** Each new link was urgent for `host_loss_timeout`, which is 25 Pings a second to a silent host, and most new links go to candidates for a replacement. A link without a session is now urgent for one tick.

Two earlier attempts changed only the searches, and left 30 s or more. They were made before anything was counted.

## Tests

`ConvergenceTest` allows 150 control datagrams per host and second, where it now has 75 to 110 and had over 500. `SearchWithoutAQuorumQueriesAtARateThatIgnoresTheHostCount` bounds an owner's queries.
