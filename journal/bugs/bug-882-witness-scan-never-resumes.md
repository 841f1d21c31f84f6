# K882: After a one-way partition, a witness is never filled and `lagging_witnesses` stays above 0

Status: fixed
Severity: other

**Found by** seed 72170091 of the simulator's `long-outages` campaign.

**Symptom.** S7, O5. A host without facts could not send for 90 s. Twenty minutes after the heal, it and a former witness still reported
`lagging_witnesses`.

**Cause.** An owner without facts stops repeating its requests to a lost witness, except at each heartbeat. A response to any other request
ended the loss, and with it those repeats, so an unfinished scan was never requested again.

**Fix.** Each tick restarts the stopped retries of a link that waits and is not lost, or whose owner has facts again.

**Cost.** None.

**Tests.** `WitnessScanTest.IdleOwnerResumesItsScanOfAWitnessThatRespondsAgain`, which failed without the fix, and the seed.
