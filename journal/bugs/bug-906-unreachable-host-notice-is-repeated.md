# K906: A remote watch gets several notices of one outage of a receiver

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A12. A watch on another host than the lead gets four to six equal updates with `unreachable_host`.

**Cause.** Each better estimate of the deadline caused an update, and each update named the silent receiver.

**Fix.** A new estimate alone causes no update while a receiver is unreachable. The watcher already has its notice.

**Cost.** None.

**Tests.** `SilenceTest.OutageUntilTheDeadlineIsAnnouncedOnce`, which failed without the fix, and
`history/unreachable_host_notice_is_repeated`.
