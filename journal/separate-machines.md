# Runs on separate machines

## Setup

VMs with 8 AMD EPYC vCPUs on a tunnelled network; `docs/performance-machines.md` has their measured
limits. MTU 9000, `initial_rtt` 3 ms, no shaping. The checks were made by someone who had written none
of the code. Each run is one sample unless it says otherwise.

A second checker, a script that shares no code with the harness, read the raw histories of the four
promise runs. It checked flow counts and byte verdicts of reads, conflicting and backward statuses,
and requests without a reply; not the timing of notices, or P3. It agreed with the harness each time.

## Promise runs

16 machines, one daemon each, 400 Mbit/s, 1 MiB port buffer, `mixed`, and a 6 x 6 shuffle of 10 MB
flows every 8 s with a timeout of 25 s.

Schedule A (seed 21, 110 s). A power loss drops unsynced writes, and the machine restarts 1 to 3 s
later. The loss period was not declared to the checker, so P3 had to hold during it. Clock rates were
not skewed.

| Time (s) | Fault |
|---|---|
| before 0, 17, 61, 97 to 99 | wall clocks of hosts 5, 1 and 0 step by +600, -900 and +300 s, and then back |
| 5, 56, 71, 72 | power loss of host 0, 1, 14, 4 |
| 32, 84 | power loss of host 3, 6, which return with an empty disk |
| 11 to 14, 80 to 92 | two-way partition of 5 hosts; of host 0 |
| 25 to 28, 39 to 42 | outbound, inbound partition of 2 hosts |
| 19 to 22, 45 to 48 | pause of host 2's daemon and job; of host 0's daemon alone |
| 51 to 67 | 5% loss, 10% reordering and 3% duplication on every machine |

Schedule B (seed 22, 70 s) destroys host 2's machine at 7 s. Its replacement joins at about 53 s.

| Schedule | Commit | On time | Bulk on time | Heal to one priority | Excused late notices | Violations |
|---|---|---|---|---|---|---|
| A | 3e9aad7 | 7,260 of 12,001 | 13 of 13 | 8 ms | 21 | 1 of P2: `at_risk` 3.0 ms late |
| B | 3e9aad7 | 3,685 of 7,612 | 6 of 8 | 0 | 3 | 1 of P2: admitted and demoted |
| A | 8258b6b | 7,132 of 12,001 | 13 of 13 | 125 ms | 8 | 2 of P2: `at_risk` 3.5 and 5.3 ms late |
| B | 8258b6b | 3,677 of 7,612 | 6 of 8 | 0 | 0 | 0 |

A heal is declared when the command that makes it returns, so convergence can be understated by about
0.2 s for partitions and 0.5 s for the paused daemon.

### Late `at_risk` (open)

All three were for timeouts of 23 to 47 ms, without a fault in progress. The guard's floor rose from
0.5 to 3 ms between the two runs (677c0cc), which was not enough. The last two were on one VM within
0.2 s. Its job recorded no event for 6 and 11 ms across the deadlines, and the kernel counted only
2.7 ms and nothing as run-queue wait. A descheduled vCPU fits, but steal time was not recorded, so
they stay violations. Two timer threads on different CPUs might help; that was not tried.

### Admitted and demoted (a bug in the harness, fixed)

The replacement's replay had lost its specs, so it created a second spec for a 70 s shuffle that its
predecessor had opened. Those are two coflows with one index: the first was admitted and then had an
unknown outcome, and the second was demoted. A replay that joins late without a history now opens only
later coflows (40d23fc). The checker is unchanged.

### A sender returns to the normal priority (open)

`priority_changes_max` is 2 under schedule A. In the two cases examined, the coflow had missed, the
sender had failed its flows, and a later `Send` of the same coflow stamped the normal priority for 2
to 3 ms, until the answer came. That is within P3.

## Scale

`search` generated for 10 Gbit/s; 8 daemons per machine at 1,000 Mbit/s, 1 MiB port buffer.

| Machines | Coflows/s | Commit | On time | Demoted | Violations | Notes |
|---|---|---|---|---|---|---|
| 16 | 390, 10 s | 3e9aad7 | 97.9% | 1.3% | 0 | 371 us of daemon CPU per flow |
| 250 | 1,000 | 13e1a70 | no run | | | the history's header could not be read back; already fixed on main |
| 250 | 1,000 | 13e1a70 | no run | | | the replays were started after the last arrival |
| 250 | 1,000, 10 s | 13e1a70 | 17.2% | 96% | 377 of P3, up to 1,478 ms | p99 send lag 93 ms; the median machine 29% busy |
| 250 | 1,000, 10 s | 3c93bbb and option 1 below | no result | | | stopped 24 s after the last arrival, with the tunnels congested |
| 250 | 300, 20 s | 3c93bbb | 75.8% | 97% | 8 of P3, up to 268 ms | starts spread over 10 s |
| 250 | 300, 20 s | 3c93bbb | 48.4% | 97% | 250 of P3, up to 2,901 ms | also a 20 GB shuffle and 3 power losses; 221 MB peak memory |

3,000 coflows/s and runs of 60 s were not tried. In the last run the queries were 0% to 20% on time
from the shuffle's start at 8 s until 15 s, and the failed machines were back by 12 s. The shuffle's
receivers are the busiest aggregators, and the tunnels are not known to give DSCP any priority. The
shuffle and the faults were not run apart.

The bare UDP fan-in (`peer_fan_in`, every machine both an aggregator and a sender, 3 s) finished every
round within 300 ms, even at 3,000 rounds/s. But a fan-in from 250 machines takes 27 ms at the lowest
rate, ten times the idle round trip. So the machines rule out 99.9%, and coflow lost far more than
they force.

### Greetings inflated the RTT estimate (fixed)

Each new daemon greets every peer, which was 90,000 to 190,000 datagrams per machine. The answers
queued, and each was an RTT sample. Four daemons reported 0.9 to 3.0 s before the first arrival. Later
samples come only from grants, and most hosts issue few. The lead's notice guard includes the base
RTT, so it demoted nearly every coflow at once. The cap of the retry backoff is at least four base
RTTs, which probably explains the breaches of P3; that was not shown separately.

1. Feed the minimum of the greetings' samples. It picked a daemon on the same machine (0.14 to 0.54
   ms), and the run at 1,000 coflows/s did not drain. The guess is that timeouts far below the real
   round trip caused a retransmission collapse. Reverted. That risk is open for option 2 as well.
2. Discard greeting samples above 10 ms, or twice `initial_rtt` if that is more (kept, 8258b6b).
   `RecoveryTest.DelayedGreetingsDoNotDemoteLaterCoflows` reproduces an estimate of 3.0 s without it.

Option 2's runs on 250 machines are in the next section. On 16 machines with 512 daemons, which gives a machine as many
greetings, 572 coflows in 8 s, alternately (in three runs a replay started late):

| | Demoted | On time (%) | Busiest machine's CPU (%) | Control datagrams per flow | Violations |
|---|---|---|---|---|---|
| Without | 437, 542, 524 | 96.9, 88.1, 96.0 | 34, 73, 44 | 2.8, 3.0, 2.9 | 0 |
| With | 26, 27, 10 | 88.8, 88.3, 97.7 | 67, 70, 47 | 2.2, 2.3, 2.1 | 0 |

It removes the false demotions. It shows no gain in the on-time share, which follows the CPU load.

### Collapse on 250 machines with 4 vCPUs (open)

Commit 1b14227, which has option 2. The configuration and seed are as above, with starts spread over
10 s, but the VMs have half the vCPUs. Only the harness's checker was used.

| 300 coflows/s | 8 vCPUs, 3c93bbb, 20 s | 4 vCPUs, 1b14227, 15 s |
|---|---|---|
| On time | 75.8% | 3.7% (166 of 4,473; 242 not opened) |
| Demoted | 97% | 85%, of which 1 coflow was on time |
| Violations | 8 of P3, up to 268 ms | 1,850 of P3, up to 35.4 s; 1 of P2, 9.5 ms late; 2 of `progress` |
| Control datagrams per flow | 4.6 | 23.1 |
| Send lag, p99 and maximum | 29 ms, 0.6 s | 1.9 s, 37.7 s |
| CPU of the median and the busiest machine | 14%, 63% | 35%, 95% |

No fault was injected, but the harness recorded one, probably a replay that started late. Nothing was
on time in about the first 7 s, and the run took 58 s. The control traffic fits the retransmission
collapse suspected under option 1. So does CPU saturation of a few machines, and the two changes were
not run apart. The next run should be this commit with 8 vCPUs. 1,000 coflows/s was not tried.

The promise run that followed (25 s of arrivals) gave no result: no replay had finished at 80 s, and
none had written a record when the machines were released about 15 s later. So violations, convergence
and the share of uninvolved coflows are unmeasured. Its faults also came about 17 s later than intended,
mostly after the last arrival: power losses at 22, 26 and 32 s, a pause from 29 to 31 s, and a partition
of 2 machines from 34 to 39 s. The tunnels to three machines were reported unresponsive at times. It
was not repeated.

## Shuffles

One daemon per machine at 2,000 Mbit/s.

| Shape | Commit | Port buffer | Admitted | Complete | Per receiver | Peak memory |
|---|---|---|---|---|---|---|
| 8 x 8 flows of 200 MB | 3e9aad7 | 1 MiB | 6.7 s | 25.3 s | 63 MB/s | 48 MB |
| 100 x 100 flows of 8 MB | 13e1a70 | 4 MiB | 3.7 s | 9.9 s | 81 MB/s | 57 MB |

Just before the second run, the same shuffle over bare TCP without a disk gave the receivers 111 to 177
MB/s, and their disks wrote 158 to 286 MB/s. In both runs admission took about 4.4 s per GB of a
sender's files, which suggests that checksumming the sources delays the flows. That guess was wrong; see
[shuffle-grants.md](shuffle-grants.md). The runs predate c2c6806. A run of 8 x 8 flows of 100 MB was void: half of its replays never started.

## With the retransmission limiter

[overload.md](overload.md) has the fix of the collapse. rialto-flat, seed 41, 2,000 daemons, one run each.

| Machines | Commit | `link_mbps` | Coflows/s | On time | Control datagrams per flow | Violations |
|---|---|---|---|---|---|---|
| 60, 8 vCPUs | 6747f47, with shared syncs and frame counters | 1,000 | 300 | 90.4% | 2.2 | 0 |
| | | 1,000 | 1,000 | 7.0% | 3.0 | 88 of P3, 1 of P2 |
| | | 10,000 | 300 | 94.9% | 2.2 | 0 |
| | | 10,000 | 1,000 | 1.2% | 4.0 | 60 of P3, 2 of `progress` |
| 250, 4 vCPUs | 8956fdc | 10,000 | 300 | 84.3% (3.7% before) | 2.3 (23.1 before) | 1 of P2 |
| | | 10,000 | 1,000 | 59.7% | 2.3 | 0 |
| | | 10,000 | 3,000 | 0 | 5.3 | 3,605 of P3, 10 of P2, 2 of `progress` |

The earlier 3.7% was with the built-in `search` workload at 1,000 Mbit/s. On 60 machines at 1,000/s the
tunnel's process used 55% to 84% of a core, and steal reached 40% on one VM. A coflow has senders on
nearly every machine, so the slowest decides: most misses lacked fewer than 64 flows. More machines
carry more, and fewer machines give lower latency.

In the saturated runs, Sends were submitted seconds after their coflow had missed. Each then stamps the
normal priority until an answer comes, for up to its own timeout, which probably explains most of the
P3 violations. A sender could bound the lead's clock from Pings and `time_left`, and send no bytes for a
coflow that has certainly expired. That was not built.

Holding a fast link's acknowledgements twice as long, to share the outcome's datagram, saved only 0.08
datagrams a flow (simulator, 3 and 8 ms round trips), and was dropped.

### The tail of a shuffle

| Shape | Commit | Half received | Complete |
|---|---|---|---|
| 100 x 100 x 8 MB | 8956fdc | 4.4 s | 14.7 s |
| 8 x 8 x 100 MB, two runs | bc9cdc1 | 3.0, 2.8 s | 16.2, 27.5 s |
| The same | 6abf5bc | 2.5 s | 7.8 s |
| 16 x 16 x 312 MB | bc9cdc1 | 13.1 s | 59.2 s |
| The same | aeb799f | 14.0 s | 33.4 s |

I had blamed checksums for the late admission. But admission comes when half has arrived, so the time
went into the *second* half. The next guess was the disk; its counters showed nearly all bytes written
by 6 s, and then silence. Metrics taken during the silence showed every receiver short of one flow, all
from one sender, which had lost megabytes. Each loss timeout, about 400 ms there, requested one grant's
worth again. Now one timeout requests every gap. Neither the simulator nor one machine had shown it,
because neither loses a window.

The loss itself remains. The smoothed RTT rose from 3 ms to between 30 and 90 ms during these runs, because a bulk
flow's samples include its own queue, and the window grows with the estimate. The likely cure is a
windowed minimum for the base RTT, or a delay-based window for bulk.

## 250 machines with 8 vCPUs

Commit 3838323, one cluster, every run in order. `docs/performance-machines.md` has them by deadline, and
[control-traffic.md](control-traffic.md#fast-links) the smaller runs before them. Only the harness's checker was used.

| Run | On time | Datagrams a flow | Steal of the worst VM (cores) | Violations |
|---|---|---|---|---|
| Bare fan-in, 3,000/s, equal rates | p50 33 ms, p99 76 ms | 2 | | |
| 3,000/s, 60 s | 0.3% | 4.0 | 2.6 | 224 of P3, 94,054 of P4 with a drain timeout of 15 s, `progress` |
| Bare fan-in, 3,000/s, the trace's rates | p50 36 ms, p99 118 ms | 2 | | |
| The same at 5,700/s | 63% within 300 ms | 2 | | |
| 1,000/s, 24 s, delayed reads | 15.3% | 3.7 | 5.3 | 4 of P3 |
| 300/s, 12 s | 89.7% | 3.2 | 4.4 | 0 |
| 2,000/s, 10 s | 13.9% | 3.6 | 5.4 | 1 of P3 |
| Without the two worst VMs: 1,000/s, 20 s, delayed reads | 85.2% | 3.9 | 2.4 | 0 |
| 2,000/s, 10 s | 42.3% | 3.4 | 2.4 | 0 |
| 1,000/s, 24 s, a 20 GB shuffle, 3 power losses | 62.2% | 4.6 | 3.0 | 2 of P3, `progress` |

I expected twice the vCPUs to carry 3,000/s, since 56 such machines carry the same load each. The median machine
used 2.8 of its 8. But the tunnel is one process, which took 0.6 of a core there, and 0.9 or more on seven machines:
the three with the busiest aggregators, and four slow ones. A coflow has a sender on any given machine with a
probability of two thirds, so a few saturated tunnels fail nearly all. Misses then cost more datagrams than
successes, and it did not recover. More CPUs cannot help; fewer datagrams can, and the floor with a reliable
result is 3 a flow with the request.

The 290,000 coflows of these runs had no violation of P1 or P2, and 358 late notices that a measured stall
excused; 0.2.0 had 11 violations of P2 in about 35,000. At
3,000/s it had 3,605 violations of P3 in 6 s, against 224 in 60 s now.

After the power losses, 5% were on time until the arrivals ended, 2 s after the last restart. That greetings saturated
those three tunnels is a guess. Backing the rounds of greetings off while earlier ones are unanswered was not tried.
