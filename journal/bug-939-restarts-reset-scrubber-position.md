# K939: A host that restarts more often than a pass of the scrubber takes never verifies its later flows

Status: open
Severity: other

**Found by** the independent, model-run test of the store's fixes.

**Symptom.** S5. Their damage is found only by a `Read` or a transfer. A pass takes 36 h for 1 TiB.

**Cause.** The position of the pass, and the checksum state within a large flow, are only in memory.

**Fix.** None was tried. Both would have to be logged.

**Tests.** `store/restarts_reset_scrubber_position` is expected to fail.
