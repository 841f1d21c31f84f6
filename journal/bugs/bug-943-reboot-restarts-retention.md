# K943: A reboot of the receiver started every retention again

Status: partly fixed
Severity: other
Remaining: A reboot of the receiver still prolongs a retention by its downtime and up to 10 s, and resets the age of coflows on a host where no retention runs.

**Found by** a model-run comparison of the manual with that of 0.5.0.

**Symptom.** A host that reboots more often than the retention never freed a crashed job's flows (A3). With the fix of K32, the manual said so.

**Cause.** The end time is on a clock that a reboot ends, and nothing recorded how far that clock had run.

**Fix.** While the retention of a successful coflow runs, the host logs a reading of its clock every 10 s. After a reboot, the time from the end to the last
reading counts. An old or lost disk only lacks readings, so no retention ends early.

**What remains.** No clock of the host measures its downtime safely: the wall clock can step, and the conversion through the witnesses' clocks was
the cause of K32. Without a retention there are no readings, so that an idle host writes nothing.

**Cost.** A new record type, 17, and one small write every 10 s while a retention runs.

**Tests.** `OutcomeTest.RebootsKeepTheElapsedPartOfARetention` fails without the fix. Script: `retention/reboot_restarts_retention`.
`retention/downtime_prolongs_retention` shows what remains, and is expected to fail.
