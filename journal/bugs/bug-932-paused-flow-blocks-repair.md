# K932: A flow that low space has paused blocks the repair of a blob

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** S4, S5. The repair never ends, so the damaged flow stays `unavailable` while the paused one runs.

**Cause.** A repair in place truncated the blob, and the paused flow resumed in the freed space. Since the fix of K482, a repair also let
that flow get grants again. Its bytes, which could not be written, then filled the buffers of all blobs.

**Fix.** A repair overwrites a file of the right size without truncating it. While space is low, only repairs get grants, and only their own
bytes count against the buffers. The first change alone did not fix the script.

**Cost.** Up to 32 MiB more memory meanwhile. The repair of a blob that was deleted or truncated still needs free space.

**Tests.** `DamagedCopyTest.PausedFlowDoesNotTakeTheSpaceOfABlobInRepair` fails without the fix. Script: `store/paused_flow_blocks_repair`.
