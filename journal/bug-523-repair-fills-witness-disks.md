# K523: A repair fills the witnesses' disks, and a restarted receiver can then neither read nor release

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O18, O4. The fix of K482 brings K127 back. A holder of 480 MB of flows of 60 KB is down for 25 s, and returns with its disk. The other
two hosts have 200 MiB free each, and the repair takes all of it. After a restart of the receiver, all four hosts run, but no `Read`, `Release` or
new coflow there succeeds. Nothing frees the copies, so only space from outside the daemons can end this. Without that restart, releases recover.
Three hosts with one small disk (`--disk-mebibytes 900 900 300`) fail in the same way.

**Cause.** After four refusals `has_alternative` is false, so `CopyReceiver::HandleOffer` lets every remaining copy use the headroom, down to 0 bytes.
The full witnesses ignore the restarted owner's ballot. It never catches up, and a release needs the catch-up.

**Tests.** `history/repair_fills_witness_disks`.
