# K902: A restored lead misses a coflow after a `Send` on its own host has succeeded

Status: fixed
Severity: wrong answer

**Found by** seed 74010070 of the simulator's `many-disks` campaign.

**Symptom.** `P2/conflict`, beyond the fault model. While the lead catches up, a Receipt tells a sender on its host of the success. The
receivers then fail, and the same daemon reports `missed`.

**Cause.** A view takes the success of a bulk coflow only from the lead. It discarded a relayed one, so its Reports did not name it.

**Fix.** The view keeps a relayed success for its Reports, and sends one at once if the lead has restarted. A sender on another host has a
view only while it watches the lead.

**Cost.** None.

**Tests.** `RestoredLeadTest.SenderOnTheLeadReportsTheSuccessOfAReceipt`, which failed without the fix. The seed passes.
