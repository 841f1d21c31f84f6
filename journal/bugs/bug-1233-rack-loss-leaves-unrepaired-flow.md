# K1233: After a power loss, a receiver counts an unacknowledged flow of a lost sender as unrepaired

Status: partly fixed
Severity: other

**Found by** the simulator: seed 710400, one of 500 of `failure-domains`.

**Symptom.** A rack loses its disks, and a host of another rack loses power at the same moment. That host still has `unrepaired_flows` 1 after 32 s, while the rack is away. No acknowledged flow is lost.

**Cause.** Host 7 restarts with the manifest entry of a flow of coflow 64, which had not completed, but without its bytes. The only other copy was on its sender,
host 2 in the lost rack. Host 7 searches for it until every host has responded, and `Repairer::CountUnrepairedFlows` counts each sought flow, although no `Send` of this one has succeeded.

**Fix.** Counting only known successes would hide a flow with one copy left on a receiver with a new disk. But host 7 was also the lead, and its committed facts have no
success, so no `Send` can have succeeded. The gauge omits the sought flows of such a coflow, unless the host has run `coflow recover`. The search goes on. With another
lead the flow still counts, because a lead without a record may have lost its history, or have forgotten a success while this receiver was removed.

**What failed.** Trusting every lead that has no record takes one line. But the gauge is then 0 for a complete coflow whose only copy is on the silent sender, if the lead had declared the receiver removed and
forgotten the success. An operator could then discard that disk. Once the lead has forgotten, it, its witnesses and the receiver have the same facts in both runs, and only the silent host knows more. In both, the flow
has no copy on a responding host, and `allow_unknown_status` returns it once the sender is back. So it stays counted.

**Tests.** `KnownLossTest.FlowOfAForgottenSuccessIsUnrepaired` fails with that attempt. `RevokedReportTest.FlowOfACoflowThatNeverSucceededIsNotUnrepaired`, `status/rack_loss_leaves_unrepaired_flow`. With another lead, `KnownLossTest.FlowOfAnotherLeadsUnfinishedCoflowIsNotUnrepaired` is expected to fail.
