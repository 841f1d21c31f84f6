# K1233: After a power loss, a receiver counts an unacknowledged flow of a lost sender as unrepaired

Status: open
Severity: other

**Found by** the simulator: seed 710400, one of 500 of `failure-domains`.

**Symptom.** A rack loses its disks, and a host of another rack loses power at the same moment. That host still has `unrepaired_flows` 1 after 32 s, while the rack is away. No acknowledged flow is lost.

**Cause**, from the frames of that seed, and not confirmed by a fix. Host 7 restarts with the manifest entry of a flow of coflow 64, which had not completed, but without its bytes. The only other copy was on its sender,
host 2 in the lost rack. Host 7 searches for it until every host has responded, and `Repairer::CountUnrepairedFlows` counts each sought flow, although no `Send` of this one has succeeded.

The manifest is sealed and its outcome unknown. A receiver with a new disk has that state for a coflow that has succeeded, so counting only known successes would hide a flow that has one copy left.
The receiver would have to show that its own directory never synced the manifest.

**Remedy.** Start the lost hosts, with empty disks if necessary.

**Tests.** Script: `status/rack_loss_leaves_unrepaired_flow`, expected to fail.
