# K2130: Gathers wait ever longer before they ask a lossy host again

Status: fixed
Severity: failed queries (regression since 0.7.0)

**Found by** a comparison with 0.6.0 in the simulator; see [lossy and flapping links](../lossy-links.md).

**Symptom** With one replica and 5 of 96 hosts that lose 30% of their datagrams, 36% of the gathers were on time. Release 0.6.0 had 74%.

**Cause** A reply that follows a retry is excused by a frame that proves the loss, and the lossy link loses that frame too. The lead then took the wait for its retry as the host's delay, and shared that with all leads.
A retry waits for twice that delay, so it doubled up to 200 ms.

**Fix** After a retry, only the time since that retry counts as a host's delay. 81% are now on time.

**What failed** An unlimited retry budget gave 39%. Ignoring every retried call also gave 81%, but a slow host is always retried, so no lead would learn its delay.

**Tests** `DeadHostTest.LossesDoNotPostponeLaterRetries`.
