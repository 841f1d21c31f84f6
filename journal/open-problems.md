# Open problems

Missed targets and limits of the design; the README lists the [open bugs](../README.md#known-issues). An entry is deleted when it is solved.
Unless an entry names a later build, its figures were measured on 0.5.0 or earlier.

## Copies and reads

- **Stored fan-ins on 512 daemons that share one disk have 14% on time, where 0.4.0 has 89%,** because three quarters are shed. In tmpfs they have 90%;
  see [the figures](earlier-figures.md#overloaded-fan-ins-on-shaped-links).
- Two synced copies cost 8 to 14 points on `mixed` and 2 to 6 on `crossed` when 32 daemons share one disk. In tmpfs `mixed` loses
  nothing, so the cause is that disk, which every sender syncs. One large flow and separate machines were not measured again.
- With syncs of 3 ms, waiting for the sender's sync loses up to 2 points to overlapping it. The wait does not adapt to the disk.
- A repair [misses its target](repair-share.md#the-repair-time-on-real-daemons) by 3 s when queries take 70% of every port, and by 3 s at 1 Gbps on
  a machine where the daemon's event loop is the limit. With 70 runnable threads on 24 CPUs, a repair of 35 MB took 5 to 8 s.
- A drain needs the receiver of each copy, so it waits for `host_loss_timeout` if one is down.
- A flow within a rack is forwarded to its holder only once it is whole, so a shuffle within racks takes 56% longer at 1 Gbps. Admission does not count that second transfer.
- An unshaped shuffle of 1 MB flows across racks was 10% slower in one comparison, against a limit of 5%; see [copies-in-two-racks.md](copies-in-two-racks.md).
- `fleet/zone_outage` missed in one of five runs, at a load average of 200. The cause is unproven.
- `doctor` checks nothing about zones.
- Rule 5 cannot keep the bytes in every undeclared rollback with a second disk fault, nor the copy of a failed, repeated `Send`; see [the limit](erasure-evidence.md#the-limit-of-the-evidence).

## Witnesses and the checker

- **The full campaign has not run on one commit of 0.7.0.** Five of its nine mixes had only 400 to 3,800 of their 5,000 seeds, and the last commit 1,300 seeds in all; see [the counts](../docs/promise-checks.md#results). Most planted bugs last ran at commit a54c157.
  The simulator excuses `data_loss` under a wrong `removed_host_ids` if no listed host has a copy.
- `check_history.py` does not know the fault model's exception, which a restore by `rsync` can [rarely meet](directory-id.md#what-remains). It also reports `G6 handler ran twice` if a paused shard
  reads the requests of two incarnations of a lead after the pause, as in seed 31417 of `upgrade` on three hosts.
- `OverloadTest.RetransmissionsDoNotAddToTheOverload` is close to its floor of 5 of 231 coflows. Its count varies from 2 to 26 with any change of timing, partly through [K2230](bugs/bug-2230-shedding-lapses-under-steady-overload.md).
- All of `tests/reproductions` last ran at commit 9944feb0. The scripts in `store`, `history`, `operations` and `connectors` have since run only for the severe bugs.
  On a quarter of a CPU, `gather/dead_optional_leaf_sheds_root_gathers` sheds 2,200 of 3,000 gathers where 0.6.0 sheds 1,300. Both are then overloaded: 36 and 340 completed, against 254 and 356.
- Three earlier runs of the [check with an operator](operator-check.md) had undiagnosed priority splits of 0.4 to 0.5 s on loaded machines. None recurred [before 0.7.0](release-checks.md).
- `coflow bench --faults random` and `lab/audit` have no operator, so they fail if a host needs `coflow recover`, or a drain `coflow orphans prune`.
- A drain that starts as a tenth of the fleet fails ends within 10 s on only half of the hosts, and `init` is refused if 8,000 of 10,000 listed hosts have never run; see [voter-placement.md](voter-placement.md).
- Clusters of up to eight unlabelled hosts, and the scenario tests, keep the id order of voters.
- A refused directory of 0.3.0 has been raised to format 6 by then, so only `coflow orphans export` reads it.
- The cost of the [read lease](read-lease.md) has not been measured with late reads.
- Two lives of one host under 0.5.0 or earlier are ordered by their epochs, which followed the wall clock.
- `recover`, and the discard of a table that no set names, visit the whole table in one iteration of the event loop.
- The simulated operator never lifts a quarantine, and no campaign has a single host.
- The [directory id](directory-id.md) is untested on NFS, ZFS, F2FS and FUSE.
- A `Release` during its host's catch-up is still exposed to the rollback of [K2170](bugs/bug-2170-rollback-during-removal-undoes-last-release.md). A restarted receiver whose lead is lost, and to which no `Send` waits, holds a `Read` for [the whole timeout](bugs/bug-2102-restarted-receiver-prolongs-send.md).
- A drain names the missing voters of a silent host, but not those of a running one that has lost its quorum.
- The campaign does not upgrade hosts, because the simulator runs only the current release. `ReleasedDataDirectoryTest`
  covers lost and restored directories of earlier releases.

## Leads that are not reproduced

These come from reading the code, and have no test yet.

- After two daemons overlapped with one id, a successful coflow once logged lost flows at every restart. That has not recurred in 1,300 simulated schedules (U41).
- `prune` once did not free the holding of a removed lead. It did in 240 simulated combinations; see [erasure-evidence.md](erasure-evidence.md).
- Dask: after a right merge on the name of an index, a later P2P shuffle turns integer keys into floats (seeds 1126 and 1169 of the chains).
- Dask: under Python 3.11, a transform after a `set_index` of shuffled rows deadlocks a scheduler that runs in the client's process, on the lock of `cached_property`. It does without coflow too.
- Dask: `groupby(dropna=False).nunique()` loses the null group, also with P2P.
- Dask: `.loc[a:b]` raised `KeyError` after an outer merge on an index's name. Planning 60 chained group-bys raised `RecursionError` before the fix of K1981.
- The gRPC bridge gave four gathers the replies of the next version, when an upgrade followed a pause of the daemon. That was before the fix of K1985.
- With a round trip of 60 ms and 15% loss, 37% of the coflows of 3 s missed, against none with 0.7.0. That was before the fix of K1971.
- A repeated `Send` of a late coflow fails at once while its receiver is cut off from the lead, where 0.7.0 transfers it. `drain --rack` may omit a silent, draining joiner of 0.7.0.
- A bulk coflow that is judged hopeless before its deadline loses its rate, which may cause its miss. `CoflowCapacityLimited` did not fire on one saturated path.
- A lead with a failed disk announces a success before its own flows are mirrored. A `Read` that was pending at a heal once gave `outcome_unknown` for a success.
- The package's `postinst` starts a stopped daemon during an upgrade. `doctor` skips joiners while its directory loads.
- In a build in which two hosts count as wide, seed 6000055 of `operations` once kept a mirror for over 60 s. With that change at ddabd0e5, it and the other seeds from 6000000 to 6000199 pass. Seed 6400057 of `many-disks` has a notice that is late by under 1 µs, also in 0.7.0.

## The independent check

- On separate machines it last ran on 0.5.0, at commit 2040451, where seed 33 passed on 16 machines with power loss.
- It is written in Python, so it checks neither the notices of C and C++ jobs under default settings nor that no reply callback starts late.

## Workers and replicas

- **On 2,000 hosts with three replicas, coflow has half of bare UDP's misses only on noisy machines,** and about as many on quiet ones; see [what stands in the way](where-the-time-goes.md#what-stands-in-the-way).
- **With one replica, it is 12 to 46 points below bare UDP on noisy machines,** and within 5 on quiet ones; see [the runs](search-on-machines.md#the-sixth-question).
- In the simulator's model of slow wake-ups, one replica has 41% on time against about 50% for bare UDP. Second grants for large replies cost 3 of those points; see [needless-shedding.md](needless-shedding.md).
- A slow host's first large gather still blocks the calls of other leads, as does every one while over a tenth of the hosts are late. Reading requests before replies would end that.
- A noisy fleet at ten times its load needs 1 to 1.5 s to start shedding, in the simulator. The leads of stored coflows still share their evidence against a host, so a slow one can get those shed needlessly.
- **With 20 or 8 starved hosts among 400, `compare_probes.py` has 97.8% and 93.7%,** against targets of 99.7% and 99.5%. The second is below the 97.2% of 0.6.0: two of three runs shed 2%, which is undiagnosed.
  Faults of 0.1 s on 198 processes left 49% to 89% in their only run, during which a quarter of the CPU time was stolen.
- In the simulator, `compute-noisy` is 0.8 points below 0.6.0 and stored `crossed` 0.6, against a limit of 0.5. Outsized replies have 80.0%, against a target of 81%.
- In the simulator, a zone's fault that moves every 333 ms leaves 96% if its CPUs are 200 times slower. The shared list has no record for a whole zone.
- The changes for slow hosts lowered seed 6083 of the performance campaign from 79% to 72%, and noisy `compute` with three replicas by 1.6 points.
- If over half of the queries are bad when a replica starts to fail, a few valid ones fail too.
- The tuning headers have 182 constants and the classes about 30 local ones, against a target of 187 in all.
- On 56 VMs, one of three runs of `compute` at load 1 with 3 replicas had 57% on time, against a target of 87%. It is undiagnosed.
  In it and one other, 17% and 5% of the admitted gathers missed, and up to 34% in overloads of `uniform`.
- The performance campaign [misses its target](earlier-figures.md#random-workloads): every alternative wins a few seeds by 3 points, and three of them win over 5% of the seeds by 0.5.
  [Chance alone](performance-campaign.md#the-noise-of-a-comparison) does that too, most of all under the overload controller. Seeds 9216, 9418, 9332, 9067, 9482 and 9400 are the worst, and were not diagnosed.
  Seeds 9067, 9359 and 9106 also lose 5 to 9 points to shedding off, with a CPU below its capacity.
- When bursts saturate a lead's CPU and its shards have one worker each, the plan loses up to 11 points to FIFO (seed 6122). The reply's allowance, proposals and cost updates each account for a part.
- In 16 of 500 seeds over 1% of the admitted gathers miss, mostly where bursts of large replies meet a slow link. Most of those that were traced had been admitted early, not at the guard.
- In 50 of 500 seeds over 2% of the gathers are at risk, mostly because their lead is short of CPU.
- With 1% of the calls stalled and a host killed, `simulate.py replicas` has a median of 99.2% over five seeds against a target of 99.5%.
- A nested gather's demotion reaches its root only if one client both serves the parent and starts it. Otherwise the root learns of it from the handler's error.
- The ablations deleted three rules of the workers and replicas, but no whole estimator: each of those gains somewhere. The gather layer still has more loops than in 0.4.0.
- Nested demotion is tested on real daemons, but its gain, and those of the later changes to hedges and failover, were measured only in the simulator.

## Shards and versions

- A newer canary with fewer shards gets no nested gathers until it has the higher weight. Their least canary share is about 0.4%.
  The cause is not known. The run was at a commit just before the joiners were merged, so the seeds may differ now.
- A later phase is [checked](tree-version.md#later-phases) only if it uses the same client within 15 s.

## Overload

- **Five of the nine gather rows of [the matrix](../docs/performance-one-machine.md#overload) miss a target.** `shared-cpu`, `sender-cpu`, `callback` and `receiver-cpu` did in 0.7.0, on a contended host.
  `receiver-cpu` had 90, 34 and 26 in its one undisturbed run, which is undiagnosed. The stored rows have not been measured since 0.5.0.
  At cc6aa65f, `every-cpu` keeps [88%, 68% and 60%](../docs/performance-one-machine.md#an-overload-of-every-cpu), against targets of 85, 85 and 80, and [still oscillates](needless-shedding.md#every-cpu). Its capacity varies too much for three runs to rank two builds.
- An expiry after withheld grants counts as a plan's victim, and so can start shedding, which narrows the rule that a planned wait is no sign of congestion. That change and the one for a full socket have no tests.
- **Stored coflows miss the goodput targets at a CPU in most runs, and are not always back to normal after 1 s.** In `every-cpu`, 100 leads each see a sample
  every second or so, and the shared threshold takes 1 to 2 s to fall. It also takes over 1 s to rise again; see [what failed](cpu-overload.md#what-failed).
  Gathers in `every-cpu` suffer from the same lag.
- In `shared-cpu` the workers' plans reject 8% of the calls although the daemon's CPU is the limit, and a tenth of the calls run in vain.
- Several percent of the admitted stored coflows miss at a CPU or a disk. They are probably those that are admitted at the start of a surge.
- Stored coflows at an overloaded `path` are not shed at twice its capacity, and keep less of it than at 5 times. `disk` loses the first 300 ms of a surge.
- Over 0.1% of the iterations take 2 ms of CPU time in `sender-cpu`, `shared-cpu` and stored `every-cpu`. `Node::Poll` has no time limit.
- With 120 us of CPU for each datagram, stored `crossed` on 128 simulated hosts has only 13 to 23 of about 250 coflows on time.
- A new process's first stored coflow is never shed, so a job that starts a process for each query escapes the shedding. The C API does not expose `is_shed`.
- With slow syncs, a stored coflow waits for the slowest of its senders' disks. That is [the likely cause](cpu-overload.md#stored-coflows-at-a-normal-rate) of
  `search`'s stored misses on 250 VMs, which was reproduced only in the simulator.
- The controller's constants were chosen partly on `SheddingTest` and `CapacityTest`, so those tests are no independent evidence for it.
- In the simulator, stored coflows keep only 27% to 65% of the capacity when every CPU is overloaded.
- Fairness between users, and the isolation of a slow host, are tested only in the simulator.
- **With `search` through 2,000 daemons, commit 0957533d misses 1.1 to 2.7 times as many gathers as bare UDP, and 21% to 58% of its stored coflows are on time;** see [what stands in the way](where-the-time-goes.md#what-stands-in-the-way-now).
  It has not run on a noisy cluster of that size, nor with faults. Three of about 270,000 coflows had a late notice there; the two that were examined were on slow machines.
- A host on a slow machine still gets about 100 Pings a second, and `Threshold` or `Outlier` frames on most datagrams. Beside a shuffle of 80 GB, two thirds of the short stored coflows were shed.
- The start of a shuffle in a separate job, whose client is [not paced](shuffle-start.md), probably costs the gathers of its senders a few points for a second.
- A flow of a stored fan-out [still costs](stored-flow-cost.md#what-stands-in-the-way) 11 datagrams and up to three syncs.
- Under overload on one machine, a cluster in mid-upgrade [shed more stored coflows](upgrade-refusals.md) than 0.6.0 alone.
- **On 56 machines, 5 and 10 times the rate gave 780 to 1,000 and 570 gathers a second,** against 1,310 at twice the rate. [Earlier builds](gathers-on-machines.md#release-050)
  met both targets on other VMs.

## Ports and bulk

- A loss that ends by chance during a trial of `LossLimit` limits a lightly loaded port to its recent rate, of at least 10 Mbps, for about 1 s. A policer below that rate is not found.
- With 10% random loss, `fanin` is 3 points below 0.6.0. Under heavy contention for CPUs, goodput behind a policer falls from about 70% to between 41% and 58%, which is undiagnosed.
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

## The data path

- **At 0cff4a50, a flow costs 1.8 times the CPU time of bare UDP,** against a target of 1.6. Over half of it is in the kernel; see [what stands in the way](profile-guided-build.md#what-stands-in-the-way).
- **There, a gather's p50 and p99 are 2.5 and 3.7 times bare UDP's,** against targets of 2 and 3. The lead's CPU time and the pacing of the largest gathers [stand in the way](gather-latency.md#what-stands-in-the-way).
  Through `coflowd`, the p99 was 60 ms in two runs of three and 19 ms in the other, which is undiagnosed.
- **One aggregator at 704 gathers a second has a p99 of 66 ms on 1.6 cores,** against targets of 30 ms and 1.2. In the simulator with jitter, about one seed in five has [only 90% to 97% on time](long-paths.md#the-headroom-of-a-busy-port), which is undiagnosed.
- **The capacity is 25% to 42% of the TLS program's at 2 KB, and 81% at 20 KB,** against targets of 50% and 100%; see [request-batches.md](request-batches.md#results). The lead's event loop is the limit, with a flat profile.
  Only gathers with equal sets of hosts form batches, and a new lead forms none for its first six gathers. No batch has been measured on separate machines, where a hold costs latency.
- An overloaded lead spends 14% of its time in the ingress plan, which keeps it overloaded.
- **One node on four cores has 81% on time at 2,000 gathers a second,** against a target of 99.9%, and holds 1,000. Three cores carry 2.2 times what one does, against 2.5 times, and one core has 60% of the minimal program's rate.
  The planner's thread is the limit, and an overload sustains itself there; see [several-cores.md](several-cores.md).
- On a busy machine, three CPUs carried 75,000 flows of 20 KB a second, against 93,000 in 0.6.0, and used only 1.1 cores. That is undiagnosed.
- **At 0cff4a50, a cold flow through `coflowd` takes 0.91 of the CPU time of 0.7.0,** which took 0.96 of 0.6.0's. The target is 0.7 of 0.6.0's. Its three wake-ups remain; see [daemon-exchange.md](daemon-exchange.md).
  An idle daemon uses about 2 ms of CPU time a second.
- A [streamed reply](large-replies.md) whose sender stalls, or is much slower than its link, costs drops or time. Replies of a few hundred KB take 1.1 times as long as in 0.6.0.
- A `reload` of 2,000 hosts blocks the event loop for 1 to 2 ms, against a target of 1.
- A shuffle of small flows writes 2.26 times its payload, against a target of 2.2; see [direct-log-writes.md](direct-log-writes.md#when-to-prewrite).

## Gather transport

- The priority splits of [grant-expiry.md](grant-expiry.md) are gone on one saturated machine, where about 2% of the gathers still get a late
  notice. A lead whose clock is being slewed
  forward can still hide delay.
- Beside 16,000 gathers at once, single iterations of the event loop take up to 20 ms on a busy machine, and beside `open-flood` up to 100 ms. In one run of each, all other queries were on time.
- A shard ignores the bytes of a large request whose first frame was lost, and waits for the lead's retry.
- A request for several shards of one host counts in its quota once for each. In the simulator, with the default quota, 46 of 200 shards on one host thus refuse a request of 1 MiB.
  Each call is a copy in the handler's process and in its connection's backlog, so counting the request once could get a service with 256 or more workers disconnected.
- A lead whose reply window stays full sends all its held requests. Their replies can then [exceed the quota](socket-overflow.md) of a host with dozens of large shards, and fail.
- With jitter, `aggregator` drops 1.4% of its datagrams.
- Slow handlers on a fast port cost 0.7 second grants a flow on varied-handlers, against 0.15 in 0.4.0. On `uniform` they rose from 0.07 to
  0.09, and to 0.13 in a service's first gathers.
- On compute, a reply that outlives its grant more than 90 ms before the deadline still costs two more datagrams. With 0.1% loss at load 0.7, 98.4% are on time.
- A gather whose reply is announced is always planned, so thousands of such gathers still lengthen each poll of the port.
  The limit of 256 planned gathers was measured only in the simulator.

## The directory

- A deploy that restarts 2,000 joiners in a minute takes 46 datagrams a second a host, but 4,000 on a single seed, which serves every load. The handshakes of their leads are extra.
- Every host gets every record, four times. Records of several KiB that change often would exceed those rates.
- An active directory never becomes inactive again, unless all hosts restart at once.
- A host keeps about 400 bytes for each joiner id that it has met, since its replay protection needs them.

## Interfaces

- [Reply timings](reply-timings.md) cost the caller's host 2% to 4% of its user-mode instructions, and count a node's pause within a large reply as network time.
  The thresholds of [`coflow peers`](slow-query-diagnosis.md) are untested beyond 12 hosts, and it can report the slow callbacks of an embedded lead as a paused host.
- A notice waits for a running callback of a C or C++ job, unless the job allows concurrent notices. With 4 busy threads for each CPU and
  640 µs of callbacks in each gather, about 1 in 1,300 is late. [No default can change that](late-notices.md#only-the-jobs-code-excludes-a-notice) while callbacks never overlap.
- Concurrent notices were compared with the default only in C++ on one machine. The runs on 250 VMs used them, and still had up to 3 late
  notices each. In Python and the bridge, a notice still shares a short lock with the replies of its own gather, and a further thread must run.
- At 1e3626a on a contended host, the two-tier search's CPU time and p50 were 17% to 34% above 0.4.0's, against a target of 10%, and one run had a p50 of 45 ms.
  [An earlier commit](baseline.md#release-050) met the target on a quiet host.
- Embedded nodes carried 1.95 times gRPC's flows of 1 KB per CPU-second, against a target of 2, which 0.4.0 met.
- [Java](java-binding.md) with embedded nodes takes 1.25 times the CPU time of C++ for small replies, against a target of 1.2.
- The live bytes of open clients [reach a plateau](memory-of-open-clients.md), but nothing checks fragmentation, and no profiled run was longer than 26 minutes. Under the Java soak, a daemon has about 21 MiB of live bytes,
  but had 101 MB resident after 4 minutes and 103 MB after 8.
- [Go](go-binding.md#what-missed) takes 1.5 to 2 times the CPU time of C++ for small replies, against a target of 1.5. For 8 replies of 4 MB on an unlimited link, direct gRPC has 0.4 of the p50 of Go or C++.
- The dashboard's queries are tested against Prometheus, but no Grafana has rendered it, because neither Debian nor conda-forge had a package.
- Gathers wait for a restarting daemon only as long as their timeout. A daemon that recovers a large log takes longer.
- Unfinished calls may fill all of `memory_quota_bytes`, and the process then has about 40 MiB more.
- Beside another user's overload (`heavy-user`), stored queries were 98.2% on time in one run, against a target of 99%. In `open-flood`, one
  iteration of the receiver's event loop took over 100 ms.

## gRPC bridge and packaging

- Above capacity, the bridge has 59% of the misses of direct calls, against a target of 50%.
- By default the bridge frees a worker when it cancels a call, because [gRPC does not report](grpc-bridge.md#cancelled-handlers) when the handler
  returns. A server whose handlers ignore cancellation needs `--no-cancel`.
- Response metadata other than the status is not carried, and a gather that a server starts through the
  socket is not nested: the server has to pass on its own deadline and cancellation.
- The bridge does not use gRPC's health service, so a server that accepts connections counts as reachable.
- The template unit is checked with `systemd-analyze`, but has not been started under systemd.
- **The manual has 63,000 words, against an aim of 45,000.** The pages for users and operators have about half of them. The others describe internals, the lab and measurements.

## Dask

- No row moves until every input partition is split. On a slow network P2P may therefore be faster; nothing was measured on
  separate machines or shaped links.
- A merge has no hash join of its own, so Dask can load all of one side before the other. Merges that exceed memory were not measured.

## Measurements

- Runs of embedded nodes on 250 VMs have 1 to 3 late notices each, and one run on 56 VMs at 10 times the rate had one. They come in a run's first seconds,
  and are [unexplained](late-notices.md#the-recorder-on-250-machines).
- The performance campaign has no
  stored coflows, bulk or faults, and does not check the notices and priorities of nested gathers.
- [Several benchmarks](earlier-figures.md), Dask's among them, were not run again for 0.7.0.
- The gRPC peer's settings were chosen from one run each, on VMs where its CPU time is the limit; see [grpc-tuning.md](grpc-tuning.md).
- The comparisons with kernel TCP on kernel-shaped links were not repeated for 0.5.0.
- `.ci/run` takes about 30 minutes on 32 cores without a compiler cache, against an aim of 15.
- `coflow bench` reports the offered and the useful time of the workers, but only `coflow sim` reports the wasted time.
