# K871: Two runs of a handler still give a false `data_loss`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** G2: with evictions, lost datagrams and a handler whose bytes differ between runs, a shard failed with a checksum
error. No wrong byte was delivered.

**Cause.** The fix of K280 did not count a hedge as a request, so a failover to the same replica seemed to be its first run. It
also gave up after three mixed replies, even of different runs.

**Fix.** A hedged shard can mix runs, and only failures of the same announced checksum count towards the limit.

**Cost.** A host that corrupts a different reply each time is asked until the deadline.

**Tests.** `LeadTranscriptTest.ReplyThatMixesAHedgeAndAFailoverIsRequestedAgain` and `RepliesOfManyRunsAreNoDataLoss`, which
failed without the fix. Script: `gather/evicted_reply_gives_false_data_loss`.
