# K1940: A bulk coflow never completes after a draining holder restarts during a handover

Status: open
Severity: hang

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** After a crash, an unfinished flow resumes (S17, B9). `docs/guarantees.md` covers restarts and empty disks.

**Symptom** A host holds the second copies of more than 512 flows of a running bulk coflow. It drains, and restarts while handovers are in progress, with or without its disk.
Afterwards every flow has two copies and all repair gauges are 0, but the coflow stays unfinished, and its `Send`s wait. A restart of the receiver completes it. 0.7.0 has the bug too.

**Cause** By the code. The restart makes `Repairer::SweepSlice` put each flow of that holder into `uncopied_flows_`, and queue a check for that holder. If the flow's handover ends before its turn,
the last branch of `Repairer::HandleResult` records the successor as the holder without `ConfirmCopy`. `StartTask` then drops the queued check, because the holder differs.
Nothing else removes the entry, and the routine sweep skips it (`HasPendingWork`), so `HasUncopiedFlows` stays true. The branch of a surplus query has the same gap.

**Fix** Call `ConfirmCopy` after a handover has set the holder.

**Tests** `tests/reproductions/history/restart_during_drain_stalls_coflow.py`: broken in 3 of 3 runs, and in 2 of 2 on 0.7.0; the control held in 2 of 2. With the holder's own disk and 5,000 small flows, 2 of 7 runs hung.
