# K811: A job that keeps `Read`s of many tiny flows is aborted at its memory limit

Status: open
Severity: crash

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** A job that keeps the results of `Read`s of 10,000 flows of 8 bytes is aborted at its `RLIMIT_DATA`, and gets no
`resource_exhausted` (A26). With one flow of the same total size it gets that error.

**Cause.** By the code, the check of K945 counts only the bytes of the frames, and not the objects that each flow needs.

**Why it is not fixed.** No fix has been tried yet.

**A related lead.** A job that went on reading after a refusal, mostly flows of 900 KB, aborted with `bad_alloc` in the constructor of a `MemoryPayload`
in 17 of 48 runs. That has no control, and is undiagnosed.

**Tests.** `clients/reads_of_many_small_flows_abort_job`, expected to fail.
