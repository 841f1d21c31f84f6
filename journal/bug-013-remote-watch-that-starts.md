# K13: A remote watch that starts near the deadline gets its notice late

Status: partly fixed

**Found by** the checks of release 0.5.0.

**Symptom**: The notice came 50 to 300 ms after the start of the watch, and after the deadline.

**Cause**: Only the lead knows the deadline. A node without a reading of the lead's clock, as after a restart of either,
raised no notice, so the watch waited for the library's timer.

**Fix**: Such a node raises `at_risk` after half of a guard, which is 1.5 to 50 ms, unless the lead has responded.

**What remains**: A watch whose own daemon is stopped has only the library's timer. The library cannot place the
deadline on its clock, so only an `at_risk` at the start of every remote watch would be in time, and that notice would
carry no information. The same holds for a watch that starts within that half of a guard, or with a wrong reading.

**Tests**: `LateWatchTest.NoticePrecedesTheDeadlineWithoutAReadingOfTheLeadsClock`.
`tests/reproductions/status/late_watch_on_stopped_daemon.py` shows what remains, and is expected to fail.
