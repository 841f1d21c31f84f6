# K27: Acknowledged flows survive the loss of one disk, together with partitions

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B4, S3, S10: acknowledged flows survive the loss of one disk, together with partitions. The cluster has six hosts, and host 0 is the receiver. 1. Hosts 2 and 3 are isolated, so the witnesses of host 0 become hosts 1, 4 and 5. 2. Host 0 is paused for 13 s, so host 1 becomes its deputy and catches up. 3. Host 1 is isolated, and host 0 continues. Coflows to it complete, and each Send succeeds. 4. Host 0 loses its disk. The network heals 7.5 s later, and then host 0 starts again. Host 1 still counts as caught up, and moves the witness set back before it has read the new facts. With --control, host 0 is not paused.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/stale_deputy_discards_facts.py`, expected to fail.
