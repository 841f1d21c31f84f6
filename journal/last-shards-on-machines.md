# What shortens the tail of `search` on machines

**Problem.** On 2,000 daemons, 90% of a typical gather's replies had arrived after 22 ms, and the last after 38; see [the table](where-the-time-goes.md).
In over half of the gathers the last shard had a hedge, which left after 25 ms and was answered after 34. For 58% of the late gathers, 90% of the replies had come in time.

**Decision.** The rules for hedges, relays and outliers stay as they are. Most variants gain for one lead, and lose that gain when all leads use them, because the machines are near their limit.
What gained was [fewer packets of the stored coflows](stored-flow-cost.md). [The patch](../lab/experiments/last-shard-variants.patch) has every variant below, and the trace.

## Method

Separate machines, `search` through `coflowd` with three replicas: 800 daemons on 100 VMs, of which 17% to 41% lost over one of their 4 vCPUs. A variant is switched while the daemons run.
*By lead* means that the eight hosts of a machine ran eight variants at once, and changed them every second, so each paid for the others' extra packets but not for its own.
*All leads* means that the whole cluster changed every 2 to 8 s. The latency is the mean for timeouts from 150 ms, capped at that. Each cell is one run.
A share has an error of about 0.5 points by lead, and 0.3 for all leads, without the drift of the machines' noise.

## Hedges

| By lead; two runs | On time, % | Latency, ms | Hedges a gather |
|---|---|---|---|
| Unchanged | 88.4, 80.0 | 55.5, 74.0 | 9, 10 |
| All of the last tenth are hedged at once | 87.1 | 54.9 | 15 |
| That, to both other replicas | 89.3 | 50.9 | 16 |
| That, also for replies that are arriving, and without declines | 89.7, 84.5 | 49.4, 65.5 | 16 |
| That, and a shard that starts on an outlier goes to all three at once | 85.6 in the second run | 60.1 | 28 |

| All leads | On time, % | Latency, ms |
|---|---|---|
| `search` with the 2% below: otherwise unchanged; with the fourth row | 86.0; 85.1 | 58.6; 59.8 |
| `uniform`: unchanged; with the fourth row and the 2% below | 91.6; 92.7 | 42.6; 39.1 |
| `search` with cheaper stored coflows: unchanged; a shard on an outlier is hedged at once, and a late host does not decline | 86.5; 86.8 | 56.1; 55.3 |

One earlier hedge gains nothing, since one of about ten hedges meets a busy machine too. Two at once do, but they send a request to a third replica before the first two have shown that it does not crash them.
That would end a [guarantee](../docs/workers.md#replicas) for about one point on `uniform`, and for nothing on `search`.

On a quiet cluster of 2,000 hosts with `uniform`, by lead, these all stayed within 0.4 points and 1.1 ms: hedges without their acknowledgement and Ping, hedges after 80% of the replies, a later second hedge, and immediate hedges for shards on outliers.

## Choosing better hosts

Machines that are no outliers still differ for minutes: from 2% to 20% of their replies came over 8 ms after the gather's median. Ideal relays would have brought the 90th percentile 3 ms earlier.

| All leads | On time, % | 90% have arrived; all, ms | Latency, ms |
|---|---|---|---|
| Unchanged; a host is an outlier from 2% of silent calls instead of 5% | 88.4; 90.8 | | 51.5; 45.6 |
| The same again, while the noise rose | 85.9; 86.0 | | 59.9; 58.6 |
| Unchanged, with cheaper stored coflows | 86.5 | 25.8; 48.2 | 56.1 |
| Each reply has its host's mean delay, and the best of six hosts is the relay | 86.5 | 22.4; 44.4 | 53.4 |
| That, and faster replicas get more turns | 86.7 | 21.1; 43.7 | 53.7 |

The lower threshold did not repeat its gain, and raised the share of outliers only from 25% to 28%. The scores make the typical gather 4 ms faster, but the slowest tenth no faster, since those gathers have a slow lead or a shard with three slow replicas.
They would need a new field in every reply and another control loop, for no measurable share on time.

## The kernel's scheduler

Three threads of the daemons wait for a vCPU on average. A daemon could change its own time slice or policy without privileges, so all machines tried these in turn:

| | Default | Slices of 0.3 ms for daemons and jobs | `SCHED_BATCH` for daemons | Slices of 20 ms for daemons | Slices of 0.1 ms for jobs, and `SCHED_BATCH` for the log |
|---|---|---|---|---|---|
| On time, % | 88.5 | 86.0 | 87.7 | 86.5 | 85.9 |

## The disks

I had also suspected the syncs: the log's threads take 0.15 vCPUs of a machine, for 860 flushes a second. On 2,000 hosts, the gathers had 91.7% on time with the data on disk, 90.8% with it in tmpfs, and 93.5% with `--recomputable`, which also has no witnesses.
`uniform` had 97.2%. So the stored coflows cost the gathers mainly through their packets, which come in bursts at one host and block its machine's tunnel.
