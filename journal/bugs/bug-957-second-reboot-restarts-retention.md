# K957: A second reboot within 10 s started a retention again

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** The part of the retention that K943 had kept across the first reboot was lost (A3).

**Cause.** The end time was written on the new clock at once, but the first reading of that clock only after 10 s.

**Fix.** A reading is written before the first converted time.

**Cost.** One more small write after a reboot.

**Tests.** `OutcomeTest.TwoRebootsInARowKeepTheElapsedPartOfARetention` fails without the fix. Script: `retention/second_reboot_restarts_retention`.
