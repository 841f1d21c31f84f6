# K990: Of three hosts, the third commits nothing while one is draining and one is down

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes to drains.

**Symptom.** O4, S7: stored coflows miss, and `Release` is `unavailable`.

**Cause.** By the code, the fix of K777 applies from the start of a drain. It stays, because K777 lost data.

**Tests.** `history/unfinished_drain_stops_commits` is expected to fail.
