# Baseline schedulers

**Problem.** "Half the misses of D2-CAS and Varys" means nothing if a baseline is weak. Each one has
to run on the product's transport, through `Policy`, and still match its published form.

## Design

`Policy` plans one port at a time, and the product's only message between ports is a final
demotion. D2-CAS revokes its rejections, and Varys and DCoflow are central. All three therefore
share a `GlobalView`: sizes from the trace, progress from each port's plans, and decisions that
reach every port within 0.5 ms at no cost. Every departure from the papers favours the baseline:

- Varys and DCoflow know all sizes at the start; the product learns them at `Send`.
- Coflows that DCoflow or EDF rejects use leftover bandwidth, and DCoflow reconsiders them.
- D2-CAS takes the maximum over all senders, also those with no receiver in common. The periodic
  form puts all of a sender's coflows for one receiver in one datagram, spreads the hosts' ticks
  evenly, and never loses or delays a decision, even when the charged datagram is dropped.
- Varys has no 10% margin and no minimum deadline.

Replanning each busy port every 0.5 ms makes these three simulate 3 to 10 times slower.

## Figures

Percent on time, seed 1. To fit a busy machine, the traces are cut to the first 4 s of arrivals
(0.4 s for dense and facebook; mixed without its bulk shuffle): 225 to 860 coflows each. Simulator
at commit 4bfbb9b, with the Varys correction below. Each cell is the independent fluid model / the
policy on ideal ports (`baseline_fluid`, also a fluid model) / the simulator.

| Trace | fair | srpt | varys | d2cas | d2cas-periodic | edf-drop | dcoflow | coflow |
|---|---|---|---|---|---|---|---|---|
| fanin, load 0.5 | 90.2 / - / 88.4 | 93.8 / - / 92.9 | 92.4 / 96.9 / 95.6 | 97.3 / 97.3 / 96.4 | - / - / 81.8 | 98.2 / 98.2 / 96.9 | 97.8 / 97.8 / 96.9 | 98.2 / - / 97.3 |
| fanin | 75.2 / - / 73.3 | 83.5 / - / 80.5 | 86.4 / 91.5 / 86.9 | 91.5 / 91.5 / 87.5 | - / - / 50.8 | 94.9 / 94.9 / 91.5 | 95.1 / 95.1 / 90.9 | 95.3 / - / 91.7 |
| fanin, load 1.5 | 57.3 / - / 54.3 | 70.9 / - / 67.6 | 78.5 / 83.6 / 72.9 | 79.5 / 79.6 / 73.4 | - / - / 19.7 | 89.5 / 89.5 / 81.0 | 88.8 / 88.8 / 82.8 | 89.7 / - / 81.8 |
| mixed | 80.6 / - / 76.5 | 87.8 / - / 83.1 | 89.3 / 92.0 / 85.6 | 92.0 / 92.2 / 87.4 | - / - / 25.6 | 95.5 / 95.5 / 89.9 | 95.1 / 95.1 / 89.5 | 95.9 / - / 89.1 |
| crossed | 57.9 / - / 51.3 | 72.7 / - / 67.6 | 84.2 / 89.9 / 73.1 | 83.5 / 84.1 / 66.9 | - / - / 0.8 | 92.9 / 92.9 / 75.3 | 93.0 / 92.7 / 75.7 | 93.7 / - / 77.0 |
| dense | 6.4 / - / 4.6 | 47.4 / - / 32.7 | 50.6 / 60.7 / 51.7 | 76.6 / 75.1 / 54.3 | - / - / 46.8 | 76.9 / 78.3 / 53.5 | 75.1 / 78.6 / 50.3 | 78.9 / - / 64.2 |
| facebook | 13.6 / - / 18.8 | 49.6 / - / 48.6 | 82.0 / 89.7 / 83.7 | 90.8 / 90.5 / 77.4 | - / - / 59.2 | 93.3 / 93.0 / 83.0 | 92.3 / 92.2 / 84.4 | 94.2 / - / 83.5 |

On the whole traces, d2cas, edf-drop and dcoflow on ideal ports are within 0.3 points of the
independent model on the three fanin loads and mixed, within 0.9 on crossed and facebook, and
within 1.6 on dense.

## Differences above 3 points

- **Simulator below ideal ports.** The same policy code runs in both, so this is the transport, and
  the product loses about as much: 3.6 points on fanin, 7.9 at load 1.5, 16.7 on crossed. Large
  coflows carry the loss: on crossed, dcoflow finishes 59 of the 183 in the two largest size classes.
  On dense the baselines that order by deadline lose 21 to 28 points and the product 15. The cause
  was not isolated, so a margin over them on dense is not evidence of a better order.
- **Varys on ideal ports, 3 to 10 points above the independent model.** That model holds a coflow's
  initial reservation until it ends. This one reserves only what the coflow still needs, as the
  corrected CoflowSim does, and serves admitted coflows by deadline because the transport has no
  per-flow rates. It stays, as the stronger of the two.
- **fair and srpt** are orders inside the transport and have no ideal-port form. They lose up to 7
  points, about as much as the product or less; srpt on dense loses 15, as the product
  does. The gain of fair on facebook (5 points) and of dcoflow on ideal ports on the short dense
  trace (3.5; 1.6 on the whole trace) were not investigated.
- **d2cas-periodic** has no fluid figure. It sends 12 to 16 control datagrams per flow on the query
  traces, against 2.3 to 3.3, and 3% to 29% of all datagrams are dropped. A flow of 2 KB that waits
  100 ms costs its receiver's port 10 announcements of 116 B: the negotiation storm.

## What failed

The first Varys reserved remaining work divided by time left, without a cap. That is right on ideal
ports. On the transport, an admitted coflow that runs late needs an unbounded rate just before its
deadline, and blocked every arrival on its ports. Capping the reservation at its initial value, by
itself (simulator): crossed 51.7 to 73.1, mixed 80.2 to 85.6, fanin at load 1.5 69.6 to 72.9. A
check on fanin alone (86.2 against a fluid 86.4) would have missed it.

## After the transport changes

The table above is from an early transport; docs/performance.md has the current comparison on whole
traces. There, d2cas and dcoflow are within 1.1 points of their fluid figures on fanin, at load 1.5 and
on mixed. On crossed they are 3.9 and 3.1 below, and the product 2.6, mostly from control traffic
([port-time.md](port-time.md)).

One change weakened a baseline by accident. The lead's last notice moved to 4% of the timeout, and it
demotes whatever is still pending. `edf-drop` never admitted anything, so it lost those coflows: 86.9%
fell to 85.6% on fanin at load 1.5, and 61.4% to 57.5% on dense. It now admits what it keeps before
the notice, which gives 87.0% and 65.2%.

A second change altered one in the other direction. Nearly empty ports stopped waking for their plan's
expiry, under every policy, so `d2cas-periodic` skipped most renegotiations: 78.8% on fanin with 4.0
control datagrams a flow. The policy now decides that, and it has 46.4% with 12.8.

## Baselines on gathers

The first plot of the on-time share against the load ran every policy on gathers. `srpt` and `fair` then had
53.3% and 52.8% at load 1 (simulator, built-in fanin, seed 21), far below the 76.5% and 67.3% that they had on
stored fan-ins, and suspiciously alike. The likely cause is that a held request has no size, so `srpt` has nothing to
sort by. Publishing that would have flattered coflow, so the plot gives each baseline the better of the two APIs. The
same holds for overloaded racks: `fair` misses 46.3% as gathers and 38.5% as stored coflows, against 15.0% and
34.2% for coflow.
