# K2200: A `Read` overtakes its client's `Release` of many flow ids

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the fixes for releases and control traffic.

**Symptom** A job releases 10,000 flows with `release_lazily`, and then reads the last of them with the same client. `Read` returned that flow in five of five rounds, although requests arrive in order (A17, as in K857).
After a release of 1,000 flows it gives `not_found`. The script passes on release 0.7.0, which has a narrower form: in one of five rounds, a `Read` of all flows returned 1,976 of 3,000 that were being released.

**Cause** Since the fix of [K2171](bug-2171-large-release-runs-in-one-iteration.md), a `Release` yields after each slice of 1,024 ids. `Readers::AnswerRequests` makes a `Release` wait for its client's earlier `Read`s,
but no `Read` wait for an earlier `Release` that has slices left.

**Fix** Every `Read` of the coflow waits while a `Release` is between two slices.

**Tests** `OrphanTest.ReleaseYieldsBetweenItsSlicesButNoReadOvertakesIt`, `clients/read_overtakes_large_release`.
