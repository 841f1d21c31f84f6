# K562: A sender's restart late in a large flow has the whole flow sent again, and the coflow misses

Status: open

Severity: other

**Found by** the independent, model-run test of operations.

**Symptom**: The sender's daemon gets a planned restart at 95% of a flow. After 50 s, both the receiver and the sender have
synced the whole flow. The coflow still misses its timeout of 60 s, because the receiver is sending all of the flow to a third
host. 0.5.0 completes the same run after 50 s, so this is a regression. It breaks S18: "A sender's restart resends only what
was in flight". With default settings and no throttling, a restart at 4.5 GB of a 4.7 GB flow also made the receiver send 4.7 GB.

**Cause**: The restarted sender writes its second copy again from offset 0. Meanwhile it does not answer the receiver's CopyOffer
(`is_copying` in `CopyReceiver::HandleOffer`). After 7.5 s, `CopySender::CheckDestination` takes that for a stall, and the receiver
assigns another holder. `Repairer::ConfirmCopy` then ignores the sender's confirmation. Every flow that the sender's disk needs over
7.5 s to write is affected.

**Tests**: `operations/sender_restart_resends_whole_flow`.
