# The performance campaign

**Problem.** Each control loop of 0.4.0 was tuned on a workload that was written to show its gain, and no workload gave
a shard a limited number of workers. So nothing showed that three replicas lowered 97% on time to 70% once shards
compute. The fault campaign had found bugs that no written scenario had, so the same method was applied to performance.
Every figure here is from the simulator.

## Workers in the simulated job

The job stands in for the client library, and the node keeps the queue. With the node of 0.4.0, four workers and the
`compute` trace, 59.4% were on time, against 58.7% in an earlier, independent patch of the simulator.

The baselines needed a FIFO queue and a deadline queue. A switch in the node would have put code that only loses into the
product. Instead the job states an unlimited concurrency and orders the calls itself. With shedding off, on `compute` at
load 1.3 and 96 hosts, FIFO had 54.5% and deadline order 11.0%; a model without any transport has 51.9% and 5.2% on 448 hosts.
The node still hedges and moves calls for these baselines, so with replicas they are not a plain RPC system.

To run without the senders' proposals, the simulated host removes those frames from its datagrams. Dropping the whole
datagram would also have lost the replies and requests that share it. On the same workload that gave 80.2% against 90.1%.

## What a seed draws

| Choice | Why |
|---|---|
| The same generator as the built-in workloads | One place for skew, bursts and sizes. An unused feature draws no random number, so the older workloads are unchanged. |
| The rate comes from a sample of 500 gathers | The load of the drawn bottleneck is then known, whatever the widths and the cost distribution. It ignores skew among workers and slow hosts, so those can be overloaded at a load below 1. |
| At least 2,500 gathers and ten of the longest timeout | At 80% on time, one run's standard error is then 0.8 points if gathers are independent. The runs of a seed share their trace, so their difference is less noisy than that, but bursts make it more so. See [the noise](#the-noise-of-a-comparison). |
| Links of 50 to 200 Mbps when a link is the bottleneck | A run costs CPU time for each datagram, and 10 Gbps would need a hundred times as many to queue for as long. |
| An alternative that equals the defaults is not run | Seeds with one replica would otherwise count as ties with `one-replica`, and inflate the share within 0.5 points. |
| The weighted share is compared | With weights, the unweighted share penalizes the intended choice. |

## What went wrong

- **The first version did not finish 40 seeds in ten minutes.** Narrow gathers are cheap in datagrams, so a budget of
  datagrams gave up to 50,000 gathers, at 17,000 a second from a single caller. Starting a gather visited every running one, and
  the run that was still going was in that loop. A caller now has at most about 200 running gathers unless a link is the bottleneck, so the
  campaign does not cover a lead with thousands. Seeds 1 to 48 then took 0.7 to 25 CPU-seconds for all their runs, with a median of 5.
- **A collapsing baseline was reported as a violation**, because the checker requires 2% of the coflows to complete.
  That check is now off for runs without shedding or with the job's own queue. Every other check applies to them.
- **Nested gathers crashed the checker**, which indexed its records by their ids. They now have no record. Their bytes
  are verified, and a mismatch fails the parent's call as wrong bytes, but their notices and priorities are not checked.

## Limited workers in the fault campaign

Scripted gathers now share up to three registrations of 1 to 3 workers on each host. In 23 of the first 400 seeds, the
gather that must complete 1.5 s after the last heal then missed. The logs that were read showed gathers with
timeouts of several seconds still running then, and their handlers cannot be preempted, so no scheduler could have passed. That gather
now calls a service with unlimited workers, as it did before. A second one calls the shared workers after every earlier deadline, which
would show a worker that is never freed. Seeds 1 to 600 then had no violation.

## Jitter and stolen CPU time

The first campaign drew a jitter of at most 1 ms, and so missed a [collapse on VMs](worker-scheduling.md#the-collapse-on-separate-machines). Now 15% of the seeds draw 1 to 5 ms, and 15% draw stolen time. Those numbers are
drawn last, so the other seeds are unchanged. The share within 0.5 points of round robin fell from 90% to 86%, and the new seeds showed three faults: jitter taken for a queue, slow hosts taken for dead ones, and
admissions without time for the last grant. See [replica choice](replica-choice.md#the-second-campaign).

## The noise of a comparison

`--alternatives random_stream=1` changes only the nodes' random numbers: the keys by which gathers are shed and sampled, and the order of requests. The trace, the slow hosts and the jitter stay. On seeds 9001 to 9500 the
defaults were within 0.5 points of *themselves* in 92.0% of the seeds, and 3 points below in three, all bound by a CPU. So a mechanism that changes nothing on average cannot reach 95% at this length of run; only one that
mostly gains can, as the plan does against FIFO. We kept the criterion and the length.

The noise does not explain everything. Round robin wins 8 of 286 seeds by 3 points, where chance would give about 2. On tuning seeds such losses came from the overload controller, which converged slowly when replicas
took the place of its hosts' thresholds: seed 6073 had 42.5% against 58.0%, and 43.2% in another stream. Seed 9216 is more likely chance, since another stream alone gains 15.9 of its 22.8 points.
