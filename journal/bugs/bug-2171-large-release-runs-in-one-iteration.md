# K2171: A `Release` of many flow ids runs in one iteration of the event loop

Status: fixed
Severity: other

**Found by** the first test for [K2121](bug-2121-failed-large-release-is-reported.md), whose `Read` never fell between two slices.

**Symptom** No other request or datagram is handled until every id is released.

**Cause** Each slice changes the holding, and a change advances the waiting requests at once, without regard to the slice's timer.

**Fix** The next slice waits for that timer.

**Tests** `OrphanTest.ReleaseYieldsBetweenItsSlicesButNoReadOvertakesIt`.
