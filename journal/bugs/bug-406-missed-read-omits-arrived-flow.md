# K406: After a restart, `Read` of a missed coflow neither returned a flow nor named it as missing

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom**: Of three hosts, one was down and the receiver had restarted. One of two flows arrived, and the coflow
missed. After another restart, `Read` returned no flow and named only the other as missing.

**Cause**: The receiver's facts were never committed, so its holding was suspended and its manifest emptied. The logged
list of missing flows stayed, and passed for the whole list.

**Fix**: A holding that loses its manifest loses that list too, so the `Read` fails with `missed` and says that the host
lacks the flow list.

**Tests**: `OutcomeTest.ReadOfAMissThatWasNeverCommittedOmitsNoFlow`. Script:
`tests/reproductions/history/missed_read_omits_arrived_flow.py`.
