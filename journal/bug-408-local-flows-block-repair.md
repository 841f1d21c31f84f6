# K408: A bulk coflow with many local flows stops the repairs to its lead for as long as it runs

Status: partly fixed
Severity: lost data

Remaining: Beside a shuffle of local flows, a `Read` after a disk loss sometimes takes over 30 s. The repair itself now ends

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3 and S4; 0.5.0 does the same. A host sends 6,000 flows of 200 KB to itself, as in a shuffle. The holder of
20 of its earlier flows, of 1,000 bytes each, is lost. About half of those still have one copy 45 s later, and are lost with the
receiver's disk. `unrepaired_flows` counts them meanwhile.

**Cause.** First copies and repairs share a holder's queue and its `task_count`. `Repairer::EnqueueFlow` puts first copies at the
front, and `AdvanceWork` starts them up to 512 tasks, but starts a repair only below 64. The first copies of local flows all go to the
lead, so a repair for which `ChooseHolder` picks that host never starts while they have a backlog.

**Fix.** First copies and repairs have separate queues and counts of tasks.

**What remains.** In three runs of the script on a busy machine, the repair always ended in time. In two of them, the `Read` after
the second disk loss had neither returned nor failed within 30 s. That is undiagnosed; it may wait behind the recovery of the bulk flows.
In three later runs, with added output and a longer wait, it returned within 30 ms. Six more runs held. Three of them shared one CPU, and their `Read`s took 1.5 s.

**Cost.** None.

**Tests.** `LostCopyTest.FirstCopiesOfLocalFlowsDoNotDelayARepair`, `tests/reproductions/history/local_flows_block_repair.py`.
