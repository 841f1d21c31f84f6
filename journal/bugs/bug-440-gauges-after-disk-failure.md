# K440: While a host with a failed disk runs, `lagging_witnesses` never returns to 0 on its healthy witnesses

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O4, O5, O22. `docs/operations.md` lets a host with a failed or stalled disk keep running, and says that the
rebuild is over when the gauges are 0. The rebuild ends, but the host's three witnesses report `lagging_witnesses` 1 for as
long as its daemon runs. A rolling restart that waits for the gauges stops, and `CoflowRedundancyReduced` fires for three healthy hosts.

**Cause.** The owner goes on coordinating, so no deputy starts. `Witness::AddGauges` requires
`Peers::IsConfirmed(coordinator)`, which uses `last_heard_time`, and that does not advance for a peer with `has_failed_disk`.

**Fix.** Any datagram confirms an owner that coordinates its own witnesses, since that needs no disk.

**Cost.** None.

**Tests.** `QuorumTest.WitnessesOfARunningOwnerWithAFailedDiskDoNotLag`, `operations/gauges_stay_nonzero_after_disk_failure`.
