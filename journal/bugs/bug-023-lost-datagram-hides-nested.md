# K23: One lost datagram hides a nested gather's demotion from its root

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: In the simulator, with the first proposal dropped, the root stayed pending after its nested gather was demoted.

**Cause**: The parent's host sent the proposal once.

**Fix**: It repeats the proposal with backoff until the lead has demoted the gather or cancelled the call, or the call has ended.
As documented, the nested gather must still be started through the client that serves its parent.

**Cost**: A lead that has already admitted the root ignores the proposal, which is then repeated while the handler runs.

**Tests**: `NestedGatherTest.LostDemotionIsRetransmitted`.
