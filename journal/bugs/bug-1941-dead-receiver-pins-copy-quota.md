# K1941: The unfinished copy of a dead receiver keeps a holder's quota until the coflow's deadline

Status: fixed
Severity: leaked quota

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** Work gets `resource_exhausted` only beyond a limit (R2), and `held_copy_bytes` shows the bytes that `storage_quota_bytes` limits (`docs/monitoring.md`).

**Symptom** A receiver is lost for good while it forwards a flow of at least 8 MiB. The job cancels the coflow, and the operator lists the receiver in `removed_host_ids` and prunes all orphans.
The destination reports 0 for `held_copy_bytes` and `orphaned_bytes`, but refuses a `Send` because it "has 50000000 bytes of second copies". 0.7.0 accepts that `Send`.

**Cause** `CopyReceiver::HandleIdleTimeout` keeps a detached sink, with its blob and the reservation of the flow's whole size, while the source is silent and until `resume_expiry`.
That is the coflow's deadline, up to 24 h later. A miss, a move and a removal of the source do not end it, and no gauge or command shows it. A receiver forwards up to 512 flows to one host at a time.

**Fix** The prefix is dropped once its source has left the cluster file, or has been silent for `host_loss_timeout`.

**Cost** A receiver that is down for longer forwards the whole flow again, as in 0.7.0.

**Tests** `CopyPlacementTest.UnfinishedCopyOfALostReceiverFreesItsQuota`, `history/dead_receiver_pins_copy_quota`.
