# K947: A `min_age` of 73 years or more disabled its client

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** `coflow_find_coflows` with `min_age_ns` of `INT64_MAX` never returned, and the client's service answered no gather (A5, Q9).

**Cause.** The protocol limits durations to 2^61 ns. The daemon closed the connection, and the library repeated the request at each reconnection.

**Fix.** `FindCoflows` clamps the value, which selects the same coflows. The other durations that a job passes are validated already.

**Cost.** None.

**Tests.** `ClientTest.ExtremeMinAgeReachesTheNode` fails without the fix. Script: `clients/large_min_age_disconnects_client`.
