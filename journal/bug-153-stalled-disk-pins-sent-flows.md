# K153: While its disk is stalled, a sender keeps the memory of ended Sends, with no limit

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/field`.

**Symptom.** R4: while its disk is stalled, a sender keeps the memory of ended Sends, with no limit. The file system of host 3 is frozen for 25 s. A job there sends one coflow at a time, and each misses because one of its flows is never sent. A sender must refuse Send above 16 times memory_quota_bytes, so its resident memory must stay near that. The control does not freeze the file system.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/field/stalled_disk_pins_sent_flows.py`, expected to fail.
