# K524: With `allow_unknown_status`, the `Read` of a shed coflow succeeds and names no missing flow

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A2, A10. It is what remains of K67. The `Read` returns the status `missed` with empty `flows` and empty `missing_flows`, so a job
that recomputes the missing flows recomputes none. `docs/api.md` promises `kMissed`, which it gets without that option.

**Cause.** `StoredShedder::AnswerRequest` returns the error only if `allow_unknown_status` is false. The fix of K67 changed only `Readers`.

**Tests.** `history/shed_read_names_no_missing_flow`.
