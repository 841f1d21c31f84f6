# K918: A daemon that was paused in its catch-up erases the manifest of its replacement

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes of K913 and K914.

**Symptom.** B4, S3. A starting daemon gets a coflow's list and is paused. Its replacement completes that coflow and is lost. The first
daemon resumes, and the flows are gone without a warning.

**Cause.** A list lets the catch-up ignore the coflow's earlier facts. The daemon took those of its replacement for such facts, because the
fencing began only after the merge.

**Fix.** A receiver accepts the list of a coflow that is not recomputable only after its election, and the fencing starts with that claim.
Any replacement then has a higher epoch.

**Cost.** A restarted receiver takes no bytes before its election, and requests the lists then. While it cannot be elected, it has no partial results either.

**Tests.** `DuplicateDaemonTest.DaemonThatWasPausedInItsCatchUpErasesNoManifest`, which failed without the fix, and
`operations/host_paused_in_catch_up_erases_flows`.
The first version requested each list every 100 ms until the election; see `DuplicateDaemonTest.ReceiverRequestsNoListBeforeItsElection` and
`store/unelected_receiver_polls_flow_lists`.
