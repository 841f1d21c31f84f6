# K80: `Read` of a missed coflow failed although every flow had arrived

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom**: The coflow missed while it waited for a second copy. `Read` said that the receiver lacked the flow list.

**Cause**: An empty list of missing flows also meant that the list was unknown.

**Fix**: The two are distinct, in memory and in the log.

**Tests**: `OutcomeTest.MissWithEveryFlowButNoSecondCopyIsReadable`. Scripts:
`tests/reproductions/retention/missed_read_fails_with_all_flows.py`.
