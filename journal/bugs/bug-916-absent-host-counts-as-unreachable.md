# K916: `unreachable_peers` counts a host that has left the cluster file

Status: fixed
Severity: other

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** O22. After a drained receiver is deleted without a declaration and its lead restarts, the gauge stays above 0 until the
deadline of a cancelled coflow.

**Cause.** The restored lead announces the miss again, and one branch of the gauge did not check the cluster file.

**Fix.** Both branches do.

**Cost.** None.

**Tests.** `SilenceTest.HostThatLeftTheClusterFileIsNotCountedAsUnreachable`, which failed without the fix, and
`operations/drained_host_stays_unreachable`.
