# The search workload through daemons on 250 machines

## The first question

The runs on 2,000 hosts so far had embedded nodes, uniform gathers and no failure. One machine holds about 400 hosts with the brief's fan-out, and they share one disk,
so it cannot show how a stored coflow fares when it needs 250 of 2,000 disks and noisy machines, nor a shuffle of 80 GB.
What limits gathers and stored coflows of `search` through `coflowd`: the CPU time of the extra hop, the stored coflows' syncs and witnesses, the skew, or the shedding? Does the shuffle complete beside them?

Commit f9878f1d, 250 VMs of 4 vCPUs with 8 daemons each, and three replicas. The median VM lost 0.15 vCPUs and the worst 2.5. One run each, of 7 to 12 counted seconds.

| Workload | Gathers on time, % | Shed | Stored coflows from 100 ms on time, % | Shed |
|---|---|---|---|---|
| Bare UDP, three replicas; one replica | 98.3; 84.5 | | 97.2 with one replica | |
| `uniform` | 96.7 | 0 | | |
| `search` | 84.0 | 8.6 | 11.1 | 59 |
| `search --recomputable` | 86.3 | 5.9 | 11.0 | 62 |

I had expected the disks to limit the stored coflows, but without syncs they did no better. **My cluster file was at fault too.** It put consecutive ids on one machine,
and the workload's busiest leads are the lowest ids. That machine led 5% of all coflows, and its CPUs saturated. `cluster generate` spreads consecutive ids.
The mistake was a good test, though: one saturated machine made every other lead shed 6% of its gathers, each of which had two other replicas, and most stored coflows, for no gain.

The shuffle of 80 GB completed, with every byte verified, although five machines lost power for 100 s and five were paused for 29 s. Gathers of live leads did not change visibly during those faults.
There were 10 late notices and one priority split of 220 ms; the six notices that the report names were on the saturated machine.

## The second question

Hosts now judge their own overload, and the job and the daemon share memory. The simulator's noisy machines no longer shed needlessly. Do real ones, with one replica and with stored coflows,
what delays the gathers that are still late, and does the goodput hold at two and five times the rate?

Commit 54bf39f4 on a much noisier cluster: the median VM lost 0.5 vCPUs, and the worst 2.8. Runs of 6 counted seconds, in this order within each row.

| Traffic | Bare UDP, % on time | coflow |
|---|---|---|
| Embedded, one replica, 1,250 a second | 58.7, 68.9 | 13.8 with none shed; 21.8 to 31.6 in three variants |
| Embedded, three replicas, 3,000 a second | 72.3 | 81.5 |
| Twice that rate | 23.3 | 80.3 |
| Five times | | 21.4, which is 3,200 a second against 2,450 at the normal rate |
| `search` through daemons: gathers | 72.3 | 47.3, with 39 shed |
| Its stored coflows from 100 ms | 42.2 | 1.0, with none shed |

So shedding had hidden a second loss with one replica. The machines that most misses waited for ran for only 0.7 vCPUs, and waited for their hypervisor for 2.5 to 2.8.
Their limit is therefore the number of wake-ups, and not the work. And stored coflows, which have no replicas, now overloaded those machines, while the gathers were shed.

The checker reported 440 priority splits. Four machines had synchronized their run time with an error of 240 ms, because all their 16 probes had waited in the socket of a machine that started late.
Without those four records there is no split. Probes now count only after the first response. One report of a wrong DSCP, in the first 100 ms, probably has the same cause.

## The third question

A reply's grant now outlasts most stalls, and a gather is shed only if all replicas of a shard are overloaded. Does one replica now come close to bare UDP, do priorities still converge within 200 ms,
and what do the shuffle and its faults cost the queries when no machine is saturated by the layout?

The figures are [at the end](#the-sixth-question). This cluster was quiet, so they do not show that the longer grant has closed the gap on a noisy one.

- **The first runs of `search` were spoiled.** One VM's tunnel had saturated, so that its sends were up to 50 s late, and a second followed at five times the rate. The tunnels stayed saturated while their daemons ran.
  Whether our traffic to a nearly silent machine keeps it so is not known. A new cluster accepts no stored coflow until every host has responded, so the first shuffle never started. I replaced both VMs and ran again.
- **Stored coflows cost the gathers about 8 points,** if the first run's `uniform` is a guide. They are a tenth of the coflows, and raise the median machine from 1.5 to 2.2 busy CPUs.
- **At five times the rate no stored coflow was shed, and three quarters of the gathers were.** That is the wrong victim again. Embedded nodes with only gathers had kept their goodput.
- **The start of the shuffle costs half of the gathers for 4 s.** That is undiagnosed; its 160,000 Offers and the senders' copies all start at once.
- **Both priority splits were replies of gathers that had completed 200 ms earlier.** The grant of 180 ms leaves 20 ms for a stall between its check and the send, and for the clocks' error of up to 9 ms each.
- The checker counted unfinished requests in the spoiled runs, and four in the upgrade. The steps wait only 3 s for those, where the default is 60 s, so that count proves nothing.

## The fourth question

On one machine, a restarted daemon's port refuses datagrams at once, and a round trip takes microseconds. Does a rolling upgrade from 0.6.0 fail queries on 16 separate machines?

No gather failed beyond the background rate. Stored coflows were refused for the first 40 s, which had begun just before the first restart. The run needed a control without restarts, and had none.

## The fifth question

Queries now overtake a shuffle's Sends in the job's socket, receivers no longer delay their syncs, and an overload of gathers sheds stored coflows too. One machine shows each gain, but has no tunnel whose queue eight hosts share.
Does the goodput now hold at two and five times the rate on 2,000 hosts, and what does the start of the shuffle cost?

At commit fa81eec4, on a quiet cluster, 2,350, 3,330 and 3,390 gathers a second were on time at one, two and five times the rate. The shuffle took 23 s without faults, and cost the gathers under a point.
Stored coflows from 100 ms had 38% on time, and 77% with `--recomputable`, so on this build the syncs and witnesses do matter. Two runs had one [late demotion](bugs/bug-1564-demotion-delivered-after-deadline.md) each.

## The sixth question

What are the figures of the release, beside 0.6.0 and bare UDP? The thresholds have changed since, the overload has run for only 10 s, and the new shuffle has not met a fault.
On 16 machines, does a rolling upgrade refuse more stored coflows than a rolling restart of 0.6.0 does?

The [performance page](../docs/performance-machines.md) has the figures. This cluster was noisy, where the previous one was quiet, so they are not a comparison of the two builds.

- **The goodput held** for 17 s at five times the rate, without the drift that the shorter run had suggested.
- **The longer grant has not closed the gap with one replica** on noisy machines. It is 12 to 46 points, against under 5 on quiet ones.
- **Our own traffic keeps a slow machine swamped.** That answers what the third question left open; see [K1590](bugs/bug-1590-stored-coflows-swamp-slow-machine.md). I had replaced such machines then, and left this one in.
- `search` had one more late demotion after the fix of K1564. A stall between the clock's read and the callback would explain it, but that is unproven.
- Hosts' data was on the VMs' own disks, except in the shuffle, which needed the slower device that loses unsynced writes.

On quiet machines, commit 6d9d10a0 had 96.5% to 97.3% on time with three replicas, against bare UDP's 95.3% to 97.5%. With one it had 90.6% to 93.1%, against 94.1% to 96.8%.
Its `search` had 89% and 93% of the gathers on time, 43% at twice the rate and 0.8% at five times.

## The seventh question

The control traffic is now bounded, and earlier runs of `search` probably included a new cluster's search for witnesses. If the load starts only when every host has its witnesses, in which phase is the time of a gather spent,
what is its last shard waiting for, and which evidence gets feasible gathers shed? One machine has neither a tunnel that eight hosts share, nor a hypervisor that delays a quarter of the machines,
and only on 2,000 hosts does a gather meet a small part of the slow ones.

The last shard of a gather is usually a hedge. Do earlier or double hedges, or a lower threshold for outliers, shorten the tail on machines, and which changes to the stored coflows shorten their bursts?
A machine's load is the same with 800 hosts on 100 VMs, where a gather still meets only a part of the machines, so the variants run there.

The answers are [the table](where-the-time-goes.md#search-before-the-work-on-its-speed), [the variants](last-shards-on-machines.md) and [the causes of the shedding](needless-shedding.md).

## The eighth question

Stored coflows now send half as many packets, one slow lead no longer starts the shedding of all, and the build is profile-guided. Each was measured on at most 800 hosts, mostly in single runs.
What do they gain together on 2,000, in three runs in turn with 0.7.0 and bare UDP, and where does the time go now? Retries of bulk now back off for up to 16 s in a fleet of that size, which no smaller one shows. Does the shuffle of 80 GB still complete?

The [performance page](../docs/performance-machines.md#search-through-the-daemons) has the figures. The gathers gained 0.4 to 3.4 points, which is far less than the 17 on the noisy cluster of 800 hosts, probably because this cluster was quiet.
The shuffle completed in 50 s without faults. It has not met a fault with the new backoff.

A first summary lacked the records of five machines, and had 5 to 11 reports of `P3/wrong-dscp` in every run of both builds. With those records there were none, which confirms that an incomplete set of records causes such reports.
