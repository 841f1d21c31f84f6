# Spreading the directory

**Problem.** Every lead needs every change of a registration within 1 s among 2,000 hosts, without a server. A host may send 2 extra datagrams a second in the steady state,
and 50 during a rolling deploy of 2,000 hosts in a minute. With two changes for each host, that deploy has 67 changes a second.

## The choice

The first three rows are arithmetic, and were not built.

| Design | Datagrams a second a host in the deploy | Remarks |
|---|---|---|
| Each host sends its changes to the leads of its services | 67 with 2,000 leads, and 134 with acknowledgements; 7 with 100 leads | In the target workload every host leads. A new lead must ask every host, and joiners need addresses anyway |
| A broadcast tree from each origin | 67 | Trees of different origins share no datagrams |
| Batched gossip to 4 random hosts | 32 | A change misses e^-4 of the hosts, which is 37 of 2,000, until a repair |
| **Batched gossip to the successors on 4 hash rings** | **35.6**, measured | Every host has exactly four sources, and the same rings give it four monitors |

The figures below are from the simulator: `directory_sim_bench`, with 2,000 real nodes and 200 µs each way. The delay is that of the last host, as the median and the worst of the
measured changes. *Restarts* is a deploy in which every host is a joiner and restarts its node too, which makes four changes for each host.

| Step | Deploy: datagrams, delay | Restarts: datagrams, delay |
|---|---|---|
| Batches every 125 ms | 38.9; 817 ms, 872 ms | 55.1; 743 ms, 923 ms |
| Each batch at a random time in its interval (a) | 38.3; 427 ms, 458 ms | 55.7; 562 ms, 742 ms |
| The same with 200 ms (a) | 29.7; 622 ms, 841 ms | 48.0; 772 ms, 843 ms |
| The same with 250 ms (a) | 28.4; 853 ms, 1,087 ms | 45.1; 872 ms, 1,132 ms |
| 125 ms, and a repair only after four differing digests instead of two (a) | 37.6; 395 ms, 453 ms | 53.1; 592 ms, and one host missed a change |
| **And the last changes again for a restarted successor** (seeds 2 to 4) | **35.6; 414 ms, 602 ms** | **53.2; 592 ms, 743 ms** |

(a) 700 hosts deploy in 21 s. The first 16 batches are not delayed, which adds 3 datagrams a second to these rows.

A single change is not batched, and takes 1.8 ms.

## Silent successors

Pushes had no acknowledgement, so a host whose four predecessors were dead got no change ([K1410](bugs/bug-1410-killed-joiners-stop-directory-changes.md)). Only the last of these options was built.

| Option | Why not |
|---|---|
| Faster expiry, or tombstones through the seed | Changes are still lost until the suspicion, which needs seconds to be safe |
| Some digests to random hosts | A repair takes seconds, and `UpdateService` returns sooner |
| A host that refuses a call sends the shard's records | That host can be cut off too, and changes of versions would still be missed |
| Two rings in both directions, whose pushes acknowledge each other | Paths are a quarter longer, and the echo that confirms a change would come at once |
| **A Ping with a push, at most twice a second, and a substitute for a silent successor** | Chosen |

A substitute gets the changes of the last second. From the second silent host on, eight more are probed at once for each. A successor is suspected after 4 s, and only by a host that has heard another meanwhile, so a deaf host accuses no more than before.
While a predecessor does not echo a change, `UpdateService` waits until the other hosts have had the time to find their substitutes.

The Pongs cost datagrams, and the deploy with restarts was already above its 50. These are its datagrams a second a host, with seed 2:

| Step | 700 hosts in 21 s | 2,000 hosts in 60 s |
|---|---|---|
| Before | 53.1 | 53.2 |
| Substitutes | 80.6 | |
| Pings only with a push, and batches at a fixed interval with a random phase, so that fewer need two datagrams | 70.4 | |
| No parallel probes after a single silent host | | 58.0 |
| A joiner's port probes go to hosts that it has met. Each other host cost a handshake, and three frames at a stop | | 50.9 |
| **Batches every 150 ms** | | **45.7** |

With seeds 2 to 4, the last row has a delay of 623 ms, and 742 ms at worst. The deploy without restarts takes 37.1 datagrams, with 440 ms and 601 ms.

## Floods of updates

Each `UpdateService` encoded and indexed the host's whole record. Now the changes within 10 ms of another share one version, and an update sorts and encodes only its own registration. Beside bursts of 500 updates of a registration with 7,000 ids,
the slowest gather of another process took 174 to 193 ms before, and 10 to 14 ms after (processes on one machine, through `coflowd`, three alternating runs).

## Wrong guesses

- **Hosts would send out of step by themselves.** All of them use up their credit for bursts at the same moment. A change then waited a whole interval at each of its seven hops.
- **A bucket that differs in two successive digests has been missed.** Successive digests come from different predecessors. If only one of them had the change, it was never repaired:
  31 of 598 seeded fault runs failed, and 9 after this fix. The rule now also compares with the same peer's digests, and a host that sees few changes repairs at once.
- **A flood survives a change of the rings.** When two clusters merge, each record that arrives changes the successors, and the hosts of the same side were skipped. A displaced successor now gets the changes for another second.
- **Four rings give four sources.** Among three hosts, all four predecessors of one are the same host in one case of eight. Up to eight hosts now push to all others.
- **A restarted host gets what is pushed to it.** It drops the datagrams that precede its handshake, as possible replays, and all four predecessors send their backlog at that moment.

## Versions and expiry

The first design ordered versions by the handshake's current boot id. But a host forwards the records of hosts that it has never met. So versions are ordered by their sequence, and a
restarted host continues after the greatest one that it finds for its id. That needs no wall clock, and is also how it refutes a suspicion.

Only the suspicion is gossiped, and each host expires the record by its own timer. If the expiry were gossiped, a healed partition would remove every host from its own side until it had refuted that.
