# The gap to the fluid model on crossed, dense and facebook

**Problem.** These traces are 3 to 5 points below the fluid model. [Where the port time goes](port-time.md) attributes
two thirds of crossed's gap to control datagrams, and about a point of dense's to syncs. This entry records a search of
the ports' own parameters for the rest. It found nothing to keep.

Simulator, commit fc65ee4, percent on time; crossed runs for 15 s and facebook for 0.8 s. Runs that exceeded their time limit are
left out, so dense and facebook have few.

| Change, by itself | crossed, seeds 211, 212, 213 | dense, seeds 212, 213 | facebook, seed 213 |
|---|---|---|---|
| None | 86.0, 86.7, 86.8 | 72.3, 74.2 | 87.1 |
| Plan a coflow that has hardly started with 90% of the port | 85.9, 86.1, 86.2 | 72.4, 74.2 | 87.6 |
| The same with 80% | 85.0, 85.5, 85.5 | 70.8, 71.4 | |
| A flow of one datagram never waits for a grant | 81.9, 82.3, 83.0 | -, 74.2 | |
| Three times the unscheduled allowance | 84.6, 85.6, 85.8 | -, 74.1 | |
| A width exponent of 0.8, and an admission slack of 6 | 85.9, 86.5, 86.7 | -, 73.5 | 86.6 |
| The window is shared by 16 flows instead of 8 | 85.9, 86.5, 86.7 | 73.1, 73.9 | |
| A window of 85% of the port buffer instead of 60% | 85.9, 86.5, 86.8 | 72.1, 73.1 | 87.2 |

The first figure for crossed is from the run without `PortMeter`, which equalled the default on the other seeds.

I expected fewer grants to help crossed, since control is its largest loss. Sending small flows without a grant cost 4
points instead: a shuffle of 700 such flows then takes its port time whether or not the plan keeps it. Planning new
coflows with 90% of the port halves the admitted coflows that miss on dense (36 and 24, against 20 and 11), but costs
crossed half a point.

What remains to try is in the status protocol: one report for each receiver of a fan-out reaches the lead's ingress port, which is
crossed's bottleneck, and those reports could be merged on their way.
