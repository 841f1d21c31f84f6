# K777: A host that has finished its drain confirms commits and copies alone

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of clients' histories.

**Symptom.** O1, S3, S9. Of three hosts, one has drained and another is killed. The third completes a coflow and a release with the drained
host, which is then removed. After the third loses its disk, the flow is lost and the release is undone.

**Cause.** A drained witness that nobody could replace stayed in the set, and was still a write quorum. A first fix made each commit also need a witness that stays. That failed
once every witness had drained, and caused K990.

**Fix.** The last step of a drain removes the host from every set by joint consensus. No set shrinks below two directories, so the second drain of three hosts fails; see [directory-votes.md](../directory-votes.md).

**Cost.** Of three hosts, the third commits nothing while one is down and one has finished its drain. `coflow undrain` helps only before the other goes down.

**Tests.** `DrainedWitnessTest.DrainedHostAloneConfirmsNeitherACommitNorACopy` and `.SecondDrainFails`. Scripts: `history/drained_host_confirms_new_coflow` and
`history/second_drain_lets_drained_host_commit`.
