# K45: running coflows are not scrubbed

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** A coflow completed with no intact copy of a flow.

**Cause.** The scrubber skipped open holdings, a receiver ignored the report that its bytes had failed their checksum,
and a holder's confirmation outlasted its restart.

**Fix.** Open holdings are scrubbed. A failed transfer makes its source verify the bytes. When a holder restarts, is
silent or reports damage, an open manifest is not sealed until its copies are confirmed again.

**Cost.** A running coflow waits for that confirmation.

**Tests.** `DamagedCopyTest.FlowOfARunningCoflowIsScrubbed`,
`DamagedCopyTest.CoflowDoesNotCompleteWithoutAnIntactCopyOfAFlow`,
`tests/reproductions/retention/open_holding_is_not_scrubbed.py`.
