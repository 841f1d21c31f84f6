# U45: A lead does not find the deputy of an absent receiver

Status: fixed
Severity: hang

**Found by** reading the code, and then reproduced in the simulator.

**Symptom.** If the first 14 candidates of a receiver that has left are down, the lead never learns that it has recorded a success, and cannot drain.

**Cause.** The lead asked only those candidates.

**Fix.** Each query also goes to seven hosts at a random offset of the order. The other report of U45, that `prune` once kept a removed lead's holding, [has not recurred](../erasure-evidence.md#prune-and-a-removed-lead).

**Tests.** `DrainedReceiverTest.LeadFindsADeputyBeyondTheFirstCandidates`.
