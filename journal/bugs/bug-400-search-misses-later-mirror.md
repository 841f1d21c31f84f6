# K400: `Read` fails with `data_loss` although a mirror made after the search is intact

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3 and S6. A receiver returns with an empty disk while its link to the holder is cut. The holder
mirrors its copy to a third host. 35 s later the holder loses its disk, and the link heals. All gauges are then 0, and
`Read` fails with `data_loss` ("no other host has a copy"), although the third host responds and has the flow. A job that
then releases the coflow erases that copy.

**Cause.** The third host acknowledged the receiver's CopySearch before it got the mirror. `CopyReturner` repeats its pass
only for a copy that proves intact again, not for a new one (`CopyPass::IsOutdated`), and `CopySearch::Start` does nothing
while `is_current_` is set, so the receiver asks only the restarted holder again.

**Fix.** A host that gets a copy from another holder repeats its last pass for that receiver. If a host restarts that had
left the search unanswered, the receiver asks all hosts again.

**Cost.** One more pass of offers after each batch of mirrored copies.

**Tests.** `LostCopyTest.MirrorThatFollowsTheSearchIsReturned`,
`LostCopyTest.FlowIsNotLostWhileAMirrorThatFollowedTheSearchIsOnItsWay`, `history/search_misses_later_mirror`.
