# K1805: Calls to one dead host stop all retries to live hosts

Status: fixed
Severity: other

**Found by** the independent, model-run test of the data path.

**Symptom** With 2% loss, 7% of a lead's gathers to live hosts miss while another user calls a killed host.

**Cause** The rounds for the dead host took the last tokens of the lead's `RetryBudget`, and only a retry to a live host can refill it.

**Fix** A retry to a host that has ignored a Ping for 100 ms counts as a guess, for which only proven losses provide tokens. Giving it no token at all delayed a lead's recovery from its own partition by 100 ms.

**Tests** `DeadHostTest.CallsToADeadHostLeaveTheRetriesToLiveOnes`, and `tests/reproductions/gather/dead_host_stops_retries_to_live_hosts.py`.
