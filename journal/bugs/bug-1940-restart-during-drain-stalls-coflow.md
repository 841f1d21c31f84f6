# K1940: A bulk coflow never completes after a draining holder restarts during a handover

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** After a crash, an unfinished flow resumes (S17, B9). `docs/guarantees.md` covers restarts and empty disks.

**Symptom** A host holds the second copies of more than 512 flows of a running bulk coflow. It drains, and restarts while handovers are in progress, with or without its disk.
Afterwards every flow has two copies and all repair gauges are 0, but the coflow stays unfinished, and its `Send`s wait. A restart of the receiver completes it. 0.7.0 has the bug too.

**Cause** The restart makes `Repairer::SweepSlice` put each flow of that holder into `uncopied_flows_`, and queue a check for that holder. If the flow's handover ends before its turn,
the last branch of `Repairer::HandleResult` records the successor as the holder without `ConfirmCopy`. `StartTask` then drops the queued check, because the holder differs.
Nothing else removes the entry, and the routine sweep skips it (`HasPendingWork`), so `HasUncopiedFlows` stays true. The branch of a surplus query has the same gap.

**Fix** The result of a handover or a surplus query confirms the copy, as any other result does.

**Tests** `RepairConvergenceTest.HandoverConfirmsTheCopyOfAHolderThatHasRestarted`, `history/restart_during_drain_stalls_coflow`.
