# K63: A receiver's restart undid a partial release, and a move dropped a missing flow

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom**: A flow whose `Release` had returned was delivered again. A flow that the receiver was fetching from its
holder was forgotten when other flows were moved there.

**Cause**: Opening a holding again removed every entry that was not stored. The release of a flow in an unsealed holding
was written without the fact that makes the manifest count.

**Fix**: Released entries always stay, and missing ones stay when a list grows. A partial release writes the fact, and
the holding is restored as suspended, with that manifest.

**Tests**: `OutcomeTest.PartialReleaseOfARunningCoflowSurvivesRestarts`,
`OutcomeTest.MoveKeepsAFlowThatTheNewReceiverIsFetching`. Scripts:
`tests/reproductions/clients/receiver_restart_undoes_partial_release.py`,
`tests/reproductions/history/restart_undoes_partial_release.py`,
`tests/reproductions/retention/partial_release_undone.py`, `tests/reproductions/retention/move_drops_missing_flow.py`.
