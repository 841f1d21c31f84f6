# K136: The only host with a data directory never completed a stored coflow

Status: fixed

**Found by** the independent, model-run test of histories.

**Symptom.** Beside two embedded nodes without a data directory, a flow that the host sent to itself missed its deadline.

**Cause.** It kept one copy only if the cluster file had no other host, and otherwise offered the flow to those nodes without end.

**Fix.** A host without witnesses keeps one copy while every other host has said that it has no store. It makes the second
copy when one restarts with a data directory.

**Cost.** Until then, the loss of that disk loses the flow, as in a cluster of one host.

**Tests.** `QuorumTest.OnlyHostWithADataDirectoryKeepsOneCopyUntilAnotherHasOne`,
`tests/reproductions/history/only_storing_host_never_completes.py`.
