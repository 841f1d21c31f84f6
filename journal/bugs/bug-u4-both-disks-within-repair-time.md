# U4: Losing both disks of a flow within the repair time loses it

Status: open
Severity: lost data

**Found by** the review of the manual's limits.

**Symptom.** The receiver and the holder lose their disks before a rebuild has ended, as when their zone loses all its disks. `Read` gives
`data_loss`. Likewise, a rack's loss within the repair time of a long zone cut can leave a host without a quorum (K1796).

**Cause.** A flow has two copies. Once both are gone no host has its bytes, and the witnesses have only its size and checksum.

**Fix.** None exists with two copies, since both disks can fail at the same instant. A third copy would add half to the storage and one transfer to
each flow's critical path, and would move the limit to three disks. Copies in different zones would forward every flow within a zone. The fixes of
K1707, K1724, K1730, K1845, K1900 and K1922 remove the cases in which the repair time had no bound.

**Tests.** `history/both_disks_fail_within_repair_time`, expected to fail. It also checks that the error is `data_loss`.
