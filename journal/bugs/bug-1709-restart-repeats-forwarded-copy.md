# K1709: A receiver's restart repeats the whole forwarded copy of a flow

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promise S18. A receiver restarts at three quarters of forwarding 600 MB, and sends about 470 MB again.

**Cause.** The holder dropped the prefix after 10 s, or when the new incarnation withdrew the transfer. The receiver could also choose another holder.

**Fix.** For a flow of at least 8 MiB, the receiver logs the holder by repeating the flow's record. The holder keeps the prefix until the deadline
while the receiver is silent, and for 10 s after its restart.

**Cost.** One more sync for such a flow. The prefix of a lost receiver's copy counts in the holder's quota, and delays no drain. K1941 has since limited it to `host_loss_timeout`.

**Tests.** `CopyPlacementTest.ForwardedCopyResumesAfterItsReceiversRestart`, `fleet/receiver_restart_repeats_forwarded_flow`.
