# Calls by shard id

## Problem

A host's processes shared one queue, so two with different shards or versions failed 150 of 150 queries. A caller had to list host ids. The [directory](../docs/directory.md) now
says who serves what, but it can be outdated, and hosts of 0.6.0 drop or ignore every new field. Neither may cause the reply of another shard or version.

## Where the id and the version travel

| Option | Why not |
|---|---|
| In the [prefix of the request](request-metadata.md), as the ids of a gather by host do | A shared request holds the ids of all shards. About 100 hashed ids push it past one datagram |
| Trailing fields, sent only to peers with a capability bit | The lead knows the bits of a relay and a shard only as of their last handshakes, and a frame can outlive an incarnation. Safety would depend on that |
| **Trailing fields, with an empty name in the old `service` field** | Chosen |

Nobody can register the empty name, so a shard of 0.6.0 can only refuse the call, and no capability bit is needed. A new shard that gets the empty name from an old relay asks the lead for the body.
`operations/shard_ids_beside_previous_release.py` checks both beside real daemons of 0.6.0. The node still reads the prefix of a call by host, but only if the service has a registration with ids.

## One queue for each registration

Processes with equal shards could have shared a queue, as those without ids do. An update would then have to move a process between queues, with its running calls. So each registration has its own, and
a call goes to the one with the fewest calls for each worker. When a process stops or gives a shard up, its queued calls go to another on the host, or else fail over. A shared queue was not built or measured.

## Moving a shard without a failed query

A lead can learn of the old replica's removal before the new one's addition. Two designs prevent that. The old process could go on serving for the time that the directory needs, but every stop would then take a second.
Instead `Serve` and `UpdateService` return only once the change is published, which also lets a caller on another host find the shard as soon as `Serve` has returned. A gather that started before the addition looks the shard
up again when its replica fails.

That made calls arrive before the result of `Serve`. Python started its handler threads only after that result, and now starts them before.

A daemon that stops for a restart first withdrew its shards. In a rolling restart, a lead could then have seen neither of two replicas, so only `coflow drain` withdraws them now.

## A shard that nobody serves

It gets the lead's own host as its replica, which refuses the call. The alternative was a shard that is failed from the start, which the scheduler, the relays and the monitors would all have had to skip. This way it takes the path of any
other failure, including the second look-up. The error then replaces the host's text.

## Cost

The lead looks each id up in a hash table for every gather. I expected to need a cache of resolved lists, and built none: the look-ups cost less than the encoding, decoding and checking of the host lists.

Processes on one machine, through `coflowd`; 240 shards with three replicas on 30 hosts, without zones; instructions for each gather under callgrind, in three alternating runs of 150 gathers:

| | By id | By host |
|---|---|---|
| The caller, including its start | 488,000 to 492,000 | 596,000 to 605,000 |
| The lead's daemon | 1,980,000 to 2,066,000 | 1,967,000 to 2,094,000 |
| One shard's daemon, which gets 8 calls | 109,800 to 112,700 | 107,000 to 108,500 |
| The sum for 30 hosts, by the means | 5,850,000 | 5,850,000 |

The caller saves 18%, and a shard pays about 400 instructions for each call. The CPU times of `compare_addressing.py` differed by more between runs of one kind than between the kinds, on a busy machine: the lead's daemon took 737 to 820 µs
for 60 shards by id, and 509 to 787 µs by host. While a service has several versions, the lead also checks the coverage of each, which was not measured.

## Results

`lab/benchmarks/search/run_search.py`, with 64 daemons and 120 to 240 Python shard processes on 8 CPUs, at 60 queries a second with 300 ms for each phase. Each row is one run.

| Steps | Queries | Wrong or mixed | Failed |
|---|---|---|---|
| 240 moves, new replicas and aggregators, a canary, the roll forward and back | 7,551 | 0 | 0 |
| The aggregators move to 12 hosts that join | 588 | 0 | 0 |
| 25 and 32 kills and pauses, beside a version with one replica | 1,184 and 1,493 | 0 | 1 and 4 |
| 8 partitions of a third of the hosts, while weights change | 1,260 | 0 | 306, none later than 1 s after the last |

The canary answered 15 of 300 queries. In the simulator, 1,500 seeds of the `shards` campaign had 12,765 faults and 626,465 queries, and no violation. It reported a node that ignores the version in 57 of 60 seeds, and one that ignores the shard in 58.
