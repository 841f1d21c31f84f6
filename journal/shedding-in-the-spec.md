# Shedding stored coflows in their spec

**Problem.** At 10 times the capacity of a CPU, stored coflows kept 0% to 13% of it, while gathers kept most. The lead shed a coflow at
`Open`, when its senders had already started. So a shed coflow still cost a witnessed record, and each `Send` was read from the socket
with its bytes. A sender that knew the lead's threshold refused the `Send`, but only with a margin, and without telling the lead. If the
lead had admitted that coflow, it expired and lowered the threshold further.

## Options

| Option | Cost of a shed coflow | Can two observers disagree? |
|---|---|---|
| Shed at `Open`, and let senders guess (before) | A record, every `Send`, and the Offers of the senders that did not guess | No, but a wrong guess wastes the other senders' work |
| The same without the record | Every `Send`, and those Offers | No, but after a restart of the lead the status is unknown |
| Senders' libraries guess too | The Offers of those that did not guess | No, and wrong guesses would need a report to the lead |
| `Send` waits for the lead's admission | A round trip for every coflow, shed or not | No |
| **`CreateSpec` decides, and the verdict is part of the spec** | One `Open` | No: the status is a function of the spec |

Only the first and the last were built. The spec is the one thing that every participant has before it starts, and the job already carries
it to the senders. `is_shed` is part of the coflow's key, so a spec with the other value names another coflow. No node keeps any state for
a shed one, which is why it needs no witness, and why a dead lead does not make its status unknown. The senders' refusal, its margin and
the lead's threshold in their tables were deleted.

`CreateSpec` makes no round trip, so the node pushes `AdmissionLimits` to its clients: after each `Open`, and otherwise every 50 ms while it has
thresholds. The limits expire after 300 ms. A page of shared memory would spare those writes and their lag, but needs a descriptor in the
handshake and a second path for the simulator.

A shed coflow reports only `missed`. A node without state cannot tell a first `Open` from one that a restarted job repeats, and `demoted` after
`missed` would break P2.

## The gain by itself

Processes on one busy VM, with the controller of that time; goodput in percent of the capacity at 2 and 10 times, one run of 3 s each.

| Scenario | Shed at `Open` | Shed in `CreateSpec` |
|---|---|---|
| `disk` | 85, 81 | 86, 81 |
| `receiver-cpu` | 26, 12 | 57, 51 |
| `sender-cpu` | 69, 3 | 88, 42 |
| `every-cpu` | 3, 0 (an earlier run) | 51, 0 |

In the simulator, `crossed` with 120 us for each datagram went from 4 to 18 of 231 coflows on time. The fault campaign had no violation in
800 seeds.

I had expected this to meet the targets. It only exposed the controller: at 10 times, a lead admitted 280 to 330 coflows, which is 7 to 9
timeouts of work, before its first cut. [cpu-overload.md](cpu-overload.md) goes on from there.
