# K935: Damage to the header of a log frame is not found until a start fails

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the store's fixes.

**Symptom.** S3, S5. The gauges stay at 0. If the other copy of a flow is lost during the next restart, however much later, the flow is
lost.

**Cause.** The scrubber read only payloads. Frames were verified only at a start, or when a sealed segment's modification time changed.

**Fix.** The disk check, which runs once a second, also verifies the headers and entries of the next durable frames on the device. Damage
fails the disk, so the other hosts make further copies.

**Cost.** Up to 10 ms of reads a second on the blob thread, and at most one segment in each check. Such a host must be restarted with an
empty directory.

**Tests.** `DiskFailureTest.ChecksFindADamagedFrameInEverySegment` fails without the fix. Script:
`store/damaged_frame_header_is_never_found`.
