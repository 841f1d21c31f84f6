# K1706: After a receiver's reboot, `Read` names a released flow as missing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S8 and S9. A coflow is cancelled long before its deadline, and its flow is read and released. From `retry_period` after a
reboot, `Read` names the flow as missing.

**Cause.** The reboot moved the end of the release's record from the deadline to the present, while `Read` relies on that record until after the
deadline.

**Fix.** After a reboot, the record of a release without a success lasts for the coflow's timeout and `retry_period`.

**Cost.** Those records last longer.

**Tests.** `MissingFlowTest.RebootDoesNotShortenTheRecordOfARelease`, `history/reboot_reports_released_flow_as_missing`.
