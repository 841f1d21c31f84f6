# U19: A new cluster stores nothing while one listed host is silent

Status: open
Severity: hang

**Found by** the tests of [the voters' placement](../voter-placement.md).

**Symptom** Stored coflows fail with `unavailable` until that host starts, or `coflow init` is run. `init` is refused unless most listed hosts respond, as when 8,000 of 10,000 have never run.

**Why no fix is possible** The responding hosts have empty disks both in a new cluster and in an old one that has lost those disks. In the second, the silent host has facts and copies, and a new history would contradict them.
Only the operator knows which it is. Without a majority, `init` on each side of a partition would start two histories of one host. A cluster file that lists only the hosts that exist needs neither.

**Tests** `KnownLossTest.NewClusterStoresACoflowWhileOneListedHostIsSilent` is expected to fail, and checks the remedy.
