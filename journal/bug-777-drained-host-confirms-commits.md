# K777: A host that has finished its drain confirms commits and copies alone

Status: partly fixed
Severity: lost data
Remaining: It still does if every witness has drained, so its removal and one lost disk then lose the flow.

**Found by** the independent, model-run test of clients' histories.

**Symptom.** O1, S3, S9. Of three hosts, one has drained and another is killed. The third completes a coflow and a release with the drained
host, which is then removed. After the third loses its disk, the flow is lost and the release is undone.

**Cause.** A drained witness that nobody could replace was still a write quorum. It also took a first copy that no other host took.

**Fix.** Once a witness may have been told that it can leave, each commit also needs one that stays, until the drain is undone. A new
coordinator assumes that of every witness that it finds draining. Such a host gets no first copy from the receiver.

**Cost.** Of three hosts, the third commits nothing while one is down and one has drained; `coflow undrain` ends that. During a drain, each commit asks all witnesses for a sync.

**Tests.** `DrainedWitnessTest.DrainedHostAloneConfirmsNeitherACommitNorACopy` fails without the fix. `.UndrainRestoresTheQuorum` and
`.HostThatCannotFinishItsDrainStillConfirmsCommits` guard the reverse. Script: `history/drained_host_confirms_new_coflow`.
`history/second_drain_lets_drained_host_commit` is expected to fail.
