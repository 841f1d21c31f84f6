# K565: A `Send` to a lead that is declared removed runs until its deadline, and blocks its host's drain

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** The lead and receiver of a coflow with a timeout of 1 h is lost and listed in `removed_host_ids`. The
`Send` neither resumes nor fails (B9), and `coflow drain` on the sender exits with 11.

**Cause.** The sender was not told of changes of the cluster file, and ended a flow only at its expiry.

**Fix.** A flow whose lead and receiver are both declared removed fails with `outcome_unknown`.

**Cost.** None.

**Tests.** `RemovedLeadSendTest`. Script: `operations/send_to_removed_lead_blocks_drain`.
