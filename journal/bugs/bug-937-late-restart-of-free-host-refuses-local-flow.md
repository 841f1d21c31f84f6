# K937: A short restart of the only host with room refuses a local flow late in its copy

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store's fixes. The second fix of K809 caused it.

**Symptom.** S17, R2. The coflow fails with `resource_exhausted` although the host is back after 3 s.

**Cause.** The wait for that host counted from the first refusal by a quota, and so included the transfer.

**Fix.** The wait starts again after a pause in the refusals, which means that a host was taking the copy.

**Cost.** A host that keeps starting the copy and stalling is awaited until the deadline.

**Tests.** `CopyQuotaTest.LongTransferDoesNotShortenTheWaitForARestartingHost` fails without the fix. Script:
`store/late_restart_of_free_host_refuses_local_flow`.
