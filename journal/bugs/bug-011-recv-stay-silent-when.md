# K11: `recv` stayed silent for 60 s when the lead died right after `open`

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: `CliTransferTest.WarnsOfAnUnreachableLeadWhileItWaits` failed once in 90 runs.

**Cause**: If the host already had the deadline from an earlier response of the lead, a new watch got it at once. The
library then waited for the guard before that deadline, although the lead was down when the watch started.

**Fix**: Such a watch queries the lead, and gets `at_risk` if no response comes within `outcome_timeout`.

**Cost**: One query for each such watch.

**Tests**: `LateWatchTest.KnownDeadlineDoesNotHideThatTheLeadIsDown`. The CLI test passed 1,000 runs on a loaded machine.
