# K1062: A host that is lost during its first start can need `coflow recover`

Status: fixed
Severity: other

**Found by** seed 302046 of the `membership` campaign.

**Symptom.** A host is added, and loses its disk within a millisecond. Two of its witnesses are then lost 32 s apart while it stays away. At its return it asks for `coflow recover`.
No data is at stake.

**Cause.** No deputy replaced its witnesses. They had stored its first set but no watermark, and `Witness::IsNeeded` then started none.

**Fix.** A replica is needed as soon as its set names the host as a witness.

**Tests.** `QuorumTest.WitnessesOfAHostThatIsLostBeforeItsFirstWatermarkAreReplaced`. Script: `status/host_lost_at_its_first_start`.
