# K1231: A `recover` of two histories waits for only one list of registrars, so a disk loss can undo a release

Status: fixed
Severity: wrong answer

**Found by** reading the design of the [registrars](../registrars.md), and reproduced on real daemons by a model-run review.

**Symptom.** Host 0 has one history on hosts 1 to 3, and after a wrong cluster file a second on hosts 4 to 6. Hosts 1 to 3 respond to the search of `coflow recover`, and are partitioned a second later.
The command succeeds, and a job releases a flow of the first history. Host 0 loses its disk, and only hosts 1 to 3 respond. `Read` delivers the released flow with the status `complete`.

**Cause.** `HistoryCommands::CheckRecovery` required responses from half of each list, but `StartHistory` passed only the last list to the new set, so nothing waited until the others had stored it.
The random ids of the histories decided which list that was. The two sides of a joint set took the same path; that case was not reproduced.

**Fix.** The first recovered set records a second list in its `next` side, and its election waits for half of each. The lists are on the owner's disk, so a restart or a repeated `recover` waits for them too.
With more than two different lists, `recover` requests a `recovery_id`. A history that first responds while the replicas are being read is not superseded, so it needs another `recover`. No test reaches either case.

**Tests.** `TwoHistoriesTest.RecoveryWaitsForTheRegistrarsOfBoth`. Script: `history/unsynced_registrars_undo_release`.
