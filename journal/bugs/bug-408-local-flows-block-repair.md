# K408: A bulk coflow with many local flows stops the repairs to its lead for as long as it runs

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3 and S4; 0.5.0 does the same. A host sends 6,000 flows of 200 KB to itself, as in a shuffle. The holder of
20 of its earlier flows, of 1,000 bytes each, is lost. About half of those still have one copy 45 s later, and are lost with the
receiver's disk. `unrepaired_flows` counts them meanwhile.

**Cause.** First copies and repairs share a holder's queue and its `task_count`. `Repairer::EnqueueFlow` puts first copies at the
front, and `AdvanceWork` starts them up to 512 tasks, but starts a repair only below 64. The first copies of local flows all go to the
lead, so a repair for which `ChooseHolder` picks that host never starts while they have a backlog.

**Fix.** First copies and repairs have separate queues and counts of tasks.

**The slow `Read`.** In two early runs on a busy machine, the script's `Read` had no result after 30 s. That wait is not in the daemon. The script
reads through the client that also has the 6,000 unfinished `Send`s. After the restart the library repeats those, 1.2 GB in all, and a client's
requests reach the daemon in order, as [the API](../../docs/api.md) says.

With six clusters on one CPU, each `Read` took 4 s; in the four histories that were examined, it ended within 0.2 s of the last repeated `Send`. With the job also at nice 19 beside a busy loop, it took
83 s in three runs, while `coflow recv --keep` read the same flows from the same daemon in 50 ms. The unchanged script held in all 24 runs.

**Cost.** None.

**Tests.** `LostCopyTest.FirstCopiesOfLocalFlowsDoNotDelayARepair`, `tests/reproductions/history/local_flows_block_repair.py`.
