# K980: Reads that stalled for 15 s reported intact flows as lost

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the store and gathers.

**Symptom.** S6. With both disks of a flow stalled, `Read` failed with `data_loss` and `flows_lost` rose. Seconds later the flow was
readable.

**Cause.** The fix of K224 counted one unfinished read as three failed ones. A receiver also concluded a loss from the answers of the other
hosts alone, while its own bytes were only suspect.

**Fix.** A stall makes bytes suspect, and never damaged. A flow is lost only once its receiver has confirmed the damage of its own bytes;
until then `Read` waits, and fails with `unavailable`.

**Cost.** A last copy whose read never returns is never counted in `flows_lost`. Unreadable bytes give `data_loss` up to 3 s later.

**Tests.** `StalledScrubTest.HungReadIsNoLossAndOtherFlowsAreStillChecked` and `.LastCopyIsNotLostBeforeItsDamageIsConfirmed`, which fail
without the fix. The first replaces a test that expected the false loss. Script: `store/stalled_reads_give_false_data_loss`.
