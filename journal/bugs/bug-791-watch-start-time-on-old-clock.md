# K791: A watch reported `admitted` after `complete` if its daemon restarted with another clock

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run check of clients' histories.

**Symptom.** After its `Send` had succeeded, a job started a watch while its daemon was down. The daemon restarted in a time namespace with a
larger offset, and the watch got `admitted` and then `complete` (B5).

**Cause.** The library converted the watch's start time to the daemon's clock once, with the old offset.

**Fix.** It converts that time at each write, like the other times of requests.

**Cost.** None.

**Tests.** `SessionTest.RepeatsAWatchWithItsStartTimeOnTheNewDaemonsClock` fails without the fix. Script: `history/watch_after_daemon_restart_reports_admitted`.
