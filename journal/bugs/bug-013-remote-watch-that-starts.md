# K13: A remote watch that starts near the deadline gets its notice late

Status: partly fixed
Severity: other
Remaining: A remote watch is still told late if it starts within half of a guard of the deadline, or near it with its daemon stopped and no earlier watch of a running coflow of that lead.

**Found by** the checks of release 0.5.0.

**Symptom**: The notice came 50 to 300 ms after the start of the watch, and after the deadline.

**Cause**: Only the lead knows the deadline. A node without a reading of the lead's clock, as after a restart of either,
raised no notice, so the watch waited for the library's timer.

**Fix**: Such a node raises `at_risk` after half of a guard, which is 1.5 to 50 ms, unless the lead has responded.
For a stopped daemon, the library estimates the deadline from the last update of an earlier watch of the same lead. It raises `at_risk` one
guard before that, or after half of the time left if that is later.

**Cost**: 24 bytes for each lead in the client.

**What remains**: A job's first watch of a lead has only the library's timer if its own daemon is stopped. The library cannot place the
deadline on its clock, so only an `at_risk` at the start of every remote watch would be in time, and that notice would
carry no information. The same holds for a watch that starts within that half of a guard, or with a wrong reading. An earlier watch that saw only
a coflow's end does not help: letting the library learn from terminal updates too changed nothing in 3 runs.

**Tests**: `LateWatchTest.NoticePrecedesTheDeadlineWithoutAReadingOfTheLeadsClock`,
`SessionTest.EstimatesTheDeadlineOfALateWatchFromAnEarlierOne`, which fails without the library's estimate, and the script `status/second_late_watch_on_stopped_daemon`.
`tests/reproductions/status/late_watch_on_stopped_daemon.py` shows what remains, and is expected to fail.
So is `status/late_watch_after_watch_of_ended_coflow`.
