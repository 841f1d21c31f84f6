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

## What limits crossed

A second study, at commit 3a9a690 and just before it, logged every datagram of the busiest host during 4 s of seed 211. The simulator had 85.3% on time and the fluid model 91.4%.

| Time of the busiest ingress port, ms | Simulator | Fluid |
|---|---|---|
| Coflows that completed, at the fluid model's cost for each byte | 3,151 | 3,914 |
| Their further headers and datagrams | 152 | |
| Offers of shuffles that missed | 201 | |
| Other payload of those | 169 | Not measured |
| Control, of which 152 ms are the Reports of fan-outs | 241 | |

So overhead takes a fifth of that port, and control takes a fifth of the same host's egress. The fluid model loses 0.2 points for each percent of its links' rate, which
explains 4 of the 6 points. The simulator completes 31 fewer shuffles than the model, 19 fewer fan-outs and 4 fewer fan-ins.

| Design, on 8 s of seeds 211 and 212 | On time, % | Note |
|---|---|---|
| The product | 85.4, 86.5 | The fluid model has 91.0 and 91.8 |
| `--recomputable`, seed 211 | 86.7 | Against 85.6 on that build |
| Receipts and other lazy frames wait up to 100 ms for an idle egress port | 85.4, 86.4 | Not kept |
| No window for demoted queries | 85.5, 86.6 | |
| The plan ignores the overhead | 84.1, 85.9 | |
| Control datagrams take no port time at all | 89.1, 89.1 | Not a design, but a bound |

**Even without any control traffic, the transport stays 2.3 points below the fluid model, and the target allows 1.8.** So I tried to beat the model's policy instead. Each port reserved time for the
smaller coflows that will probably arrive before a job's deadline, going by the last second's arrivals. Fluid model with links at 88% of their rate for crossed, 98% for fanin and 95% for dense:

| Policy | crossed, seeds 211 to 213 | fanin, seeds 2 and 3 | dense, seed 2 |
|---|---|---|---|
| Moore-Hodgson | 88.7, 89.1, 89.5 | 94.9, 94.8 | 73.5 |
| Demote a job that would not fit with those arrivals | 87.7, 88.7, 87.9 | 94.2, 94.1 | 70.3 |
| The same for arrivals of under half its size | 88.0, 89.1, 88.7 | 94.3, 94.3 | 71.1 |
| Only serve such a job last | 88.7, 89.1, 89.3 | 94.8, 94.7 | 73.8 |

I expected foresight to save the work that victims waste, but a victim can be evicted when its rivals really arrive, at little cost. What is left needs another protocol for stored shuffles:
a receiver that requests its flows, as a gather's lead does, would pay nothing for a coflow that it rejects, and no separate Offer for one that it keeps. That was not built.

## Admission

On dense, the coflows that miss after their admission are probably those that barely fit at the last moment for a decision. Means of 1.2 s of seeds 211 and 212:

| Rule | On time, % | Admitted that missed, % |
|---|---|---|
| **The product** | 73.8 | 1.7 |
| Early admission at a tenth of the work instead of half | 73.6 | 1.4 |
| A last-moment admission needs room for 1.3 times the work | 72.9 | 1.0 |
| For twice the work | 72.1 | 0.5 |

A margin demotes more coflows that would have completed than it saves from a miss, so it was not kept. Early admission at a fifth of the work gained 0.1 points on hot-senders over 18 seeds and nothing on fanin,
which is within the noise.
