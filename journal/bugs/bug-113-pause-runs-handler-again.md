# K113: A delayed request ran a handler twice

Status: fixed

**Found by** the independent, model-run test of gathers, and that of histories.

**Symptom.** After a pause of 2 s, 20 of 20 calls ran again, past their deadline.

**Cause.** The call was freed at its deadline, and a host cannot tell the age of a delayed frame from its own clock.

**Fix.** A host remembers, for each lead, the highest sequence and deadline of its expired calls, and starts no call
that is within both. Keeping each call for longer was rejected, because no time is long enough.

**Cost.** 24 bytes for each lead.

**Tests.** `SenderTranscriptTest.DelayedRequestDoesNotRunAnExpiredCallAgain`.
`DelayedGrantForAnEarlierRunIsNoRoundTrip` relied on this bug for its second run, and now gets that from an eviction.
Script: `gather/pause_runs_handler_again`, `history/delayed_request_runs_handler_twice`.
