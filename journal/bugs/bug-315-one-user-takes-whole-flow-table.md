# K315: One user took a receiver's whole flow table, or its whole storage

Status: fixed
Severity: other

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: Four coflows of 999,999 flows left another user no room for five.

**Cause**: The share was a threshold for the next coflow, whatever its size. A list that grew by a move, and the bytes
of a running coflow, were not checked against it at all.

**Fix**: Each list, each growth of one and each flow's bytes must fit in the user's share.

**Cost**: A single large coflow can no longer exceed the share. A cluster with one user can set `user_quota_share = 1`.

**Tests**: `ReceiverQuotaTest.ListsOfRunningCoflows`, `ReceiverQuotaTest.ListsThatGrowByMoves`,
`ReceiverQuotaTest.BytesOfOneCoflow`. Scripts: `tests/reproductions/history/one_user_takes_whole_flow_table.py`.
