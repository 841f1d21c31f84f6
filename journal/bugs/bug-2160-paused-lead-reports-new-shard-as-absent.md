# K2160: A lead that has been paused reports a new shard as absent

Status: fixed
Severity: wrong answer

**Found by** reading the code for the fix of K1954.

**Symptom.** A lead is paused until the others suspect it, and a shard is registered meanwhile. Its first gathers after the pause get `kNotFound`.

**Cause.** Suspected hosts get no pushes, and all records in the lead's own copy are still live.

**Fix.** A host that has sent no heartbeat for 3 s counts its directory as uncertain for 5 s.

**Tests.** `AbsenceTest.LeadThatHasBeenPausedKnowsThatItsDirectoryIsOutdated`.
