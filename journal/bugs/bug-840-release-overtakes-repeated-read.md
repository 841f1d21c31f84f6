# K840: A `Release` freed flows that the client's earlier `Read` had not delivered

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of clients' histories.

**Symptom.** A job issued `Read` and `Release` without a wait between them (B4, S17, A21). The flows were never
delivered if the daemon crashed while it wrote the reply, if the receiver's blob was damaged, or if the job was killed
before the coflow ended.

**Cause.** The fix of K55 was in the node, which applies the release once it has queued the reply, or has dropped the
`Read` of a disconnected client. Only the client knows whether it must repeat the `Read`.

**Fix.** The library sends a `Release` only once its earlier `Read`s of that coflow have their results, after any
verification and repetition.
If one of them fails in a way that leaves flows to read, as with `kUnavailable` or `kResourceExhausted`, the `Release` fails too.

**Cost.** Such a `Release` takes one more round trip to the daemon. If the client is destroyed first, it fails and the
flows stay. A job must be linked with the new library.

**Tests.** `test_release_waits_for_the_recovery_of_an_earlier_read`, which fails without the fix;
`test_release_fails_with_a_read_that_lacks_memory`,
`SessionTest.ReleaseWaitsForEveryRepetitionOfAnEarlierRead` and `SessionTest.DeferredReleaseThatHasFailedIsNeverSent`.
Scripts: `history/crash_lets_release_overtake_read`, `history/release_erases_copy_of_damaged_flow`,
`history/job_crash_lets_release_overtake_read`.
