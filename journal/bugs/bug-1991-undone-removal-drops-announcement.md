# K1991: A host that is in removed_host_ids when a bulk coflow ends learns of the end only at the deadline

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** An unfinished flow resumes or its `Send` fails (S17, B9), and the flows of a missed coflow are readable (S19).

**Symptom** A sender is cut off and in `removed_host_ids` while its bulk coflow completes or is cancelled. After the heal and the undo, all repair gauges are 0, but its `Send` waits until the deadline, which can be 24 h away.
That takes either a removal of a few seconds, or one of any length after an earlier outage of that sender. A receiver that is removed during a `Cancel` keeps the status `pending`: its `Read`, `Release` and watchers wait, and its
flows and their copies keep their quota. With the partition alone, all these calls return after the heal. 0.7.0 has the bug too.

**Cause** `StatusAnnouncer::UpdateRemoval` erases each announcement with an expiry as soon as its host is removed. Only a receiver's success and a move are kept for `copy_retention`. Nothing repeats the others when the host is listed again,
and that host, whose own file never changed, asks only at the deadline (`SentCoflow::Acknowledge`, `CoflowView::ScheduleNextQuery`). A sender escapes once, because its first silent receiver makes it query the lead. After that
`RegisterAtLead` finds `is_watching` set.

**Fix** The announcement of an ending is suspended as well, until its expiry or for `copy_retention`. During a longer removal a deputy replaces the host, which queries its leads once it is elected again.

**Cost** The lead and the receivers keep such an announcement for a removed host, as they do for a silent one.

**Tests** `RevokedReportTest.ReceiverThatIsRemovedDuringACancelGetsTheMissAfterTheUndo`, `SenderGetsTheMissAfterARemovalBeyondCopyRetention`, `history/undone_removal_of_sender_hangs_send`, `history/undone_removal_of_receiver_hides_miss`.
