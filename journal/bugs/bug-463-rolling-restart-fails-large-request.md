# K463: A rolling restart of servers failed a call whose last replica said `kNotFound`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** A call whose request was still arriving failed, although the first replica had returned.

**Cause.** The fix of K141 asked again only after `kUnavailable`, but a server that has already stopped gives
`kNotFound`.

**Fix.** Both errors start the second pass.

**Cost.** A gather to a service that nobody serves asks each other replica twice.

**Tests.** `GatherRecoveryTest.ReplicaThatHasReturnedIsAskedAfterTheLastLacksTheService`. Script:
`gather/rolling_restart_fails_large_request`.
