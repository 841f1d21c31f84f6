# K983: Idle bulk coflows cause traffic while their receiver waits for its election

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes to the store and witnesses.

**Symptom.** R3; a regression of K918. With 900 idle coflows, the cluster sent 9,800 datagrams a second instead of 88. Since commit cbe4ea9,
two of four runs still exceed the limit of 500, with 580 and 632.

**Cause.** What remains is not diagnosed.

**Tests.** `store/unelected_receiver_polls_flow_lists`, which fails in some runs.
