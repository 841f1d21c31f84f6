# K835: After a reboot of all hosts, updates have a deadline that is too late

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** It is what K333 left. `GetStatus` and watches give the time of the lead's restart as the deadline.

**Cause.** The lead sent its substitute for the lost deadline as `time_left`, and recorded it like a true one.

**Fix.** The Status frame and the fact mark the substitute, and the update then has no deadline.

**Cost.** A trailing field in such a frame, which 0.5.0 ignores.

**Tests.** `LostClockTest.LostDeadlineIsNotReported`, which failed without the fix. Script:
`history/lost_deadline_is_reported_late`.
