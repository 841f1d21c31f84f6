# K143: receivers choose a stopped host as a holder

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** Queries that a host sent to itself missed during the planned restart of another host.

**Cause.** The holder was any host, and only a timeout showed that it had stopped.

**Fix.** A query whose lead cannot be the holder uses a witness, because witnesses announce their drain.

**What failed.** Choosing among all voters still picked the drained host.

**Cost.** Those copies go to three hosts instead of all.

**Tests.** `StalledTransferTest.QueriesDoNotChooseADrainedHostAsTheirHolder`,
`tests/reproductions/operations/restart_of_uninvolved_host_fails_query.py`.
