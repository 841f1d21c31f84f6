# K1103: A restarted lead sends its own flows of a demoted coflow with the normal priority

Status: fixed
Severity: split priority

**Found by** seed 602478 of the `many-disks` campaign at commit 6947e8a0, as a split of 318 ms.

**Cause.** A sender's permission to send without a grant expires, because nobody has told it the status. That of the lead's host did not, although a restarted lead knows the status only after its catch-up.

**Fix.** Only the incarnation that has created the coflow keeps its permission.

**Tests.** `LeadPriorityTest.RestartedLeadDoesNotAssumeThatItsOwnFlowsAreUndemoted`.
