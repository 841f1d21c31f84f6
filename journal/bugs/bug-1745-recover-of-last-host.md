# K1745: On the last host of two, `coflow recover` fails forever and names itself as the remedy

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Promises D1 and D3. The other host is lost but still listed. Each `recover` starts a history, waits 30 s, and asks for `coflow recover`.

**Cause.** A commit needs a witness while any other host is listed, but the command accepted a first set without one.

**Fix.** It refuses before it starts a history, and names `removed_host_ids`. A host that already has such a history names that remedy too.

**Tests.** `QuorumTest.RecoveryOfTheLastHostNamesItsRemedy`, `operations/recover_of_last_host_never_ends`.
