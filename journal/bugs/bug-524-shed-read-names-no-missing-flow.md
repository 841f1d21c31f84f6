# K524: With `allow_unknown_status`, the `Read` of a shed coflow succeeded and named no missing flow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A2, A10; it is what remained of K67. The `Read` returned `missed` with empty `flows` and `missing_flows`,
so a job that recomputes the missing flows recomputed none.

**Cause.** `StoredShedder` answers such reads itself, and the fix of K67 changed only `Readers`.

**Fix.** A `Read` of all flows of a shed coflow fails with `kMissed`, as documented.

**Cost.** None.

**Tests.** `ShedReadTest.ReadOfAllFlowsFailsAlsoIfItAllowsAnUnknownStatus`. Script:
`history/shed_read_names_no_missing_flow`.
