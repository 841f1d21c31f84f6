# Journal

Each file records one design decision: the problem, every option tried with its numbers, and the wrong
guesses. An entry describes the code of its time, so an older one can name classes and frames that are gone.
The [documentation](../README.md#documentation) describes the current product.

## Bugs

Each file in [bugs/](bugs) records one bug: who found it, how it showed, its cause, its fix and cost, and its tests. Its `Status` line says
whether it is fixed. The README lists the [open ones](../README.md#known-issues).

- [A campaign of long, overlapping faults](durability-campaign.md)
- [Why a reused id can report lost flows](expired-copies.md)

## Gathers

- [Spreading the directory](directory-dissemination.md)
- [Joining without a cluster file](joining.md)
- [Absent and unknown in the directory](directory-absent-and-unknown.md)
- [Scheduling the shards' workers](worker-scheduling.md)
- [Calls by shard id](shard-ids.md)
- [One version for a tree of gathers](tree-version.md)
- [Preferring the caller's zone](zone-preference.md)
- [Choosing replicas, moving calls and hedging](replica-choice.md)
- [When a gather's requests leave, and what they grant](gather-requests.md)
- [Bounding the replies that can collide](reply-window.md)
- [A large gather after small ones](large-samples.md)
- [Replies of several megabytes](large-replies.md)
- [When a lead asks a shard again](gather-retries.md)
- [Budgets for retries, and evidence of a loss](recovery-budgets.md)
- [The shared table of outliers](outlier-table.md)
- [Trials of a faulty service](service-trials.md)
- [A few long calls among many short ones](mixed-handler-times.md)
- [Failovers that cannot multiply](failover-limits.md)
- [The age of a grant, and one model of a peer's clock](grant-expiry.md)
- [Relays, retries, hedges and expiring grants](gather-hedging.md)
- [The client's side of a gather](gather-client.md)
- [The latency of a gather on a busy machine](gather-latency.md)
- [Where a service's handler runs](blocking-handlers.md)
- [The embedded node](embedded-node.md)
- [The CPU time of a gather's flow](gather-cpu.md)
- [A shard runs a call to completion](run-to-completion.md)
- [What a cold shard waits for](working-set.md)
- [A profile-guided build, and what is left of a cold call](profile-guided-build.md)
- [The lead's data path](lead-data-path.md)
- [Replies that overflow the lead's socket](socket-overflow.md)
- [Batches of requests](request-batches.md)
- [The round trips of a gather on a long path](long-paths.md)
- [The busiest aggregator](busiest-aggregator.md)
- [Gathers on separate machines](gathers-on-machines.md)
- [Slow hosts on 250 machines](slow-hosts-on-machines.md)
- [The search workload through daemons on 250 machines](search-on-machines.md)
- [Where the time of a gather goes on 2,000 hosts](where-the-time-goes.md)
- [What shortens the tail of `search` on machines](last-shards-on-machines.md)

## Scheduling and overload

- [Ports that see demands, and one DSCP for each priority](ports-and-transfers.md)
- [Beating the design's order and victim](victim-selection.md)
- [When to demote and when to admit](demotion-and-admission.md)
- [Measuring a port's capacity](measured-capacity.md)
- [One estimator of the fabric, from delay and loss](fabric-estimator.md)
- [What admission may take for an overload](admission.md)
- [A limit on a lead's running gathers](concurrency-limit.md)
- [Needless shedding, and a slow host's second round trip](needless-shedding.md)
- [An overload of gathers and stored coflows together](mixed-overload.md)
- [Measuring the base round trip](base-round-trip.md)
- [Shedding by one controller, measured end to end](shedding.md)
- [Shedding stored coflows in their spec](shedding-in-the-spec.md)
- [Where an overloaded CPU's time goes](cpu-overload.md)
- [Shedding by a detector for each queue, which it replaced](shedding-by-queue.md)
- [Overloaded rack uplinks](shared-uplinks.md)
- [One delay-based window instead of three controllers](delay-based-window.md)
- [Bulk beside queries](bulk-throttle.md)
- [The gap to the fluid model on three traces](trace-gap.md)
- [Which of the ports' mechanisms earn their place](port-ablations.md)
- [Fair shares between users, and protecting bulk by weight](fair-shares.md)
- [Overload: why daemons collapsed, and the retransmission limiter](overload.md)
- [Baseline schedulers](baselines.md)
- [Where the port time goes](port-time.md)
- [A job above its capacity](client-overload.md)
- [An overloaded 10 Gbps port](full-fast-port.md)

## Transport

- [Transport: receiver-driven UDP with idempotent state](transport.md)
- [Grant pacing, queue lengths and overcommitment](grant-pacing.md)
- [Grants in a bulk shuffle](shuffle-grants.md)
- [Congestion control for bulk coflows](congestion-control.md)
- [Control traffic](control-traffic.md)
- [Bounding the probes that reach one host](probe-intervals.md)
- [Links that lose datagrams or flap](lossy-links.md)
- [The unscheduled allowance, and pulled flows](pulled-offers.md)
- [Replays and the handshake](replay-and-handshake.md)
- [The cipher library and the envelope](cipher.md)
- [Dead hosts on the local subnet, and other faults of the network stack](dead-neighbours.md)
- [Leaving a failed path by another source port](source-ports.md)
- [Offloads and I/O threads](io-threads.md)
- [Several cores for one node](several-cores.md)
- [One bulk flow](bulk-throughput.md)

## Stored coflows and recovery

- [Manifests, statuses and releases at witnesses](witnessed-manifests.md)
- [Changing the witnesses of an absent owner](witness-changes.md)
- [Directories vote, and nothing waives a vote](directory-votes.md)
- [Recorded registrars, and the recovery id](registrars.md)
- [Witness traffic during a long partition](partition-traffic.md)
- [Voters in distinct racks and zones](voter-placement.md)
- [What `recover` does to coflows](recovered-coflows.md)
- [Erasure needs evidence](erasure-evidence.md)
- [The review of copies](orphan-review.md)
- [The losses for which no host has evidence](undetectable-rollbacks.md)
- [Undone removals](undone-removals.md)
- [Copies in two racks](copies-in-two-racks.md)
- [One condition for reports and receipts](revocable-reports.md)
- [A lease for reads](read-lease.md)
- [Two synced copies](second-copies.md)
- [A guaranteed share for repairs](repair-share.md)
- [Returning to exactly two copies](repair-convergence.md)
- [Handing over copies, and knowing that a flow is lost](handover-and-search.md)
- [Who decides, and what a restart may say](lead-and-durability.md)
- [Rival attempts of one flow](rival-attempts.md)
- [Late Sends, and senders that have nothing left to send](late-sends.md)
- [Late `at_risk` notices](late-notices.md)
- [The memory of retained replies](retained-replies.md)
- [Rare splits of priority](rare-priority-splits.md)
- [Why faults cost uninvolved coflows on the mixed trace](bulk-after-faults.md)

## Storage

- [The store](store.md)
- [Trusting the data directory](data-directory.md)
- [The id of a data directory](directory-id.md)
- [Recovering from a full disk](full-disk.md)
- [Direct writes for a busy log](direct-log-writes.md)
- [Syncs of wide fan-outs on a shared disk](shared-disks.md)
- [The cost of a small stored flow](stored-flow-cost.md)
- [The start of a shuffle beside gathers](shuffle-start.md)
- [Refused stored coflows during a rolling upgrade](upgrade-refusals.md)
- [Keeping files off the event loop](reads-off-the-loop.md)
- [A 1 GB flow from memory](large-flow-in-memory.md)

## Threads and CPU time

- [Threads of the daemon and the client](threading.md)
- [What one job can do to the others](event-loop-stalls.md)
- [What a wake-up costs, and how many a flow needs](wake-up-cost.md)
- [CPU per flow](cpu-per-flow.md)
- [The cost of an iteration, and batches by peer](event-loop-cost.md)
- [The busiest receiver](busiest-receiver.md)
- [Moving bytes between a job and its daemon](client-transport.md)
- [The exchange of calls and results with `coflowd`](daemon-exchange.md)
- [A client I/O thread that waits for nobody](client-without-locks.md)
- [Leads about clients that lose no data](client-leads.md)

## Interfaces and operation

- [The Python binding](python-binding.md)
- [The Java binding](java-binding.md)
- [The Go binding](go-binding.md)
- [The memory of open clients](memory-of-open-clients.md)
- [The queue of a Python service, and other faults of the bindings](binding-queues.md)
- [Metadata and shard ids](request-metadata.md)
- [Stopping without a failed query](graceful-stop.md)
- [A Dask shuffle over coflows](dask-shuffle.md)
- [Hashing Dask's keys by their values](dask-key-hash.md)
- [Which claims of a partitioning Dask may trust](dask-partitioning.md)
- [The start of a `coflow` command](cli-start.md)
- [Monitoring and explanations](monitoring.md)
- [Timings in each reply](reply-timings.md)
- [Naming the cause of slow queries](slow-query-diagnosis.md)
- [How `coflow doctor` probes peers](doctor-probes.md)
- [A new user's first build](first-build.md)

## Checking the promises

- [One strict checker](strict-checker.md)
- [The independent check of both APIs](independent-check.md)
- [An independent reading of stored coflows](independent-reading.md)
- [Fault simulation](fault-simulation.md)
- [Judging runs with several disk faults](judging-disk-faults.md)
- [The campaign of operations](operations-campaign.md)
- [What `bench --faults random` found](fault-bench.md)
- [The independent promise check](promise-check.md)
- [The promise check on real processes](promise-check-processes.md)
- [The check with an operator](operator-check.md)
- [The checks before release 0.7.0](release-checks.md)
- [The review of the changed fault tests](changed-fault-tests.md)
- [Sanitizers and the cost of CI](sanitizers.md)

## Measuring

- [The baseline](baseline.md)
- [The benchmark harness](harness.md)
- [The performance campaign](performance-campaign.md)
- [Figures that were not measured again for 0.7.0](earlier-figures.md)
- [Tuning the gRPC peer](grpc-tuning.md)
- [Replaying a trace as gathers](gather-replay.md)
- [The replay's own cost on separate machines](replay-overhead.md)
- [The gRPC bridge](grpc-bridge.md)
- [Shaping inside the daemon](shaped-link.md)
- [The simulator's speed](simulator-speed.md)
- [CPU placement in `bench`](cpu-placement.md)
- [Kernel TCP as a peer](kernel-tcp.md)
- [gRPC, bare UDP and TLS as peers](grpc-and-probes.md)
- [Runs on separate machines](separate-machines.md)
