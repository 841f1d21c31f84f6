# K280: two runs of a handler gave a false `data_loss`

Status: fixed
Severity: wrong answer

**Found by** reading the code, after three checksum errors in the independent, model-run test of gathers.

**Symptom**: A shard failed with a checksum error. No wrong byte was delivered.

**Cause**: A repeated request runs an evicted call again. If the new announcement is lost, the lead adds the new bytes
to the old ones.

**Fix**: If a request was repeated, the lead asks for such a reply again, up to three times.

**Cost**: A reply that is really corrupt can be transferred four times.

**Tests**: `LeadTranscriptTest.ReplyThatMixesTwoRunsIsRequestedAgain`. It was not reproduced on real daemons.
