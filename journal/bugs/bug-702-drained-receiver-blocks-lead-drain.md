# K702: If a lead crashes just after a receiver was drained and removed, its own drain never ends

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of facts and witnesses, in a random sequence of membership changes.

**Symptom.** O1. A receiver releases a complete coflow, its drain exits with 0, and it is removed without a declaration, as `docs/operations.md` allows.
The lead is reloaded, and then killed and restarted, all within about 3 s of the success. Its drain stays at "announces 1 outcome" and exits with 11.
The error names the remedy, which is `removed_host_ids`.

**Cause.** The lead writes `is_acknowledged` only `kSuccessAckDelay` after the success, and the receiver's drain does not wait for that.
The next incarnation announces the success again, without a time limit, to a host that has left.

**Fix.** The lead asks the deputy of a receiver that has left the cluster file. Once that has caught up and no witness lags, it confirms that the
receiver's facts have the outcome or the release, or no longer have the coflow. A wait in the receiver's drain would not end while the lead is down.
An omitted receiver that lacks the success is still awaited.

**Cost.** A trailing field in OutcomeCheck, and seven such frames for each awaited success, every second during a drain.

**Tests.** `DrainedReceiverTest`, whose first case failed without the fix. Script: `history/drained_receiver_blocks_lead_drain`.
