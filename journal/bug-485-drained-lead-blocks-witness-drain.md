# K485: After a lead was drained and removed, its witness cannot drain while a past receiver runs 0.5.0 or is down

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O1, O14. It is a regression from 0.5.0. A coflow completes and is released. Its lead drains with exit status 0, so every receiver has
recorded the success, and is removed. A drain of one of its witnesses then stays at "is a witness of 1 host", and exits with 11:

- with no fault, for as long as the receiver still runs 0.5.0;
- after any restart of that witness, for as long as the receiver is down, although it had acknowledged the check before.

Nothing names the receiver, and the recommended `coflow top --all` lists no witness data.

**Cause.** `LedCoflow` writes `is_acknowledged` only 2.5 s or more after the success, and the drain does not wait for that. So `UnrecordedSuccesses` takes the success
for unrecorded. 0.5.0 ignores `OutcomeCheckFrame`. The acknowledgements are kept only in memory, and the replica of a lead that is not in `removed_host_ids` stays for good.

**Tests.** `history/drained_lead_blocks_witness_drain`, also with `--old-daemon`.
