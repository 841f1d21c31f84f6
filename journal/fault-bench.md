# What `bench --faults random` found

All figures are from processes on one machine whose 32 CPUs were saturated by other work, unless
marked as the simulator's.

## Runs

Ten runs of the built-in workloads at load 0.5 (`mixed` on 24 hosts, twice; `fanin`, `mixed`,
`crossed`, `stragglers` and `light` on 16), with `--fault-interval 150ms`: 707 faults of 14 kinds.
None lost or corrupted data, gave conflicting statuses or crashed a daemon. The longest time from a
heal to one priority was 33 ms. Coflows that touched no failed host were 90% to 100% on time; there
was no run without faults to compare with. The first run's four violations led to changes in the
harness; see `harness.md`.

## `at_risk` after the deadline (P2, open)

`mixed`, 16 hosts, `--duration-s 15 --fault-duration 800ms --threads 4`:

| Seed | Late by | Run-queue wait | Observation |
|---|---|---|---|
| 3 | 0.35 ms | 0.29 ms | The client's timer, due at least 2.07 ms before the deadline, fired at least 2.4 ms late. |
| 13 | 6.7 ms | 2.2 ms | One replay thread and its callback thread were both silent for about 15 ms. Another callback thread resumed at the same time. |

Neither host had a fault at the time. The cause is not established: the kernel does not count a
descheduled virtual CPU, or a wait for a lock whose holder is descheduled, as run-queue wait. The
client's guard interval starts at 1% of the timeout, which is less than this machine's timer
lateness.

## Senders that start after a demotion learn it late (P3, open)

Simulator, the 512-host fan-in trace, no faults: one coflow was demoted 3 ms after its start. About
half of its senders sent their first offer 10 to 26 ms later, and stamped the demoted priority only
140 to 202 ms after that.

## Collapse when the daemons are starved of CPU (open)

512 daemons, the fan-in trace, no injected faults. At a load average of 90, five coflows had two
priorities for 220 to 342 ms; the replay itself lagged by up to 330 ms. At a load average of 240, with
a few cores for the whole benchmark, 56% of the datagrams were dropped, control datagrams rose to 10
per flow, and senders that had answered `outcome_unknown` after 6 s kept the normal priority until
46 s, 26 s after the last arrival.

Three later runs, also on a saturated machine, had 1.7%, 7.1% and 51.7% on time, with 51%, 63% and 3%
of the datagrams dropped, and 99 to 1,840 breaches of P3; one had 6 late notices. The guess, not
verified, is that retransmitted offers keep a receiver behind once it has fallen behind.

`promise-check-processes.md` continues these three.
