# K961: A flow whose first bytes found no memory gets no grant

Status: fixed
Severity: other

**Found by** the simulation that found K960.

**Symptom.** B14: while one stalled reply held over a quarter of `memory_quota_bytes`, replies of healthy hosts did not start, on an idle port.

**Cause.** A receiver without room drops a flow's unscheduled bytes, to grant them in the flow's turn. They still counted as outstanding, so a flow that had to wait
stalled and left the queue. Only accepted bytes end a stall, and the response to each probe was dropped too. The smaller limit of K18 made that frequent.

**Fix.** Dropped bytes are no longer outstanding, so the flow waits like one that had no unscheduled bytes. This also applies to stored flows.

**Cost.** See K960.

**Tests.** `SharedQuotaTest.DroppedFirstBytesAreGrantedAgain` fails without the fix. Script: `gather/dropped_first_bytes_stall_replies`.
