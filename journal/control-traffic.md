# Control traffic

**Problem.** A control datagram is about 130 bytes on the wire, and a flow on the 100 Mbps traces is
about 2 KB. On crossed, control took about a fifth of the busiest host's egress, which the fluid model
does not charge at all. Simulator, crossed seed 11 (fluid 93.5%), each row on top of the one before:

| Change | Control datagrams a flow | On time |
|---|---|---|
| Outcome and release sent together after at most 20 ms | 3.18 | 77.6 |
| That Receipt waits up to 80 ms for a datagram to share | 2.35 | 79.8 |
| Shorter queues ([grant-pacing.md](grant-pacing.md)) | 2.44 | 82.1 |
| Acknowledgements wait up to 40% of the timeout; a sole sender needs no grant below 32 KB | 1.93 | 84.0 |
| A sender finishes a flow's granted bytes first (with adaptive queues and the admission slack) | 1.67 | 83.4 |
| Pulls ([pulled-offers.md](pulled-offers.md)) | 1.79 | 86.2 |
| A waiting Read does not ask the lead; a release does not delay an acknowledgement | 1.48 | 87.7 |

The sharing delay is proportional to the port time of one datagram for each flow, so it is under
2 ms at 10 Gbps. It delays only the sender's result, never the waiting job.

Holding acknowledgements for long makes the sender slow to notice a lost Offer. So the receiver, which
has the flow list, solicits missing flows once the other Offers have stopped.

**Found only by counting frames by type at the busiest host:**
- A sender rotated among 250 receivers after each burst, so each flow's tail waited a whole round, and
  the receivers sent 59,000 requests for bytes that were never lost. After the fix: 2,800.
- Each receiver of a one-to-many coflow asked the lead for a list that was already on its way: one
  Report, one Expect and one Verdict more for each flow.

**Wrong guess.** I blamed several receivers sacrificing different coflows at once. The fluid model
with and without that effect gives 93.5% both times; see [demotion-and-admission.md](demotion-and-admission.md).

## Fast links

On VMs every datagram costs CPU time in the tunnel at each end, and a wake-up. The round trip is 3 ms, and
a fan-in takes 30 ms, so most acknowledgements left on their own after a sixteenth of the timeout.
Simulator, rialto-flat for 0.5 s, MTU 9000, 1 MiB port buffer, 3 ms round trip:

| Change, on top of the one before | Control datagrams a flow | Grants a flow | p50 (ms) |
|---|---|---|---|
| 0.2.0 | 1.60 | 0.26 | 9.2 |
| A coflow with 32 or more senders holds acknowledgements for 30% of the timeout | 1.47 | 0.26 | 9.2 |
| A fan-in may send one round trip of port time without grants | 1.47 | 0.26 | 9.2 |
| The simulator's daemons start with the true round trip, as real ones do after their greetings | 1.16 | 0.07 | 8.4 |

The third row showed nothing because senders issue no grants, and so never sample the round trip. The
first change makes a lost Offer cost up to 40% of the timeout instead of 12%, if the receiver does not
know its sender and so cannot solicit it. The 100 Mbps traces held acknowledgements that long already.
Over eight pairs of runs, crossed and dense moved by -0.7 to +0.9 points, with no trend.

Separate machines: 56 VMs with 8 vCPUs and 8 daemons each, rialto-flat scaled to 448 hosts and 672
coflows/s, 8 s, alternately. Steal time was 0.4 to 0.6 cores on the median VM and about 3 on the worst.

| Version | On time (%) | p50 (ms) | Datagrams a flow | Violations |
|---|---|---|---|---|
| 0.2.0 | 59.5, 87.1, 91.5 | 59, 43, 38 | 3.56, 3.39, 3.36 | 5 of P3; 0; 1 of P2 |
| 0.2.0 with a replay that does not acknowledge specs | 82.4 | 46 | 3.41 | 0 |
| That replay, these changes and [late-sends.md](late-sends.md) | 93.5, 93.1, 94.1 | 33, 34, 32 | 2.83, 2.85, 2.82 | 0; 1 of P2; 0 |
| Bare UDP fan-in, 250 x 4 KB at the same rate | | 26 | 2 | |

**Wrong guess.** I blamed the remaining 0.6 control datagrams on Solicits to senders that were merely
late, and made their delay adapt. With senders ready after a log-normal 4 ms, that changed nothing (1.62
both ways), so it was dropped. They are the acknowledgements and demotions of coflows whose timeout is
under three times their latency.
