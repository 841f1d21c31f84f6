# K827: A new host with the id of a removed receiver cannot read a complete coflow

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** B4. A receiver is lost before it has committed a success, and is declared removed. After `retry_period`, a new host
gets its id and its flows, but the `Read` fails with `outcome_unknown`.

**Cause.** The lead ended the announcement at the declaration, and then forgot the success, while the manifest stays for
`copy_retention`.

**Fix.** The announcement of a success or a move is suspended for `copy_retention`, and resumes if the id returns. It ends earlier
if the deputy confirms it (K702). A drain does not wait for it, and leaves the success with the witnesses.

**Cost.** The lead remembers such a coflow for `copy_retention` after the declaration or its own restart.

**Tests.** `DrainedReceiverTest.NewHostWithTheIdOfARemovedReceiverLearnsTheSuccess`, which failed without the fix. Script:
`history/reused_id_never_learns_success`.
`OutcomeTest.NewHostWithTheIdOfAMovedReceiverLearnsOfTheMove` shows that a move is not forgotten either.
