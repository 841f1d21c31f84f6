# Fault simulation

All figures are from the simulator. Seeds refer to `coflow sim --campaign` at the commit before each
fix. Any change to the core changes every seed's path (the change of the coflow key to BLAKE2b did
too), so a failing seed that starts to pass proves little: each cause below was read from the seed's
frame log or from a backtrace.

## Problem

The core has many recovery paths that only combinations of faults reach. Runs without faults passed
at once, and said nothing about those paths.

## Design

- Two jobs share each cluster. One is the benchmark's replay with its history checker. The other is
  scripted, because a trace cannot express `Cancel`, `finish_late` or rival attempts; it has its own
  checks. The second found the only loss of acknowledged data.
- Clusters are small and each seed draws its own link rate, RTT, sync time and subset of fault
  kinds. A seed takes about 0.11 s of CPU.
- Each host has its own clock, reset by a power loss. That alone found the most frequent bug.

## Bugs

The first run of 1,500 seeds had 652 violations in 190 seeds.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 4 (133 of 1,500 seeds) | P2: notice up to 1.4 s late | After a reboot of the lead, a new client read the spec's rank on the new clock. | The session knows the daemon's boot id, and raises `at_risk` at once for another incarnation's spec. |
| 437 (12 seeds) | P3: up to 6 s | The demotion died with the lead and the receiver; later senders stamped normal. | An orphaned coflow has the low priority, pushed like a demotion. |
| 105 | A flow within one host failed in a partition, and its `finish_late` coflow never ended. | Four backup hosts were tried and given up within 15 ms. | The last attempt waits for its host. |
| 1423 | P2: pending after admitted | A resumed bulk lead answered from its disk before the witnesses had confirmed the resumed status. | It withholds `time_left`, which makes a Verdict an answer, until then. |
| 201 | Reports and Verdicts without end | A final Verdict from a restarted lead has no `time_left`, so it did not count as an answer. | It counts. |
| 593 | The MTU fell to 576 under congestion. | Any late Pong counted as "small passes, large does not". | Only a timely answer to the round's own Ping counts. |
| 593 | No progress 1.5 s after the last heal | Replicas of bulk flows were journaled on witnesses: 5,006 requests in 100 ms at 20 Mbps, each retried while the last still waited in the host's own queue. | Replicas are not journaled. A retry waits while the link's backlog exceeds the retransmission timeout. The two were not measured apart. |
| 833 | A Send never ended. | The host also held the flow's backup, and backups answer only at the release. | The backup has its own handle. |
| 756 | A host issued no grant ever again. | A flow declared lost kept its charge, had no timer, and its resend did not fit the window. | The charge is freed. |
| 751, 973, 3285, 3719 | P3: 0.6 to 3.4 s | Senders that the receiver no longer needed (restarted, displaced by another host, or a woken backup) missed the demotion. | The receiver remembers them; a tombstone answers stale data. |
| 3001 to 7000 | Segmentation fault | A Report that caused a decision inserted into the participants' B-tree, and moved the reporter's entry. | Looked up again. |
| 12574 | **P1: acknowledged data unreadable after the loss of one disk** | Two attempts were offered back, neither sender knew that its own had been stored, and the first won. | The receiver searches the rival attempts (at most 10) for the set that yields the manifest. |
| 4039, 8801 | P3: 0.4 and 1.6 s | A receiver pushed no demotion if the lead was the only listed sender, but backups of its flows were sending too. | Only the lead is skipped. |
| Heal experiment, 60 s, one-way | P3: above 200 ms | Probes, challenges and Pongs for 200 senders exceeded the 20 Mbps link, and queued. | A challenge replaces the next probe; Pings and Pongs are dropped on a backlogged link. |
| fanin, with or without faults | P3: 201 to 235 ms | A burst of coflows overflowed one port for 200 ms, so the receiver had not heard of some senders. | 50 ms after a demotion it tells the listed senders that are still silent. |

After the last of these fixes, seeds 1 to 10,000 (175,239 faults) had no violation, and a worst
convergence of 61 ms. Those seeds guided the fixes; seeds 20,001 to 23,000, run once, had none
either. The last two bugs each showed in about one seed in 5,000, so rarer ones are likely.

### A wrong guess

In that last burst the senders' MTU probes put up to 7,066 Pings in 40 ms on the congested port, and
they looked like the cause. Sending a padded Ping only after a timely small one did not help: on the
0.9 s around the burst, the split went from 220 to 248 ms. It stays, because the probes did amplify
the overload. Telling the silent senders brought 248 to 127 ms. That excerpt still drops 13% of its
datagrams, so the congestion itself is not solved.

### Open

Seed 11850, before the key change. The lead was also the receiver and lost its disk, and the
acknowledged attempt's sender lost power, which is beyond the fault model. The backup of an attempt
that had been refused with `kConflict` was still held (it is freed at its first poll, after 1 s) and
was offered back. With no manifest left, Read returned it, without a status. See
`promise-check-processes.md`.

## Changes to the campaign's job

Two of its first checks asked for more than the design promises.

- It expected a `finish_late` coflow to end after one of its Sends had failed with `kUnavailable`.
  The coflow waits for that flow, so the job now sends it again.
- It expected empty tables after an empty disk. A host that loses its disk before the senders hear
  of a release pulls the coflow back and cannot know that it was released. The job now releases such
  coflows again, as it already did after an old disk. In operation they stay until someone does.

## Heal to one priority

400 senders at 20 Mbps, 200 of them cut off while the coflow is demoted; milliseconds from the heal
until every sender's daemon reports the demotion (`tests/sim/convergence_test.cc`, one seed).

| Outage | 10 ms | 100 ms | 1 s | 10 s | 60 s |
|---|---|---|---|---|---|
| Two-way | 24 | 41 | 50 | 50 | 53 |
| One-way | 24 | 41 | 52 | 49 | 58 |
| One-way, before the probe fix | 24 | 41 | 53 | 117 | above 200 |

## Speed

The profile is flat and dominated by cache and TLB misses in the hosts' tables; the event queue is
about 4%. On 0.3 s of rialto's queries (266,000 flows, 4.9 million events), transparent huge pages
cut the CPU time from 9.5 to 7.1 s (one pair of concurrent runs on a busy machine, switched with
glibc's `hugetlb` tunable), so `coflow sim` asks for them. That is not enough for rialto. With 1 s of arrivals and both shuffles it took 313 s of CPU and
2.8 GB, before huge pages. With 10 s of arrivals it was stopped unfinished after 8 minutes of CPU
and 3 GB, on a machine with three runnable threads for each core. `simulator-speed.md` continues this.
