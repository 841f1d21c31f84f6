# K153: With a stalled disk, a sender kept the memory of ended `Send`s

Status: fixed

**Found by** the independent, model-run test of field failures.

**Symptom**: 4,818 MiB were resident after 15 coflows, with no unfinished `Send`.

**Cause**: A queued write of a second copy keeps its whole source in memory. The copy writer counted only the buffers of
open copies, so each new flow queued more.

**Fix**: It tracks the sources of cancelled copies until the store drops them, and writes no large copy while they
exceed `memory_quota_bytes`.

**Tests**: `SenderMemoryTest.StalledDiskDoesNotKeepTheSourcesOfEndedSends`;
`tests/reproductions/field/stalled_disk_pins_sent_flows.py`.
