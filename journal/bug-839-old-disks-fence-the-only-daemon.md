# K839: After several restored disks, a daemon can wrongly conclude that another has replaced it

Status: open
Severity: other

**Found by** seed 71000555 of the `many-disks` campaign.

**Symptom.** Beyond the fault model, in a cluster of three. When a witness returns to an old disk, host 0 reports that another
daemon has run as it, and from then on fails stored coflows with `unavailable`. The error asks for a restart.

**Cause.** Not confirmed. From reading the code, that disk has a version of an epoch that earlier restores had made all hosts
forget, and the owner takes it for the write of a later daemon.

**Fix.** None was tried.

**Cost.** None.

**Tests.** `status/many_disks_seeds_fail`, expected to fail.
