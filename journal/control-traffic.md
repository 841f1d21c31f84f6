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
