# K939: A host that restarts more often than a pass of the scrubber takes never verifies its later flows

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store's fixes.

**Symptom.** S5. Their damage is found only by a `Read` or a transfer. A pass takes 36 h for 1 TiB.

**Cause.** The position of the pass, and the checksum state within a large flow, are only in memory.

**Fix.** Both are logged every 5 s of a pass, and the next start continues there after the usual pause of 30 s. If a flow whose prefix an earlier
run has hashed fails its checksum, it is verified again from its start before it counts as damaged.

**Cost.** A new record type, 20, and one small write every 5 s of a pass. Another version of the XXH3 library starts the current flow again.
A daemon that never runs for 35 s makes no progress.

**Tests.** `DamagedCopyTest.ChecksumPassContinuesAfterARestart` and `.ChecksumPassOverSmallFlowsContinuesAfterARestart` fail without the fix.
Script: `store/restarts_reset_scrubber_position`.
