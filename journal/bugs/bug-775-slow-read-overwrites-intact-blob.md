# K775: One slow read lets a repair overwrite an intact blob

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core. The first fix of K938 caused it.

**Symptom.** S3, S6. A receiver has no space for a second file, and one read of its blob takes 12 s. If the holder's copy is damaged, the flow is
lost. If the holder loses its disk during the repair, `Read` reports `data_loss` for an intact blob until the next restart.

**Cause.** A stalled read counted as confirmed damage. And once a repair had begun to overwrite a blob, nothing verified that blob again.

**Fix.** Only failed reads or a checksum allow a repair in place; after a stall, a second read decides. The blob stays suspect during that repair,
so it does not count as lost, and is verified again if the repair fails.

**Cost.** One more read of the blob after each failed repair. A part of K938 remains.

**Tests.** `InPlaceRepairTest.SlowReadsDoNotLetADamagedCopyOverwriteTheBlob` and `.BlobIsVerifiedAgainAfterAFailedRepair` fail without the fix.
Script: `store/slow_read_overwrites_intact_blob`, with both faults.
