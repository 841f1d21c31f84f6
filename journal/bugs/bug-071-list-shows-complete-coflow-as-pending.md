# K71: `list` showed a complete coflow as pending after its sender restarted

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom**: `coflow list` on the sender went from `complete` to `pending`, and stayed there.

**Cause**: A holder of second copies knew the outcome only from a Receipt, kept it only in memory, and listed the
default value.

**Fix**: A holder without the outcome lists `outcome_unknown`, and asks for it in its heartbeat. The receiver responds
with it.

**Cost**: Two trailing fields of HeldCopies. A receiver of 0.5.0 ignores them, and the listing then stays unknown.

**Tests**: `HolderListingTest.CompleteCoflowIsNeverPendingAfterARestart`;
`tests/reproductions/operations/list_shows_complete_coflow_as_pending.py`.
