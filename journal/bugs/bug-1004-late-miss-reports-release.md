# K1004: A receiver that learns of a miss late reports a release

Status: fixed
Severity: wrong answer

**Found by** seed 910405 of the [check with an operator](../operator-check.md). Release 0.6.0 has it too.

**Symptom.** A receiver restarted during a coflow with a retention of one hour, and learned of the miss only after it had given up on the lead. 10 s later its `Read` failed with
`not_found`, "released, or their retention has ended", instead of `missed`. No readable flow was erased.

**Cause.** A holding without flows and without a known miss expires after `missed_retention`, whatever the coflow's retention. A later miss did not change that.

**Fix.** The miss schedules the expiry again. If the holding has already expired, `Read` reports the miss, as it does without a holding.

**Tests.** `MissingFlowTest.MissThatFollowsAnUnknownOutcomeIsNoRelease` fails without the fix, in both orders. Script: `history/late_miss_reports_release`.
