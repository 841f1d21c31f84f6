# K1864: After a partition of over 10 minutes, joiners whose seed has left never merge

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of deployment environments.

**Symptom.** Four joiners, divided for 625 s, stayed two clusters.

**Cause.** A joiner stopped counting as lost when its tombstone expired.

**Fix.** The last 128 such hosts keep their records, and get one digest in 2 s from the whole cluster. So the address of a killed joiner gets that traffic until 128 others have replaced it.

**Tests.** `AbsenceTest.JoinersWithoutASeedMergeAfterALongPartition`.
