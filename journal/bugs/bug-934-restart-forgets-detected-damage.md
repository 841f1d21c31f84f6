# K934: A restart forgets damage that was found and not yet repaired

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the store's fixes. The fix of K923 extended it to the time of the transfer.

**Symptom.** S3, S5, O5. A host restarts during the repair of a damaged blob. All gauges are 0 until the scrubber reaches the blob again,
and the loss of the other copy meanwhile loses the flow.

**Cause.** The verdict was only in memory, on the receiver and on the holder.

**Fix.** The first failed check is logged, and each start treats such bytes as unreadable until they are verified or replaced. They still
serve if they prove intact.

**Cost.** One record and one sync for each verdict. Bytes that proved intact are checked, and perhaps fetched, again after a restart.

**Tests.** `DamagedCopyTest.RepairOfDetectedDamageResumesAfterRestarts` fails without the fix. Script:
`store/restart_forgets_detected_damage`.

**What failed.** The first fix applied the verdicts once, at the end of the recovery, so a running coflow whose list came later lost them. They now wait until
the holding opens. `DamagedCopyTest.RepairInARunningCoflowResumesAfterARestart` fails without that, as does `store/restart_forgets_damage_in_running_coflow`.
