# K116: A demoted coflow sent the second copies of its local flows undemoted

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: A third of an all-to-all's packets kept DSCP 16 or 24.

**Cause**: A copy for which the completion waits was scheduled with its coflow's deadline, but without its status.

**Fix**: The source demotes that transfer with the coflow, and the destination learns of it from the data.

**Tests**: `CopyPriorityTest.CopyOfALocalFlowIsDemotedWithItsCoflow`;
`tests/reproductions/status/demoted_local_flow_dscp.py`.
