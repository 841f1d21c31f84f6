# K32: A receiver that rebooted during an outage deleted flows before their retention ended

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom**: With a retention of 80 s, the flows were gone after 45 s. No disk failed.

**Cause**: After a reboot the receiver converted the end time through its witnesses' clocks, with the conversion made
for deadlines, which errs on the early side.

**Fix**: The end time counts only on the clock that recorded it. After a reboot the retention starts again, and the new
time is written, so that a later restart of the daemon does not prolong it.

**Cost**: A reboot of the receiver prolongs a retention by up to its length, and resets the age that `prune
--older-than` compares.

**Tests**: `OutcomeTest.RebootDuringAnOutageDoesNotShortenRetention`,
`OutcomeTest.RestartsAfterARebootDoNotProlongRetention`. Scripts:
`tests/reproductions/retention/reboot_shortens_retention.py`.
