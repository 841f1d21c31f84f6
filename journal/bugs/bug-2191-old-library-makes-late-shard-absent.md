# K2191: A lead that restarts together with a host reports a late shard of a 0.7.0 library as absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** As in [K2060](bug-2060-lead-that-restarts-with-host-misses-late-shard.md), but the late process has the library of 0.7.0. The lead gives `kNotFound` until the renewal, although the other hosts give `kUnavailable`.
The script arranges the order of the records, and hits it in every second restart or more; 120 restarts with random losses did not. 0.7.0 has it too.

**Promise.** The shards of an earlier incarnation are awaited for 30 s, also for a process that holds no lock.

**Cause.** The fix of K1954 deleted `Directory::HandleEarlierIncarnation`, the first fix of K2060, so a loading lead again drops the earlier record. The flag that replaces it needs a lock, which that library does not take.
The test of K2060 now sets the flag, and so no longer depends on the earlier record.

**Fix.** That function and the earlier form of the test are back.

**Tests.** `AbsenceTest.LeadThatLoadsAnEarlierIncarnationAfterTheNewOneAwaitsItsRenewals`. Script: `operations/old_library_makes_late_shard_absent`.
