# Open problems

Missed targets and limits of the design; the README lists the [open bugs](../README.md#known-issues). An entry is deleted when it is solved.
Unless an entry names a later build, its figures were measured on 0.5.0 or earlier.

## Copies and reads

- **Stored fan-ins on 512 daemons that share one disk have 14% on time, where 0.4.0 has 89%,** because three quarters are shed. In tmpfs they have 90%;
  see [the figures](../docs/performance-one-machine.md#overloaded-fan-ins-on-shaped-links).
- Two synced copies cost 8 to 14 points on `mixed` and 2 to 6 on `crossed` when 32 daemons share one disk. In tmpfs `mixed` loses
  nothing, so the cause is that disk, which every sender syncs. One large flow and separate machines were not measured again.
- With syncs of 3 ms, waiting for the sender's sync loses up to 2 points to overlapping it. The wait does not adapt to the disk.
- A repair [misses its target](repair-share.md#the-repair-time-on-real-daemons) by 3 s when queries take 70% of every port, and by 3 s at 1 Gbps on
  a machine where the daemon's event loop is the limit. With 70 runnable threads on 24 CPUs, a repair of 35 MB took 5 to 8 s.
- A drain needs the receiver of each copy, so it waits for `host_loss_timeout` if one is down.

## Witnesses and the checker

- **The campaign has not reached 30,000 standard seeds and 5,000 of each other mix on one commit;** see [the counts](../docs/promise-checks.md). Seed 304093 of `many-disks` reports
  `P1/lost-data` at commit 3102ee38. Its log suggests a stale snapshot in the checker, which is unconfirmed.
- Seed 910621 of the [check with an operator](operator-check.md) had an undiagnosed priority split of 366 ms, on an overloaded machine. Catch-ups took up to 13 s there.
- A `Send` between two hosts that need `recover` ends with `outcome_unknown`, which names no remedy.
- A refused directory of 0.3.0 has been raised to format 6 by then, so only `coflow orphans export` reads it.
- Draining every host leaves all witness sets on the last two.
- The cost of the [read lease](read-lease.md) has not been measured with late reads.
- A host with a replaced disk waits for most of its 31 nearest listed hosts, even if its own quorum is up. That is [the price](directory-votes.md) of finding a recovered history.
- Two lives of one host under 0.5.0 or earlier are ordered by their epochs, which followed the wall clock.
- `recover`, and the discard of a table that no set names, visit the whole table in one iteration of the event loop.
- `src/core/replication` has grown from 4,300 lines to 4,750, of which 500 are `init` and `recover`.
- The simulated operator never lifts a quarantine, and no campaign has a single host.
- The [directory id](directory-id.md) is untested on NFS, ZFS, F2FS and FUSE.
- Flows of an absent receiver stay unreadable, although not lost, if losses leave fewer than two other hosts with a data
  directory. Listing the lost hosts in `removed_host_ids` ends that.
- A duplicate host id is reported only once the replaced daemon sends a datagram. If it has never had a fact and runs no job, it sends none, so no counter
  moves and `doctor` passes. The other hosts then see only a restart at a new address.
- The campaign does not upgrade hosts, because the simulator runs only the current release. `ReleasedDataDirectoryTest`
  covers lost and restored directories of earlier releases.

## Checks that are weaker than they should be

An independent, model-run review of the tests found these.

- The audit counts a busy loop as a stall.
- **`check_history.py` excuses too much after a `recover`.** `S9` allows a read without a status even of a flow that was released after the recovery. `data_loss` passes after a `recover` with no disk lost,
  and after disk losses on unrelated hosts. Any host that lost a disk can count as a flow's holder, and a flow that exists only as an orphan fails no run. Tighten these, and repeat the check with an operator.
- `HolderThatIsHeardFirstKeepsItsCopy` filters for 30 s, where 0.6.0 had 5 s and 60 s. `UndrainAfterTheLossOfTheOtherWitnessNeedsRecovery` accepts any error of its `Send`.
- `CliRemedyTest::StoreFlow` waits for `lagging_witnesses`, which does not show that the deferred witness has every fact.

## Leads that are not reproduced

These come from reading the code, and have no test yet.

- `recover` merges all replicas of history 0, even one from an earlier life under 0.5.0, whose watermark can then drop manifests. The flows' bytes become orphans.
- A power loss inside the first sync of `recover` resets the host's own watermark. A second `recover --assume-current` could then adopt an erased fact from a stale replica.
- A receiver knows only the recorded holder of a lost flow. If its cluster file omits a host that has a mirror, `Read` can fail with `data_loss` and succeed later.
- For a day after `recover`, a bulk coflow from just after it can be quarantined needlessly if its receiver restarts.
- After two daemons overlapped with one id, a successful coflow once logged lost flows at every restart. That has not recurred in 700 simulated schedules.
- `prune` once did not free the holding of a removed lead. It did in 240 simulated combinations; see [erasure-evidence.md](erasure-evidence.md).

## The independent check

- It last ran on 0.5.0, at commit 2040451, where seed 33 passed on 16 machines with power loss. It has not run on later commits, the first of which reverts that commit's change.
- It is written in Python, so it checks neither the notices of C and C++ jobs under default settings nor that no reply callback starts late.

## Workers and replicas

- **With 20 or 8 starved hosts among 400, `compare_probes.py` misses its targets** of 99.7% and 99.5%; see [admission.md](admission.md#real-processes). So does the simulator's fleet with one replica: 70% against 75%. Starved leads cause most of the misses.
  A flow there takes 10% to 30% more CPU time than in 0.6.0, which is undiagnosed.
- On 198 processes, a rack that is paused for 3 s left 97.7% on time in one run. In the simulator, a zone's fault that moves every 333 ms leaves 98% to 99%.
- Hosts have no rack labels, so three leads of one rack can share an outlier. A bad relay is avoided for all hosts. Nested tiers have a budget at each lead and a flag, but no shared counter.
- With one lead at 5 gathers a second, a hung zone with free workers costs 30% more handler runs, against under 10% in 0.6.0.
- The tuning headers have lost about a quarter of their constants, but the new classes have about 30 local ones.
- On 56 VMs, one of three runs of `compute` at load 1 with 3 replicas had 57% on time, against a target of 87%. It is undiagnosed.
  In it and one other, 17% and 5% of the admitted gathers missed, and up to 34% in overloads of `uniform`.
- The performance campaign [misses its target](../docs/performance.md#random-workloads): every alternative wins a few seeds by 3 points, and three of them win over 5% of the seeds by 0.5.
  [Chance alone](performance-campaign.md#the-noise-of-a-comparison) does that too, most of all under the overload controller. Seeds 9216, 9418, 9332, 9067, 9482 and 9400 are the worst, and were not diagnosed.
  Seeds 9067, 9359 and 9106 also lose 5 to 9 points to shedding off, with a CPU below its capacity.
- When bursts saturate a lead's CPU and its shards have one worker each, the plan loses up to 11 points to FIFO (seed 6122). The reply's allowance, proposals and cost updates each account for a part.
- In 16 of 500 seeds over 1% of the admitted gathers miss, mostly where bursts of large replies meet a slow link. Most of those that were traced had been admitted early, not at the guard.
- In 50 of 500 seeds over 2% of the gathers are at risk, mostly because their lead is short of CPU.
- With 1% of the calls stalled and a host killed, `simulate.py replicas` has a median of 99.2% over five seeds against a target of 99.5%.
- A nested gather's demotion reaches its root only if one client both serves the parent and starts it. Otherwise the root learns of it from the handler's error.
- The ablations deleted three rules of the workers and replicas, but no whole estimator: each of those gains somewhere. The gather layer still has more loops than in 0.4.0.
- Nested demotion is tested on real daemons, but its gain, and those of the later changes to hedges and failover, were measured only in the simulator.

## Overload

- **Six of the nine gather rows of [the matrix](../docs/performance-one-machine.md#overload) miss their targets,** and three are well below 0.6.0 (K1071). The stored rows have not been measured since 0.5.0.
- **Stored coflows miss the goodput targets at a CPU in most runs, and are not always back to normal after 1 s.** In `every-cpu`, 100 leads each see a sample
  every second or so, and the shared threshold takes 1 to 2 s to fall. It also takes over 1 s to rise again; see [what failed](cpu-overload.md#what-failed).
  Gathers in `every-cpu` suffer from the same lag. The other misses of `receiver-cpu`, `sender-cpu` and `callback` are undiagnosed.
- In `shared-cpu` the workers' plans reject 8% of the calls although the daemon's CPU is the limit, and a tenth of the calls run in vain.
- Several percent of the admitted stored coflows miss at a CPU or a disk. They are probably those that are admitted at the start of a surge.
- Stored coflows at an overloaded `path` are not shed at twice its capacity, and keep less of it than at 5 times. `disk` loses the first 300 ms of a surge.
- Over 0.1% of the iterations take 2 ms of CPU time in `sender-cpu`, `shared-cpu` and stored `every-cpu`. `Node::Poll` has no time limit.
- With 120 us of CPU for each datagram, stored `crossed` on 128 simulated hosts has only 13 to 23 of about 250 coflows on time.
- A client's first stored coflow is never shed, so a job that connects for each query escapes the shedding. The C API does not expose `is_shed`.
- With slow syncs, a stored coflow waits for the slowest of its senders' disks. That is [the likely cause](cpu-overload.md#stored-coflows-at-a-normal-rate) of
  `search`'s stored misses on 250 VMs, which was reproduced only in the simulator.
- The controller's constants were chosen partly on `SheddingTest` and `CapacityTest`, so those tests are no independent evidence for it.
- In the simulator, gathers keep 62% of a sender's CPU at twice its capacity, and 30% of the admitted miss when every CPU is overloaded. Both are undiagnosed.
- Fairness between users, and the isolation of a slow host, are tested only in the simulator.
- **On 250 VMs, 2,000 hosts have 93.8% on time with 3 replicas and 22% with one,** against the probe's 97% and 92%. With one replica a quarter of the
  gathers are shed at the normal rate, and with `search` 41% of the stored coflows. Whether that shedding does harm has not been measured.
- **On 56 machines, 5 and 10 times the rate gave 780 to 1,000 and 570 gathers a second,** against 1,310 at twice the rate. [Earlier builds](gathers-on-machines.md#release-050)
  met both targets on other VMs. Restarts and power loss at scale are not measured.

## Ports and bulk

- **Since `BurstLimit` was deleted, a saturated gather aggregator over loopback has 73% to 86% on time, against 91% in 0.6.0.** Behind a real 128 KiB buffer it gains 30 points in the simulator; see [the figures](fabric-estimator.md#the-three-deleted-loops).
- With 10% random loss, `fanin` is 3.5 points below 0.6.0. Under heavy contention for CPUs, goodput behind a policer falls from about 70% to between 41% and 58%, which is undiagnosed.
- A policer on what a host sends is not measured. A pair of hosts uses one source port at a time, so a cloud's cap on one flow stays, and it does not leave paths that have failed in both directions before its first contact.
- On seed 1, crossed has 87.9% on time, or 89.0% with `recomputable`, against a target of 91. Free control datagrams would not reach it, and
  no policy that was tried beats the fluid model's; see [the gap](trace-gap.md#what-limits-crossed).
- With two synced copies, facebook has 87.5% against 88.5, and dense 71.3% against 73.5. Of the admitted, 1.04% and 1.1% to 2.2% miss, against 1%.
  With `recomputable`, both traces meet both targets.
- On seed 1, fanin has 92.9% against 93.0% in 0.4.0, and hot-senders 87.9% against 88.3%. Over three seeds fanin equals 0.4.0. Over 18 seeds of
  development builds, hot-senders was about 0.2 points below it, with 6% more control datagrams; that is undiagnosed.
- A shuffle beside gathers on separate machines is [not shown](bulk-throttle.md#a-shuffle) to cost under 0.5 points; it cost
  0.05 to 2.9 before the last changes to the throttle.
- Beside another user's 20,000 small coflows a second, 60% to 96% of the stored queries and 87% to 98% of the gathers are on time. The receiver's event
  loop is saturated, and the controller sheds queries of the light user too.
- On a shared disk, stored queries miss for about 2 s when a flow of 4 GB ends, which left 97% on time. The end of a coflow of a million flows had the
  same effect in most runs, in tmpfs. Most of those queries are shed after a shorter stall, which is undiagnosed.
- `BulkThrottle` is slow beside a busy machine's delays: that flow of 4 GB took 21 to 51 s.
- After a rate halves, stored coflows were 4.7 points below the right setting on one seed of three, and 3.6 with shedding off.
- The agreement that `PathRate` requires of its samples has been run only in the simulator. So has the uplinks' slowdown for resends.
- In campaign seed 5201, 3.6% of the admitted gathers missed at an ingress port, in bursts of large single replies. It is undiagnosed.
- The `incast` workload sends 0.08 probes a flow, twice as many as 0.4.0.
- One bulk flow on an idle cluster has not been compared with 0.3.0 again.

## Gather transport

- The priority splits of [grant-expiry.md](grant-expiry.md) are gone on one saturated machine, where about 2% of the gathers still get a late
  notice. A lead whose clock is being slewed
  forward can still hide delay.
- Beside 16,000 gathers at once, single iterations of the event loop take 10 to 50 ms on a busy machine, and one run of three had 95% of the other queries on time.
- A shard ignores the bytes of a large request whose first frame was lost, and waits for the lead's retry.
- A request for several shards of one host counts in its quota once for each. In the simulator, with the default quota, 46 of 200 shards on one host thus refuse a request of 1 MiB.
  Each call is a copy in the handler's process and in its connection's backlog, so counting the request once could get a service with 256 or more workers disconnected.
- With jitter, `aggregator` drops 1.4% of its datagrams.
- Slow handlers on a fast port cost 0.7 second grants a flow on varied-handlers, against 0.15 in 0.4.0. On `uniform` they rose from 0.07 to
  0.09, and to 0.13 in a service's first gathers.
- On compute, a reply that outlives its grant more than 90 ms before the deadline still costs two more datagrams. With 0.1% loss at load 0.7, 98.4% are on time.
- A gather whose reply is announced is always planned, so thousands of such gathers still lengthen each poll of the port.
  The limit of 256 planned gathers was measured only in the simulator.

## Interfaces

- A notice waits for a running callback of a C or C++ job, unless the job allows concurrent notices. With 4 busy threads for each CPU and
  640 µs of callbacks in each gather, about 1 in 1,300 is late. [No default can change that](late-notices.md#only-the-jobs-code-excludes-a-notice) while callbacks never overlap.
- Concurrent notices were compared with the default only in C++ on one machine. The runs on 250 VMs used them, and still had up to 3 late
  notices each. In Python and the bridge, a notice still shares a short lock with the replies of its own gather, and a further thread must run.
- At 1e3626a on a contended host, the two-tier search's CPU time and p50 were 17% to 34% above 0.4.0's, against a target of 10%, and one run had a p50 of 45 ms.
  [An earlier commit](baseline.md#release-050) met the target on a quiet host.
- **In the same series the busiest aggregator had 49% to 65% on time,** and `query_load.py` on 400 daemons 49% to 98%. This is undiagnosed. 0.4.0 once had
  96% to 100% for the aggregator, but in three alternating runs with seed 11 on a quiet VM it had 34% to 63%, and a development build of 63d1eb5 had 45% to 55%.
- Embedded nodes carried 1.95 times gRPC's flows of 1 KB per CPU-second, against a target of 2, which 0.4.0 met.
- Gathers wait for a restarting daemon only as long as their timeout. A daemon that recovers a large log takes longer.
- Unfinished calls may fill all of `memory_quota_bytes`, and the process then has about 40 MiB more.
- Beside another user's overload (`heavy-user`), stored queries were 98.2% on time in one run, against a target of 99%. In `open-flood`, one
  iteration of the receiver's event loop took over 100 ms.

## gRPC bridge and packaging

- At 1e3626a on a contended host, the bridge adds 1.2 ms to p50 at light load, against a target of 1 ms, and has 54% of the misses of direct calls,
  against 50%. [An earlier commit](grpc-bridge.md#runs-on-an-idle-vm) just met both on a quiet host.
- By default the bridge frees a worker when it cancels a call, because [gRPC does not report](grpc-bridge.md#cancelled-handlers) when the handler
  returns. A server whose handlers ignore cancellation needs `--no-cancel`.
- Response metadata other than the status is not carried, and a gather that a server starts through the
  socket is not nested: the server has to pass on its own deadline and cancellation.
- The bridge does not use gRPC's health service, so a server that accepts connections counts as reachable.
- The template unit is checked with `systemd-analyze`, but has not been started under systemd.

## Dask

- No row moves until every input partition is split. On a slow network P2P may therefore be faster; nothing was measured on
  separate machines or shaped links.
- A merge has no hash join of its own, so Dask can load all of one side before the other. Merges that exceed memory were not measured.

## Measurements

- Runs of embedded nodes on 250 VMs have 1 to 3 late notices each, and one run on 56 VMs at 10 times the rate had one. They come in a run's first seconds,
  and are [unexplained](late-notices.md#the-recorder-on-250-machines).
- A run on 56 VMs that lost one machine's record had [two reports](gathers-on-machines.md#release-050) of `P3/wrong-dscp`. The lost record probably explains them.
- The performance campaign has no
  stored coflows, bulk or faults, and does not check the notices and priorities of nested gathers.
- Parts of the performance pages are still figures of 0.4.0.
- The gRPC peer's settings were chosen from one run each, on VMs where its CPU time is the limit; see [grpc-tuning.md](grpc-tuning.md).
- The comparisons with kernel TCP on kernel-shaped links and with bare UDP on one machine were not repeated for 0.5.0.
- `.ci/run` takes 18 minutes on 32 cores, against an aim of 15.
- `coflow bench` reports the offered and the useful time of the workers, but only `coflow sim` reports the wasted time.
