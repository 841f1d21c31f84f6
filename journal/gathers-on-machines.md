# Gathers on separate machines

Every figure here is from separate machines: VMs of 4 vCPUs, set up as in `docs/performance-machines.md`, which also
defines the probe and has the last runs. Each is one run, and shares are percent on time.

## 56 machines: the second round trip

448 embedded hosts, the `uniform` workload, seed 21, 5 s. The median latency in ms is in parentheses.

| Replicas, gathers a second | Probe | a3249ec | Probe, other VMs | 6ed8b3f |
|---|---|---|---|---|
| 1, 672 | 99.9 (12) | 98.8 (17) | 99.8 (13) | 99.1 (19) |
| 3, 672 | 98.9 (18) | 97.9 (23) | 99.8 (13) | 99.1 (21) |
| 3, 1,344 | 98.9 (20) | 94.4 (33) | 98.9 (19) | 96.2 (29) |
| 3, 3,360 | 75.2 (83) | 39.5 (160), 3 splits | | 48.1 (115), 1 late notice |

Below saturation no datagram was lost, so the gap was delay. The summed counters showed 0.12 second grants a flow, and
hedges for 0.65% of the requests against the probe's 3.7%. The lead also held some requests until a sample of replies
had arrived, which costs a round trip even on an idle port. 6ed8b3f sends all requests at once there: second grants fell
to 0.015 a flow, and datagrams from 2.41 to 2.30. It also hedges earlier and admits later, and those were not run apart.

The simulator has the same symptoms with `--rtt 4ms --port-buffer 1MiB` and `--set` of `mtu=9000`, `jitter_us=1500`,
`max_steal_share=0.4`, `datagram_cpu_us=20` and `byte_cpu_ns=1`: 96.0% on time, a median of 28 ms, and 0.08 second grants.

**CPU.** Embedded hosts took 172 µs a flow against the probe's 58. With every `ready_us` set to 0 they took 128, so the
handler's timer costs 44. In a profile, 47% was in the kernel, and no function of ours took over 1.5%.

**The first run on new VMs is worse:** 86.3 and 94.4 with one replica, against 98.8 and 99.1 minutes later. My guess is
that the VM's host supplies memory at its first touch. Later clusters began with a run that is not counted.

## 2,000 hosts

A request for 250 machines failed, so these are 200 machines with 10 hosts each, at 3,000 coflows a second. Rows are in
the order of their commits. "Late" counts notices after the deadline (P2), and "splits" breaches of P3.

| VMs | Commit | Run | coflow | Probe | Second grants a flow | Violations |
|---|---|---|---|---|---|---|
| A | 5343944 | 3 replicas, 4 s, during the handshakes | 95.4 | | 0.02 | 56 splits, 1 late |
| | | 1 replica, 8 s | 91.8 | 95.0 | 0.02 | 0 |
| | | 3 replicas, 8 s | 97.3 (99.92 from 100 ms up) | 97.2 | 0.02 | 0 |
| | | rialto-flat on daemons, 8 s | 84.0 | | | 1 late |
| | | The same with a shuffle and power loss, 30 s | 74.5 | | | 4 late, 1 split, 1 skipped status |
| | 401d451 | 1 replica, 60 s | 90.6 | 93.6 | 0.06 | 3 late |
| | | 3 replicas, 60 s | 95.1 | 98.2 | 0.08 | 5 late |
| | | 3 replicas, 8 s; launched after the load began | 10.1 | 98.3 | | 0 |
| | ad60fef | 1 replica, 60 s | 72.7 | 96.0 | 0.16 | 2 late |
| | | 3 replicas, 60 s | 93.2 | 97.8 | 0.13 | 0 |
| | | rialto-flat on daemons, 20 s | 73.8 | | | 1 late |
| | | With a shuffle and power loss, 30 s | 66.4 | | | 11 late |
| B | bd7f971 | 3 replicas, 4 s, the first run | 90.6 | | 0.03 | 0 |
| | | 3 replicas, 60 s | 93.9 | 96.4 | 0.03 | 0 |
| | | 1 replica, 60 s | 29.0 | 65.4 | 0.09 | 6 late, 9 splits |
| | | rialto-flat on daemons, 20 s | 72.7 | | | 5 late, 2 splits |
| | | With a shuffle and power loss, 30 s, during the handshakes | 60.6 | | | 266 late, 301 splits |

**A fix that cost more than its bug.** The splits of the first row led to measuring a request's age from the handshake.
That change left a field of the Pong unset, so the first request of every pair of hosts granted nothing. The first
seconds of each run were then 33% to 79% on time. I blamed the heap, which had just begun to take 16 MB of huge pages at
once, and ran ad60fef without isolating it. The column of second grants had already shown the real cause.

**One slow VM decides a run with one replica.** In the runs with 72.7 and 29.0, the busiest VM used 2.5 and 3.0 cores,
against a median of 1.7. The probe needs a third of the CPU time, so a VM must slow much further to saturate under it.
The probe's 65.4 came in the next minute, when two other VMs each lost two cores, so that pair compares poorly.

**The shuffle costs the gathers 8 points** (87.5% to 79.7% completed at 5343944), and about as much before the power
loss as after it. It finished in a quarter of its timeout, with about one grant for each datagram, and the run had
659,000 requests to resend against 848 in the 8 s without it. Longer timeouts cut those to 95,000. Pacing a shuffle to its
deadline was not tried.

## Release 0.5.0

Gathers on time a second, on 56 VMs of 6 vCPUs, with 3 replicas. Each row is another cluster, so code and machines are confounded.

| Build | Twice the rate | 5 times | 10 times | Retries for each call at 5 times | Priority splits |
|---|---|---|---|---|---|
| The controller on the mean delay, before 39a173a | 1,310 | 1,770 | 1,510 | | 0 |
| On the standing delay, just before 53c1cfd | 1,320 | 1,660 | 1,420 | 0.14 | [12](grant-expiry.md#a-round-trip-that-was-none) |
| 1e3626a, two seeds | 1,310, 1,330 | 780, 1,000 | 570, 570 | 0.24, 0.21 | 0 |

In the last row, 7% to 15% of the requests had expired when they arrived, and failovers fell from 0.04 to 0.01 for each call. So I suspect that the stricter
rule for leaving a silent host keeps calls on saturated machines, whose silence gives the controller no sample. No alternating run has tested that.

A profile on 4 vCPUs at the normal rate had 1.5 busy cores on the median VM: about half for the tunnel, which has one thread, and half for
8 hosts. No function of ours took over 0.2% of the samples. So datagrams and wake-ups are the cost, and the bench's `ready_us` timer adds a wake-up that the probe lacks.

On 56 VMs, daemons had 97.0% of `search` on time, with 83% of its stored coflows complete, and 99.1% and 97% as `recomputable`. On 250 VMs they had 72.9% and 17%.
With one replica on 250 VMs, the two controllers had 38% and 22% on different clusters, where the probe had 89% and 92%.

A run of `search` with a shuffle of 3 GB had the shuffle on time and 90% of all coflows. Its power loss came only after the load, and that machine's record was
lost. The checker then reported two `P3/wrong-dscp`, probably because the record held the only senders that had chosen that queue.

## Open

- P3 fails, by tens of milliseconds in the examples seen, when a VM is saturated or all hosts are in their handshakes.
- Up to about one notice in 3,000 is late on saturated VMs. A descheduled vCPU would explain it, but the checker exempts
  only a stall that its own monitor saw. In the last row the replays were launched too late to agree on the run
  time (`clock_error_ms` was 172), so an unknown part of its violations is an error of measurement. It was not repeated.
- Stored coflows with short deadlines complete far less often than gathers, because they cannot hedge and wait for syncs.
