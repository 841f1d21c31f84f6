# K884: A local flow is refused although another host has room for its second copy

Status: fixed
Severity: other

**Found by** the independent, model-run test of the latest fixes. The fix of K809 caused it.

**Symptom.** R2, O10. A feasible coflow is refused if the only host with room restarts, or if nine neighbouring hosts are full.

**Cause.** The receiver gave up after eight refusals, from whichever hosts they came.

**Fix.** It gives up only once the quota of every other host has refused the copy.

**Cost.** If all hosts are full, the refusal takes about 100 ms for each. [K809](bug-809-local-flow-without-copy-quota-misses.md) limits
the wait for a host that is silent or cannot store the copy.
A host that frees room after its refusal still counts as full for that flow.

**Tests.** `CopyQuotaTest.LocalFlowWaitsForARestartingHostThatHasRoom`, which failed without the fix. Scripts:
`store/restart_of_free_host_refuses_local_flow` and `store/local_flow_refused_despite_free_hosts`.
