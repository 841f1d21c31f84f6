# K2103: Beside a few queries, a bulk coflow with `finish_late` nearly stops at its deadline

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the core, in three runs of a mixed load. Release 0.7.0 has it too.

**Symptom** S20, S27: a host leads 50 tiny gathers a second with timeouts of 30 ms, and its daemon loses 30 ms in every 250 ms. Its port of 10 Gbps is otherwise idle.
A flow of 40 MB takes 3.1 s before its coflow's deadline. After the deadline, 21 MB arrive in 30 s, and the coflow fails with `flow_failed` at the end of `copy_retention`.
At that rate, the default of 1 h passes 2.5 GB. Dask's shuffles use `finish_late` by default.

**Cause** A missed coflow has `ServiceClass::kScavenger`, which `PortPlanner::ComputeRequiredBulkShare` omits. `BulkThrottle` halves its share at each long delay, whoever has caused it.
So all late coflows of a port together fall toward `min_bulk_share`, which is 1/4096 of the link.

**Fix** Such coflows keep the rate that their timeouts needed, up to 1/64 of the port in all, which passes 70 GB in the default `copy_retention` at 10 Gbps. Without that limit, one impossible timeout would
end the throttle. The rate that ends a coflow within `copy_retention` would make a shuffle that is a second late take 45 minutes.

**Cost** Queries share the CPU with that much late bulk.

**Tests** `BulkThrottleTest.LateBulkKeepsAShareBesideStalls`. Script: `gather/late_bulk_starves_beside_queries`.
