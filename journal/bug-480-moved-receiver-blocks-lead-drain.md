# K480: After a move from a host that is then drained and removed, or is down, the lead's drain never ends

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O1, R3. It is a regression from 0.5.0, and needs no fault. A job moves a bulk coflow's flows away from a receiver, which is
drained with exit status 0, stopped, and deleted from the cluster file. `docs/operations.md` does not require `removed_host_ids` for that.
The coflow completes and is released. The lead keeps `unrecorded_outcomes` at 1 and never forgets the coflow, and its `coflow drain` exits with 11.
The same holds for as long as a moved receiver is down, which is the usual reason for a move. Every receiver has recorded the success, and
the drain's table lists no other condition for that gauge.

**Cause.** `LedCoflow::AnnounceTo` gives the final outcome for a moved receiver no expiry, even if that host has acknowledged the move
and has drained. `StatusAnnouncer::IsObsolete` now ends an announcement only for a host in `removed_host_ids`.

**Tests.** `history/drained_moved_receiver_blocks_lead_drain`, also with `--kill-receiver`.
