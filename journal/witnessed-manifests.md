# Manifests, statuses and releases at witnesses

**Problem.** Up to 0.3.0, a receiver that lost its disk inferred its state from what the senders remembered: a digest,
flags on each attempt, a subset-sum search, and a Bloom filter of releases. Each fix left a rarer way to deliver a
wrong attempt or to revive released data ([rival-attempts.md](rival-attempts.md)), and every unreleased flow polled
its receiver. The [state machines](../docs/state-machines.md) describe the replacement.

## One replicated table for each host

These options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Which witnesses | The next three hosts by id, so that all of a host's writes share datagrams and syncs | Three hosts by a hash of the coflow: a restarted host would have to ask every host what it owns |
| When to catch up | The whole table at each start, by range digests | For each coflow on demand: a round trip on every first read, and no way to find lost flows before a read |
| How to erase | A watermark for each replica | Tombstones: they expire, so a disk that is older than they are revives data |
| What a witness acknowledges | A sync | Its memory: a power loss of all hosts plus one lost disk would lose a manifest |
| How many sync at once | Two. The third gets the changes within 200 ms, or at once if the commit is overdue | All three: half as many datagrams again at the busiest hosts |
| When to report a conflict | After the success | At the second Offer: a restart can make the refused attempt the only one left |

A lead that is also the receiver first syncs the data, and then commits the manifest and the status together. Overlapping
those two steps would save a sync, but the witnesses could then hold `complete` for bytes that a power loss took.

## Wrong guesses

All were found by the simulator's campaign or by black-box tests.

| Guess | Counterexample | Now |
|---|---|---|
| Only the receiver needs to repair | The receiver is down for a minute and the sender then loses its copy: 40 of 1,500 seeds | Holders copy their flows while the receiver is silent |
| In a cluster of two or three, a silent witness is the one loss, so the own disk can be trusted | The witness was only paused, and the own disk was the lost one | The read quorum never shrinks. This costs availability until an operator removes the host |
| A host with an empty disk finds its facts at the next three hosts | Hosts were added behind it, or those three were replaced long ago | It also queries the next 16 hosts and the 8 lowest ids |
| A witness's clock can stand in for a rebooted lead's | At 8% skew a flow sent 137 ms after the deadline was complete | The exported deadline allows for the measured rate |
| Only the owner needs to repair its replicas | On real daemons, all three witnesses of an absent receiver lost their disks in turn | The witnesses of a silent owner refill each other |

## Cost

Simulator, `--api stored` against 0.3.0 with `--movable-senders`, 10 s of each trace with seed 12. The figures include
all other changes between the two versions.

| Trace | On time, 0.3.0 | On time, now | Datagrams for each flow, 0.3.0 | Now |
|---|---|---|---|---|
| fanin | 92.1% | 91.6% | 3.9 | 3.7 |
| mixed | 92.6% | 92.6% | 4.4 | 4.7 |
| crossed | 87.8% | 86.7% | 3.5 | 4.1 |

A shuffle pays most, because each of its many receivers commits a manifest. With a round trip of 2.5 ms and syncs of 3 ms,
the built-in fanin loses 3 points and crossed 4, since the commit is on the critical path. Delaying the acknowledgements of
statuses gained 0.6 points on crossed in one run, close to the noise, and was not kept.

Processes: 64 daemons on one 32-core VM, built-in workloads for 5 s with seed 7, three alternating runs of 0.3.0 and 099afd2.
The VM lost much CPU time to its host, so the ranges are wide. The table has medians and ranges.

| Workload | On time, 0.3.0 | On time, now | CPU µs for each flow, 0.3.0 | Now |
|---|---|---|---|---|
| fanin | 93.5% (73.1 to 93.5) | 92.7% (81.5 to 93.3) | 598 | 762 |
| mixed | 92.3% (31.0 to 93.3) | 93.3% (83.6 to 93.4) | 700 | 809 |
| crossed | 85.3% (81.6 to 90.0) | 89.3% (78.2 to 89.5) | 405 | 432 |
| fanin, a quarter released 4 s late | | 93.3% (93.2 to 93.5) | | 758 |
